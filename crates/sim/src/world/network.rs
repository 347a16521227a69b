//! Connections between machines, behaving as TCP does under delay, loss, cuts and crashes.

use std::{
    collections::{BTreeSet, VecDeque},
    io::{self, ErrorKind},
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use bytes::Bytes;
use rand::{Rng, rngs::StdRng};
use rustc_hash::FxHashMap;
use shelf_net::{host::Purpose, identity::ServerId};
use tokio::{io::ReadBuf, time::Instant};

use super::{
    MachineId, Packet, Power,
    pipe::{Pipe, Segment},
    scheduler::{Life, Scheduler},
};

/// Linux's shortest retransmission timeout. It doubles while the repeats are lost too.
const RETRANSMISSION: Duration = Duration::from_millis(200);
const DRIP_PIECES: usize = 64;

/// How the whole network behaves. The clock moves in whole milliseconds.
#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    /// The least time from one machine to another, one way.
    pub delay: Duration,
    /// Each pair of machines is further apart by its own fixed share of this.
    pub spread: Duration,
    /// Each write is later by a random share of this.
    pub jitter: Duration,
    /// The chance that a write waits for a retransmission.
    pub loss: f64,
    /// What one direction of a connection holds before its writer waits.
    pub buffer_bytes: usize,
}

impl Default for Conditions {
    fn default() -> Self {
        Self {
            delay: Duration::from_millis(2),
            spread: Duration::from_millis(8),
            jitter: Duration::ZERO,
            loss: 0.0,
            buffer_bytes: 1 << 20,
        }
    }
}

pub(super) struct Network {
    pub conditions: Conditions,
    scheduler: Arc<Scheduler>,
    rng: StdRng,
    stations: Vec<Station>,
    cuts: BTreeSet<(MachineId, MachineId)>,
    connections: FxHashMap<u64, Connection>,
    last_connection: u64,
}

/// A machine, as the network knows it.
struct Station {
    identity: Option<ServerId>,
    life: Life,
    power: Power,
    isolated: bool,
    /// The connections that it dials carry nothing, either way.
    cannot_dial: bool,
    /// Its dials get no answer, while its old connections go on.
    is_firewalled: bool,
    /// From 0 to 0.5: its part of [`Conditions::spread`].
    remoteness: f64,
    backlog: VecDeque<(End, Option<ServerId>)>,
    acceptor: Option<Waker>,
}

/// Each array holds the listener's entry, then the dialler's. A side writes to its own pipe.
struct Connection {
    purpose: Option<Purpose>,
    machines: [MachineId; 2],
    open: [bool; 2],
    pipes: [Pipe; 2],
}

#[derive(Clone, Copy)]
pub(super) struct End {
    pub connection: u64,
    pub dialled: bool,
}

pub(super) enum Dialled {
    Open(End),
    Failed(ErrorKind),
    Silence,
}

/// Leave to write.
pub(super) struct Writable {
    pub bytes: usize,
    pub from: MachineId,
    pub to: MachineId,
    pub purpose: Option<Purpose>,
}

impl End {
    fn side(self) -> usize {
        self.dialled.into()
    }

    fn other(self) -> Self {
        Self { dialled: !self.dialled, ..self }
    }
}

impl Network {
    pub fn new(scheduler: Arc<Scheduler>, rng: StdRng) -> Self {
        Self {
            conditions: Conditions::default(),
            scheduler,
            rng,
            stations: Vec::new(),
            cuts: BTreeSet::new(),
            connections: FxHashMap::default(),
            last_connection: 0,
        }
    }

    pub fn add_machine(&mut self, identity: Option<ServerId>) -> MachineId {
        self.stations.push(Station {
            identity,
            life: self.scheduler.begin_life(),
            power: Power::Running,
            isolated: false,
            cannot_dial: false,
            is_firewalled: false,
            remoteness: self.rng.random_range(0.0..0.5),
            backlog: VecDeque::new(),
            acceptor: None,
        });
        MachineId(self.stations.len() - 1)
    }

