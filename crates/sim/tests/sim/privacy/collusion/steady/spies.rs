//! What the spies note, and the clues that they make of it. To add a clue, add it to a list here.
//!
//! The network has one client at a time, so the spies are spared finding its circuits in a crowd.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use shelf_net::{
    errand::Errand,
    host::Purpose,
    lane::Lane,
    link::frame::{CircuitId, Deframer, Frame, Kind},
    roster::House,
};
use shelf_sim::{Cluster, Packet, world::MachineId};

/// The spies look at so many seconds, from the moment of the attack.
pub const WATCHED: f64 = 8.0;
/// The roster's gossip and the stewards' probes follow timers of their own.
const ROSTER_CALLS: Range<u8> = 30..50;

pub type Clues = Vec<(&'static str, f64)>;

pub struct Spies {
    houses: BTreeMap<MachineId, House>,
    links: BTreeMap<(u64, bool), [Deframer; 2]>,
    arrivals: BTreeMap<(u64, bool), Duration>,
    frames: Vec<Sighting>,
    /// When each errand reached a courier, and the bytes that it read.
    errands: Vec<(f64, u32)>,
    answers: Vec<f64>,
    /// When couriers called holders.
    calls: Vec<f64>,
    /// When the client wrote to its line, on which connection, and how much.
    line: Vec<(f64, u64, usize)>,
}

/// A frame on a link between relays.
struct Sighting {
    at: f64,
    kind: Kind,
    circuit: (u64, CircuitId),
    from: MachineId,
    way: (House, House),
}

impl Spies {
    pub fn new(cluster: &Cluster) -> Self {
        let houses = cluster.running().map(|it| (it.machine.id(), it.member.house)).collect();
        let (links, arrivals, frames, errands, answers, calls, line) = Default::default();
        Self { houses, links, arrivals, frames, errands, answers, calls, line }
    }

    /// Call it as each task begins.
    pub fn forget(&mut self) {
        (self.frames, self.errands, self.answers, self.calls, self.line) = Default::default();
    }

    pub fn see_errand(&mut self, at: Duration, errand: &Errand, is_answered: bool) {
        match errand {
            _ if is_answered => self.answers.push(at.as_secs_f64()),
            Errand::Read { len, .. } => self.errands.push((at.as_secs_f64(), *len)),
            _ => self.errands.push((at.as_secs_f64(), 0)),
        }
    }

    pub fn see_packet(&mut self, packet: &Packet) {
        let key = (packet.connection, packet.from_dialler);
        let is_first = !self.arrivals.contains_key(&key);
        let arrival = self.arrivals.entry(key).or_default();
        *arrival = (packet.at + packet.delay).max(*arrival);
        let at = arrival.as_secs_f64();
        let way = self.houses.get(&packet.from).copied().zip(self.houses.get(&packet.to).copied());
        match (packet.purpose, way) {
            (Some(Purpose::ClientLink), _) if packet.from_dialler => {
                self.line.push((packet.at.as_secs_f64(), packet.connection, packet.bytes.len()));
            }
            (Some(Purpose::Calls), Some((House::Courier, _))) => {
                let kind = packet.call_kind().filter(|it| *it != 0 && !ROSTER_CALLS.contains(it));
                self.calls.extend(kind.map(|_| at));
            }
            (Some(Purpose::RelayLink), Some(way)) => {
                let new = || [(); 2].map(|()| Deframer::new(1 << 20));
                let [outer, inner] = self.links.entry(key).or_insert_with(new);
                let mut note = |Frame { kind, circuit, .. }: Frame<'_>| {
                    let (circuit, from) = ((packet.connection, circuit), packet.from);
                    self.frames.push(Sighting { at, kind, circuit, from, way });
                };
                // A link begins with its lane's byte.
                let start = usize::from(is_first && packet.from_dialler);
                outer.extend(packet.bytes.get(start..).unwrap_or_default());
                while let Ok(Some(frame)) = outer.next_frame() {
                    if frame.kind == Kind::Bulk { inner.extend(frame.body) } else { note(frame) }
                }
                while let Ok(Some(frame)) = inner.next_frame() {
                    note(frame);
                }
            }
            _ => {}
        }
    }

    /// What every courier and holder makes of the time around `moment`.
    pub fn far_end(&self, moment: f64) -> Clues {
        let after = moment..moment + WATCHED;
        let errands = Vec::from_iter(self.errands.iter().map(|it| it.0));
        // How far each read is behind a fetch that runs at the lane's rate.
        let lags = self.errands.iter().scan(0.0, |due, (at, bytes)| {
            let lag = at - errands[0] - *due;
            *due += f64::from(*bytes) / Lane::Reader.down_rate() as f64;
            Some((*at, lag))
        });
        // From the last answer to each errand. It fits errands that wait for each other.
        let waits = errands.iter().filter_map(|at| {
            Some((*at, at - self.answers.iter().rfind(|answered| **answered < *at)?))
        });
        let [lags, waits] = [Vec::from_iter(lags), Vec::from_iter(waits)];
        let [early, late] = [moment..moment + 3.0, moment + 2.0..moment + 6.0];
        let frames = || self.frames.iter().filter(|it| it.way == (House::Middle, House::Courier));
        // In a crowd, nothing would tie a standby that never runs to the errands.
        let cells = frames().filter(|it| it.kind == Kind::Cell);
        let used = BTreeSet::from_iter(cells.clone().map(|it| it.circuit));
        let frames = || frames().filter(|it| used.contains(&it.circuit));
        let count = |kind| frames().filter(|it| it.kind == kind && after.contains(&it.at)).count();
        let begun = frames().filter(|it| it.kind == Kind::Run);
        let known = BTreeSet::from_iter(cells.filter(|it| it.at < moment).map(|it| it.from));
        let mut clues = vec![
            ("early lag", mean(&lags, &early) - mean(&lags, &(moment - 3.0..moment))),
            ("late lag", mean(&lags, &late) - mean(&lags, &(moment - 3.0..moment))),
            ("worst lag", most(&lags, &after) - most(&lags, &(moment - 3.0..moment))),
            ("mean wait", mean(&waits, &after)),
            ("worst wait", most(&waits, &after)),
            ("errands' gap", longest_gap(errands.iter().copied(), &after)),
            ("calls' gap", longest_gap(self.calls.iter().copied(), &after)),
            ("cells' gap", cells_gap(frames(), &after)),
            ("length", errands.last().map_or(0.0, |last| last - errands[0])),
            ("errands", errands.len() as f64),
            ("bytes", self.errands.iter().map(|it| f64::from(it.1)).sum()),
            ("new middles", begun.filter(|it| !known.contains(&it.from)).count() as f64),
            ("tails built", count(Kind::Create) as f64),
            ("tails begun", count(Kind::Run) as f64),
            ("tails ended", count(Kind::Close) as f64),
            ("skips", count(Kind::Skip) as f64),
        ];
        for (name, times) in [("errands in a second", &errands), ("calls in a second", &self.calls)]
        {
            let count = |second| times.iter().filter(|at| (*at - moment).floor() == second).count();
            clues.extend((0..6).map(|second| (name, count(f64::from(second)) as f64)));
        }
        clues
    }

    /// What a watcher of the client's line makes of it.
    pub fn line(&self, moment: f64) -> Clues {
        let after = moment..moment + WATCHED;
        let line = || self.line.iter().filter(|it| after.contains(&it.0));
        vec![
            ("batches", line().count() as f64),
            ("bytes", line().map(|it| it.2 as f64).sum()),
            ("links", BTreeSet::from_iter(line().map(|it| it.1)).len() as f64),
        ]
    }

    /// And every guard, with that watcher.
    pub fn near_end(&self, moment: f64) -> Clues {
        let (after, mut clues) = (moment..moment + WATCHED, self.line(moment));
        for way in [(House::Middle, House::Guard), (House::Guard, House::Middle)] {
            let frames = || self.frames.iter().filter(|it| it.way == way && after.contains(&it.at));
            let cells = frames().filter(|it| it.kind == Kind::Cell);
            clues.extend([
                ("cells' gap", cells_gap(frames(), &after)),
                ("cells", cells.clone().count() as f64),
                ("legs", BTreeSet::from_iter(cells.map(|it| it.circuit)).len() as f64),
                ("other frames", frames().filter(|it| it.kind != Kind::Cell).count() as f64),
            ]);
        }
        clues
    }
}

