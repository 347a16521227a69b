//! The client's end of one circuit: built hop by hop, kept as a spare, then run until it fails.
//!
//! It is judged by its cells alone, which are the same busy or idle.

use std::{sync::Arc, time::Duration};

use rand::Rng;
use shelf_net::{
    circuit::{
        DRAIN,
        onion::{Altered, Handshake, Layer},
        window::{Window, round_trip_max},
    },
    identity::ServerId,
    lane::{Direction, Lane},
    link::{
        Outbox,
        frame::{CircuitId, Frame, Kind},
        schedule::Schedule,
    },
};
use tokio::time::Instant;

use super::{
    Shared,
    paths::Path,
    pipe::{CircuitRole, PipeEnd},
    timing::{self, DISTRUST_DELAY},
};

/// One circuit, in whichever stage.
pub struct Circuit {
    pub path: Path,
    pub lane: Lane,
    /// Whether it was begun before its link had settled into replacing circuits by the timer.
    pub is_early: bool,
    /// The middle's, then the courier's.
    layers: Vec<Layer>,
    handshake: Option<Handshake>,
    /// Whether all of that handshake is known to have left the client.
    is_sent: bool,
    running: Option<Running>,
    /// Time without an answer or a cell, counted while the link itself works.
    silence: Duration,
    /// A relay has said that its next link is silent.
    stalled: bool,
    probed_at: Option<Instant>,
}

struct Running {
    window: Window,
    pipe: PipeEnd,
    role: CircuitRole,
    has_served: bool,
    /// Cells that have come since it was last aged.
    new_cells: u32,
    deficit: Duration,
    /// Distrust can bring `retire_at` forward, but not this.
    due_at: Instant,
    retire_at: Instant,
    distrust_delay: Duration,
    /// Once it is retired: how many more cells it may bring.
    draining: Option<u32>,
    cell: Vec<u8>,
}

impl Circuit {
    /// `prefix` is what the link's `Create` frames start with.
    pub fn create(
        path: Path,
        lane: Lane,
        id: CircuitId,
        prefix: &[u8],
        outbox: &mut Outbox,
    ) -> Self {
        let handshake = Handshake::start(path.middle, lane);
        outbox.push_by_kind(Kind::Create, id, &[prefix, path.middle.as_bytes(), handshake.share()]);
        Self {
            path,
            lane,
            is_early: false,
            layers: Vec::new(),
            handshake: Some(handshake),
            is_sent: false,
            running: None,
            silence: Duration::ZERO,
            stalled: false,
            probed_at: None,
        }
    }

    pub fn is_being_built(&self, link: &Schedule) -> bool {
        let slow_after = timing::handshake_slow_after(link);
        self.handshake.is_some() && !self.stalled && self.silence < slow_after
    }

    /// Whether a hop is silent now: a relay says so, or a handshake is overdue on an empty link.
    pub fn is_stuck(&self) -> bool {
        self.stalled || self.handshake.is_some() && self.silence > round_trip_max(self.lane)
    }

    pub fn is_spare(&self) -> bool {
        self.handshake.is_none() && self.running.is_none() && !self.stalled
    }

    /// Whether it sends cells.
    pub fn is_sending(&self) -> bool {
        self.running.as_ref().is_some_and(|running| running.draining.is_none())
    }

    /// Whether it is one of those that its link always keeps running.
    pub fn is_running(&self) -> bool {
        self.is_sending() && !self.is_relief()
    }

    pub fn is_relief(&self) -> bool {
        self.is_sending() && self.running.as_ref().is_some_and(|it| it.role == CircuitRole::Relief)
    }

    pub fn is_draining(&self) -> bool {
        self.running.is_some() && !self.is_sending()
    }

    pub fn is_usable(&self) -> bool {
        self.is_spare() || self.is_running()
    }

    pub fn has_served(&self) -> bool {
        self.running.as_ref().is_some_and(|running| running.has_served)
    }