    pub fn life(&self, machine: MachineId) -> Life {
        self.stations[machine.0].life
    }

    pub fn power(&self, machine: MachineId) -> Power {
        self.stations[machine.0].power
    }

    pub fn set_power(&mut self, machine: MachineId, power: Power) {
        let station = &mut self.stations[machine.0];
        match (std::mem::replace(&mut station.power, power), power) {
            (_, Power::Paused) => self.scheduler.pause(station.life),
            (Power::Paused, Power::Running) => self.scheduler.resume(station.life),
            (_, Power::Running) => station.life = self.scheduler.begin_life(),
            (before, Power::Killed | Power::Off) => {
                self.scheduler.end_life(station.life);
                station.backlog.clear();
                for end in self.ends(|from, _| from == machine) {
                    self.abandon(end, before, power);
                }
            }
        }
    }

    pub fn cut(&mut self, from: MachineId, to: MachineId) {
        self.cuts.insert((from, to));
    }

    pub fn isolate(&mut self, machine: MachineId) {
        self.stations[machine.0].isolated = true;
    }

    pub fn cut_dials(&mut self, machine: MachineId) {
        self.stations[machine.0].cannot_dial = true;
    }

    pub fn cut_new_dials(&mut self, machine: MachineId) {
        self.stations[machine.0].is_firewalled = true;
    }

    pub fn heal(&mut self, chosen: impl Fn(MachineId) -> bool) {
        let mut stalled = self.ends(|_, _| true);
        stalled.retain(|end| self.is_stalled(*end));
        self.cuts.retain(|&(from, to)| !chosen(from) && !chosen(to));
        for (index, station) in self.stations.iter_mut().enumerate() {
            station.isolated &= !chosen(MachineId(index));
            station.is_firewalled &= !chosen(MachineId(index));
            station.cannot_dial &= !chosen(MachineId(index));
        }
        for end in stalled {
            if !self.is_stalled(end) {
                let when = Instant::now() + RETRANSMISSION * self.rng.random_range(1..=8);
                let connection = self.connections.get_mut(&end.connection).expect("just listed");
                connection.pipes[end.side()].release(&self.scheduler, when);
                connection.pipes[end.other().side()].acknowledge();
                self.alert_writer(end.other());
            }
        }
    }

    pub fn delay(&self, from: MachineId, to: MachineId) -> Duration {
        let remoteness = |id: MachineId| self.stations.get(id.0).map_or(0.0, |s| s.remoteness);
        self.conditions.delay + share(self.conditions.spread, remoteness(from) + remoteness(to))
    }

    pub fn dial(&mut self, from: MachineId, life: Life, to: MachineId, id: ServerId) -> Dialled {
        if !self.is_alive(from, life) {
            return Dialled::Failed(ErrorKind::NetworkDown);
        }
        if to.0 >= self.stations.len()
            || self.stations[from.0].cannot_dial
            || self.stations[from.0].is_firewalled
            || self.is_cut(from, to)
            || self.is_cut(to, from)
        {
            return Dialled::Silence;
        }
        let peer = self.stations[from.0].identity;
        let listener = &mut self.stations[to.0];
        match listener.power {
            Power::Paused | Power::Off => return Dialled::Silence,
            Power::Killed => return Dialled::Failed(ErrorKind::ConnectionRefused),
            _ if listener.identity != Some(id) => return Dialled::Failed(ErrorKind::InvalidData),
            Power::Running => {}
        }
        self.last_connection += 1;
        let end = End { connection: self.last_connection, dialled: true };
        let pipes = Default::default();
        let connection = Connection { purpose: None, machines: [to, from], open: [true; 2], pipes };
        self.connections.insert(end.connection, connection);
        listener.backlog.push_back((end.other(), peer));
        listener.acceptor.take().into_iter().for_each(Waker::wake);
        Dialled::Open(end)
    }