fn within<'a>(values: &'a [(f64, f64)], span: &'a Range<f64>) -> impl Iterator<Item = f64> + 'a {
    values.iter().filter(|(at, _)| span.contains(at)).map(|(_, value)| *value)
}

fn mean(values: &[(f64, f64)], span: &Range<f64>) -> f64 {
    within(values, span).sum::<f64>() / within(values, span).count().max(1) as f64
}

fn most(values: &[(f64, f64)], span: &Range<f64>) -> f64 {
    within(values, span).reduce(f64::max).unwrap_or_default()
}

/// The longest pause between `times` that ends within `span`.
fn longest_gap(times: impl Iterator<Item = f64>, span: &Range<f64>) -> f64 {
    let mut times = Vec::from_iter(times);
    times.sort_by(f64::total_cmp);
    most(&Vec::from_iter(times.windows(2).map(|pair| (pair[1], pair[1] - pair[0]))), span)
}

/// The longest pause between two cells of one circuit.
fn cells_gap<'a>(frames: impl Iterator<Item = &'a Sighting>, span: &Range<f64>) -> f64 {
    let mut circuits = BTreeMap::<_, Vec<f64>>::new();
    for cell in frames.filter(|it| it.kind == Kind::Cell) {
        circuits.entry(cell.circuit).or_default().push(cell.at);
    }
    circuits.into_values().map(|times| longest_gap(times.into_iter(), span)).fold(0.0, f64::max)
}