    /// Whether it runs and brings cells.
    pub fn is_serving(&self) -> bool {
        self.is_running() && self.has_served()
    }

    /// The shortest round trip that it has had while running.
    pub fn round_trip(&self) -> Option<Duration> {
        Some(self.lane.tick() * self.running.as_ref()?.window.shortest_round_trip())
    }

    /// Its courier, if that is distrusted.
    pub fn liar(&self) -> Option<ServerId> {
        self.running.as_ref()?.pipe.is_distrusted().then_some(self.path.courier)
    }

    pub fn is_long_lived(&self) -> bool {
        self.is_running()
            && self.running.as_ref().is_some_and(|running| running.role == CircuitRole::LongLived)
    }

    /// Starts its cells. It is due to end at `ends_at`, or without that after a life drawn for its role.
    pub fn run(
        &mut self,
        shared: &Arc<Shared>,
        guard: ServerId,
        role: CircuitRole,
        ends_at: Option<Instant>,
        now: Instant,
    ) {
        let (mut rng, is_long_lived) = (shared.host.rng(), role == CircuitRole::LongLived);
        let life = match is_long_lived && self.is_early {
            true => timing::first_lifetime(self.lane),
            false => timing::lifetime(self.lane, is_long_lived),
        };
        let retire_at = ends_at.unwrap_or_else(|| now + rng.random_range(life));
        let hops = [guard, self.path.middle, self.path.courier];
        self.silence = Duration::ZERO;
        self.running = Some(Running {
            window: Window::new(self.lane),
            pipe: PipeEnd::open(shared.clone(), hops, self.lane, role, retire_at),
            role,
            has_served: false,
            new_cells: 0,
            deficit: Duration::ZERO,
            due_at: retire_at,
            retire_at,
            distrust_delay: rng.random_range(DISTRUST_DELAY),
            draining: None,
            cell: Vec::new(),
        });
    }

    /// Counts `time` of the guard's batches. Returns the silence that a cell in them ended, if any.
    pub fn age(&mut self, time: Duration, uplink_free: bool) -> Duration {
        let Some(running) = &mut self.running else {
            self.is_sent |= uplink_free;
            self.silence += time * u32::from(self.handshake.is_some() && self.is_sent);
            return Duration::ZERO;
        };
        let cells = std::mem::take(&mut running.new_cells);
        running.deficit = (running.deficit + time).saturating_sub(self.lane.tick() * cells * 3 / 2);
        if cells == 0 {
            self.silence += time;
            return Duration::ZERO;
        }
        let gap = std::mem::take(&mut self.silence);
        gap * u32::from(std::mem::replace(&mut running.has_served, true))
    }

    /// Starts a handshake's clock again, since the link's new beat allows it a different time.
    pub fn restart_clock(&mut self) {
        self.silence = Duration::ZERO;
    }

    /// Whether to close it. `patience` is for how long its cells may be missing.
    pub fn has_failed(
        &self,
        handshake_timeout: Duration,
        patience: Duration,
        has_spare: bool,
    ) -> bool {
        let Some(running) = &self.running else {
            return self.silence > handshake_timeout;
        };
        let limit = match running.has_served {
            _ if running.draining == Some(0) => return true,
            _ if running.draining.is_some() => patience,
            // With no spare, waiting is quicker than building, up to a point.
            _ if !has_spare => round_trip_max(self.lane),
            true if self.stalled => patience * 3 / 4,
            true => patience,
            false if self.stalled => return true,
            false => patience + timing::round_trip(self.lane),
        };
        self.silence > limit || running.deficit > timing::deficit_max(self.lane)
    }

    /// Whether this spare's hops have lately had time to say that they lack room for it.
    pub fn has_passed_probe(&self, now: Instant) -> bool {
        let wait = timing::round_trip(self.lane);
        self.probed_at.is_some_and(|at| (wait..3 * wait).contains(&(now - at)))
    }