    pub fn poll_accept(
        &mut self,
        machine: MachineId,
        life: Life,
        context: &Context<'_>,
    ) -> Poll<(End, Option<ServerId>, MachineId)> {
        if !self.is_alive(machine, life) {
            return Poll::Pending;
        }
        let station = &mut self.stations[machine.0];
        station.acceptor = Some(context.waker().clone());
        let Some((end, peer)) = station.backlog.pop_front() else { return Poll::Pending };
        Poll::Ready((end, peer, self.route(end).1))
    }

    pub fn poll_room(&mut self, end: End, context: &Context<'_>) -> Poll<io::Result<Writable>> {
        let Some(connection) = open(&mut self.connections, end) else { return broken() };
        if let Some(reset_at) = connection.pipes[end.other().side()].reset_at() {
            if reset_at <= Instant::now() {
                return broken();
            }
            self.scheduler.wake_at(reset_at, context.waker().clone());
        }
        let (from, to) = (connection.machines[end.side()], connection.machines[end.other().side()]);
        let room = connection.pipes[end.side()].poll_room(self.conditions.buffer_bytes, context);
        room.map(|bytes| Ok(Writable { bytes, from, to, purpose: connection.purpose }))
    }

    pub fn send(&mut self, end: End, packet: Packet) {
        let Some(connection) = open(&mut self.connections, end) else { return };
        connection.purpose = packet.purpose;
        let unwanted = !connection.open[end.other().side()] && self.power(packet.to) != Power::Off;
        if packet.reset {
            self.push(end, Duration::ZERO, Segment::Reset);
        } else if !packet.bytes.is_empty() {
            let bytes = Bytes::from(packet.bytes);
            let pieces = if packet.drip.is_zero() { 1 } else { DRIP_PIECES };
            for (number, piece) in (1..).zip(bytes.chunks(bytes.len().div_ceil(pieces))) {
                let held = packet.delay + share(packet.drip, f64::from(number) / pieces as f64);
                self.push(end, held, Segment::Data(bytes.slice_ref(piece)));
            }
        }
        if packet.reset || unwanted {
            self.push(end.other(), self.delay(packet.from, packet.to), Segment::Reset);
        }
    }

    pub fn poll_read(
        &mut self,
        end: End,
        context: &Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if open(&mut self.connections, end).is_none() {
            return broken();
        }
        let acknowledged = !self.is_stalled(end);
        let connection = open(&mut self.connections, end).expect("just checked");
        let pipe = &mut connection.pipes[end.other().side()];
        let read = pipe.poll_read(&self.scheduler, context, buffer);
        if acknowledged {
            pipe.acknowledge();
        }
        read
    }

    pub fn has_unread_bytes(&mut self, end: End) -> bool {
        open(&mut self.connections, end)
            .is_some_and(|connection| connection.pipes[end.other().side()].has_arrivals())
    }

    /// For an end that has heard nothing lately. What holds the peer's bytes holds its acknowledgements.
    pub fn is_unacknowledged(&self, end: End) -> bool {
        self.connections.get(&end.connection).is_none_or(|connection| {
            !connection.pipes[end.other().side()].is_empty()
                || self.is_stalled(end)
                || self.is_stalled(end.other())
                || self.power(self.route(end).1) == Power::Off
        })
    }

    pub fn finish(&mut self, end: End) {
        if open(&mut self.connections, end).is_some() {
            self.push(end, Duration::ZERO, Segment::Finish);
        }
    }

    pub fn close(&mut self, end: End) {
        let Some(connection) = open(&mut self.connections, end) else { return };
        let unread = !connection.pipes[end.other().side()].is_empty();
        self.push(end, Duration::ZERO, if unread { Segment::Reset } else { Segment::Finish });
        self.forget(end);
    }

    pub fn shut_down(&mut self) {
        self.connections.clear();
    }