    /// Asks this spare's hops whether they have room for it, unless an answer is still awaited.
    pub fn probe(&mut self, id: CircuitId, outbox: &mut Outbox, now: Instant) {
        if self.probed_at.is_none_or(|at| now - at >= timing::round_trip(self.lane)) {
            self.probed_at = Some(now);
            outbox.push(Kind::Probe, id, &[]);
        }
    }

    /// Whether it is a short-lived circuit that still runs although its timer has ended.
    pub fn has_had_its_turn(&self, now: Instant) -> bool {
        let is_due = |it: &Running| it.role == CircuitRole::ShortLived && now >= it.due_at;
        self.is_serving() && self.running.as_ref().is_some_and(is_due)
    }

    /// Whether its timer, or distrust of its courier, says to replace it.
    pub fn should_retire(&mut self, now: Instant) -> bool {
        let Some(running) = &mut self.running else { return false };
        if running.pipe.is_distrusted() {
            running.retire_at = running.retire_at.min(now + running.distrust_delay);
        }
        now >= running.retire_at
    }

    /// Stops the circuit from its far end. The cells that were on their way then fill the link
    /// until the next circuit's begin.
    pub fn drain(&mut self, id: CircuitId, outbox: &mut Outbox) {
        let Some(running) = &mut self.running else { return };
        // The courier sends one cell for each that it has yet to get, and at times one more.
        let cells = running.window.in_flight();
        running.draining = Some(cells + 1);
        running.pipe.drain(cells);
        outbox.push(Kind::Close, id, &[DRAIN]);
    }

    pub fn queue_cell(&mut self, id: CircuitId, outbox: &mut Outbox, now: Instant) {
        let Some(Running { window, pipe, cell, .. }) = &mut self.running else { return };
        let Some(ack) = window.send(now) else { return };
        let size = self.lane.payload_bytes(Direction::Up);
        cell.clear();
        cell.extend(ack);
        pipe.fill(cell, size);
        cell.resize(size, 0);
        wrap(&mut self.layers, cell);
        outbox.push(Kind::Cell, id, &[cell]);
    }

    pub fn handle_frame(
        &mut self,
        frame: Frame<'_>,
        outbox: &mut Outbox,
        now: Instant,
    ) -> Result<(), Altered> {
        match frame.kind {
            Kind::Stalled => self.stalled = frame.flag(),
            Kind::Created => {
                let handshake = self.handshake.take().ok_or(Altered)?;
                let layer = handshake.finish(unwrap(&mut self.layers, frame.body)?)?;
                self.layers.push(layer);
                (self.silence, self.is_sent) = (Duration::ZERO, false);
                if self.layers.len() == 1 {
                    let next =
                        self.handshake.insert(Handshake::start(self.path.courier, self.lane));
                    let mut request = [self.path.courier.as_bytes(), next.share()].concat();
                    wrap(&mut self.layers, &mut request);
                    outbox.push_by_kind(Kind::Extend, frame.circuit, &[&request]);
                }
            }
            Kind::Cell => {
                let running = self.running.as_mut().ok_or(Altered)?;
                let payload = unwrap(&mut self.layers, frame.body)?;
                running.pipe.deliver(running.window.receive(payload, now).map_err(|_| Altered)?);
                running.draining = running.draining.map(|cells| cells.saturating_sub(1));
                running.new_cells += 1;
            }
            _ => return Err(Altered),
        }
        Ok(())
    }
}

fn wrap(layers: &mut [Layer], body: &mut Vec<u8>) {
    for layer in layers.iter_mut().rev() {
        let tag = layer.up.seal(body);
        body.extend(tag);
    }
}

fn unwrap<'a>(layers: &mut [Layer], body: &'a mut [u8]) -> Result<&'a mut [u8], Altered> {
    layers.iter_mut().try_fold(body, |body, layer| layer.down.open(body))
}