    /// What the peer of `end` sees when the machine at `end` dies, or gets its power back.
    fn abandon(&mut self, end: End, before: Power, now: Power) {
        let Some(connection) = self.connections.get_mut(&end.connection) else { return };
        let peer_is_retrying = !connection.pipes[end.other().side()].is_empty();
        if now == Power::Off {
            connection.pipes[end.side()].lose_in_flight();
        } else if connection.open[end.side()] {
            self.push(end, Duration::ZERO, Segment::Reset);
        } else if before == Power::Off && peer_is_retrying {
            self.push(end, 5 * RETRANSMISSION, Segment::Reset);
        }
        self.forget(end);
    }

    fn forget(&mut self, end: End) {
        let connection = self.connections.get_mut(&end.connection).expect("callers check");
        connection.open[end.side()] = false;
        if connection.open == [false; 2] {
            self.connections.remove(&end.connection);
        }
    }

    fn push(&mut self, end: End, held: Duration, segment: Segment) {
        let (from, to) = self.route(end);
        let arrives = (!self.is_stalled(end))
            .then(|| Instant::now() + held + self.delay(from, to) + self.mishaps());
        let is_reset = matches!(segment, Segment::Reset);
        let connection = self.connections.get_mut(&end.connection).expect("routed above");
        connection.pipes[end.side()].push(&self.scheduler, arrives, segment);
        if is_reset {
            self.alert_writer(end.other());
        }
    }

    /// A writer that waits for room must also hear of a reset.
    fn alert_writer(&mut self, end: End) {
        let connection = self.connections.get_mut(&end.connection).expect("callers check");
        connection.pipes[end.side()].take_writer().into_iter().for_each(Waker::wake);
    }

    fn mishaps(&mut self) -> Duration {
        let mut late = share(self.conditions.jitter, self.rng.random());
        for attempt in 0..6 {
            if !self.rng.random_bool(self.conditions.loss) {
                break;
            }
            late += RETRANSMISSION * (1 << attempt);
        }
        late
    }

    fn route(&self, end: End) -> (MachineId, MachineId) {
        let machines = self.connections[&end.connection].machines;
        (machines[end.side()], machines[end.other().side()])
    }

    /// The ends whose outgoing route is `wanted`.
    fn ends(&self, wanted: impl Fn(MachineId, MachineId) -> bool) -> Vec<End> {
        let both = |&connection| [false, true].map(|dialled| End { connection, dialled });
        let is_wanted = |end: &End| {
            let (from, to) = self.route(*end);
            wanted(from, to)
        };
        BTreeSet::from_iter(self.connections.keys())
            .into_iter()
            .flat_map(both)
            .filter(is_wanted)
            .collect()
    }

    /// Whether what `end` sends is held back.
    fn is_stalled(&self, end: End) -> bool {
        let ((from, to), [_, dialler]) =
            (self.route(end), self.connections[&end.connection].machines);
        self.is_cut(from, to) || self.stations[dialler.0].cannot_dial
    }

    fn is_cut(&self, from: MachineId, to: MachineId) -> bool {
        self.stations[from.0].isolated
            || self.stations[to.0].isolated
            || self.cuts.contains(&(from, to))
    }

    fn is_alive(&self, machine: MachineId, life: Life) -> bool {
        self.life(machine) == life && matches!(self.power(machine), Power::Running | Power::Paused)
    }
}

fn open(connections: &mut FxHashMap<u64, Connection>, end: End) -> Option<&mut Connection> {
    connections.get_mut(&end.connection).filter(|connection| connection.open[end.side()])
}

fn broken<T>() -> Poll<io::Result<T>> {
    Poll::Ready(Err(ErrorKind::ConnectionReset.into()))
}

/// Whole milliseconds, since tokio's timers have no finer step.
fn share(whole: Duration, fraction: f64) -> Duration {
    Duration::from_millis((whole.as_millis() as f64 * fraction) as u64)
}
