//! What a guard and a courier that only listen can note of one visit, from their own links' frames.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use shelf_circuit::onion::{REPLY_BYTES, SHARE_BYTES};
use shelf_format::signing::Signature;
use shelf_net::{
    host::Purpose,
    identity::ServerId,
    lane::Lane,
    link::frame::{Deframer, Kind},
};
use shelf_sim::{
    Cluster, World,
    world::{MachineId, Tap},
};

use crate::privacy::{contains, crowd::Trial};

/// Every frame on the links of visits, but for what guards send their clients.
pub struct Log {
    frames: Arc<Mutex<Vec<Seen>>>,
    /// When each client first reached each of its guards, the warm ones too.
    dials: Arc<Mutex<BTreeMap<[MachineId; 2], f64>>>,
    _tap: Tap,
}

pub struct Seen {
    /// Its connection, and its number there.
    circuit: (u64, u16),
    /// Who dialled, and who answered.
    pub ends: [MachineId; 2],
    pub is_up: bool,
    lane: Lane,
    pub kind: Kind,
    /// When it was sent, in seconds.
    at: f64,
    /// Whether its sender's TCP had to send it again.
    is_lost: bool,
    /// A cell's is left out.
    pub body: Vec<u8>,
}

/// The two spies' notes. A guard and a courier that carried the same visit have a time in common for
/// each clue that leaks. They know all distances, and each has taken off those that it can.
pub struct Sighting {
    /// Whether the guard has read the middle's id or signature.
    pub names_middle: bool,
    pub guard: [Vec<f64>; CLUES.len()],
    pub courier: [f64; CLUES.len()],
    /// When the courier sent cells that were lost on the way, from its tail's beat.
    pub lost: Vec<f64>,
    /// When the guard got cells in a bunch, and when they paused.
    pub jolts: [Vec<f64>; 2],
    /// Whether the visitor has dialled any other guard.
    pub has_other_guard: bool,
    /// How much later than its guard the middle saw the visitor come, and go.
    pub middle_lags: [f64; 2],
}

/// The last is the control: what the first would be if an usher passed notes on at once.
pub const CLUES: [&str; 6] = [
    "the wait for the first note",
    "the wait for the first cell",
    "the wait for a standby",
    "a stumble as the courier answers",
    "a stumble as its cells begin",
    "the usher's own wait",
];

impl Log {
    pub fn start(world: &World) -> Self {
        let (frames, mut links) = (Arc::<Mutex<Vec<_>>>::default(), BTreeMap::new());
        let dials = Arc::new(Mutex::new(BTreeMap::new()));
        let (log, dialled) = (frames.clone(), dials.clone());
        let tap = world.tap(move |packet| {
            let is_up = packet.from_dialler;
            match packet.purpose {
                Some(Purpose::RelayLink) => {}
                Some(Purpose::ClientLink) if is_up => {
                    dialled
                        .lock()
                        .entry([packet.from, packet.to])
                        .or_insert(packet.at.as_secs_f64());
                }
                _ => return,
            }
            let Some(link) = links.get_mut(&packet.connection) else {
                if let Some(byte) = packet.bytes.first() {
                    let lane = Lane::from_byte(*byte).filter(|it| it.is_spare());
                    let streams = || [(); 2].map(|()| Deframer::new(1 << 20));
                    links.insert(packet.connection, lane.map(|it| (it, [streams(), streams()])));
                }
                return;
            };
            let Some((lane, ways)) = link else { return };
            let [main, bulk] = &mut ways[usize::from(is_up)];
            let note = |kind, circuit, body: &[u8]| {
                log.lock().push(Seen {
                    circuit: (packet.connection, circuit),
                    ends: if is_up { [packet.from, packet.to] } else { [packet.to, packet.from] },
                    is_up,
                    lane: *lane,
                    kind,
                    at: packet.at.as_secs_f64(),
                    is_lost: !packet.delay.is_zero(),
                    body: if kind == Kind::Cell { Vec::new() } else { body.to_vec() },
                });
            };
            main.extend(&packet.bytes);
            while let Some(frame) = main.next_frame().unwrap() {
                match frame.kind {
                    Kind::Bulk => bulk.extend(frame.body),
                    kind => note(kind, frame.circuit, frame.body),
                }
            }
            while let Some(frame) = bulk.next_frame().unwrap() {
                note(frame.kind, frame.circuit, frame.body);
            }
        });
        Self { frames, dials, _tap: tap }
    }

    /// The frames so far.
    pub fn take(&self) -> Vec<Seen> {
        std::mem::take(&mut self.frames.lock())
    }

    pub fn sighting(&self, cluster: &Cluster, trial: &Trial) -> Sighting {
        let log = self.frames.lock();
        let [guard, middle, courier] = trial.path.map(|id| cluster.server(&id).machine.id());
        let far = |it| cluster.world.delay(it, it).as_secs_f64() / 2.0;
        let between = |ends| Vec::from_iter(log.iter().filter(|it| it.ends == ends));
        let times = |frames: &[&Seen], circuit, kind, is_up| {
            let fits = |it: &&&Seen| (it.circuit, it.kind, it.is_up) == (circuit, kind, is_up);
            Vec::from_iter(frames.iter().filter(fits).map(|it| it.at))
        };

        let from_client = between([trial.client, guard]);
        let creates = || from_client.iter().filter(|it| it.kind == Kind::Create);
        let runs = |it: &Seen| !times(&from_client, it.circuit, Kind::Run, true).is_empty();
        let onward_of = |create: &Seen| {
            let mut passed = log.iter().filter(|it| it.kind == Kind::Create && it.ends[0] == guard);
            passed.find(|it| create.body.ends_with(&it.body)).unwrap()
        };
        let leg = onward_of(creates().find(|it| runs(it)).unwrap());
        let (next, onward) = (leg.ends[1], between(leg.ends));
        let alike = creates().map(|it| (onward_of(it), runs(it))).filter(|it| it.0.ends[1] == next);
        let (running, spare): (Vec<_>, Vec<_>) = alike.partition(|it| it.1);

        let mut answers = onward.iter().filter(|it| it.circuit == leg.circuit && !it.is_up);
        let names_middle =
            from_client.iter().any(|it| contains(&it.body, trial.path[1].as_bytes()))
                || answers.any(|it| from_client.iter().any(|ask| signs(&trial.path[1], ask, it)));

        // The shortest wait for an answer, beyond the time to the next server and from it.
        let wait = |legs: &[(&Seen, bool)], kind, pick: fn(&[f64]) -> Option<&f64>| {
            let waits = legs.iter().filter_map(|(it, _)| {
                let [up, down] = [true, false].map(|is_up| times(&onward, it.circuit, kind, is_up));
                Some(
                    pick(&down)?
                        - pick(&up[..down.len().min(up.len())])?
                        - far(guard)
                        - 3.0 * far(next),
                )
            });
            Vec::from_iter(waits.min_by(f64::total_cmp))
        };
        let to_courier = between([middle, courier]);
        let read_at = trial.read_at.as_secs_f64();
        let tail =
            to_courier.iter().rfind(|it| it.kind == Kind::Cell && it.is_up && it.at <= read_at);
        let [beat, answered, began] =
            [(Kind::Run, true), (Kind::Created, false), (Kind::Cell, false)]
                .map(|(kind, is_up)| times(&to_courier, tail.unwrap().circuit, kind, is_up)[0]);
        let cells = running.iter().map(|(it, _)| times(&onward, it.circuit, Kind::Cell, false));
        let stumbles = cells.flat_map(|it| stumbles(&it, leg.lane.tick()));
        let stumbles = Vec::from_iter(stumbles.map(|at| at - beat - far(next)));
        let behind = far(courier) + 2.0 * far(middle) - beat;
        let asked = times(&onward, leg.circuit, Kind::Note, true)[0];
        let replies = between([next, middle]).into_iter().filter(|it| it.kind == Kind::Created);
        let own_wait = replies.map(|it| it.at - asked).find(|it| *it > 0.0);
        let sent = to_courier.iter().filter(|it| it.circuit == tail.unwrap().circuit && !it.is_up);
        let lost = sent.filter(|it| it.kind == Kind::Cell && it.is_lost);
        let jolts = [0.0..0.6, 1.3..f64::MAX].map(|ticks| {
            let of_leg = |(it, _): &(&Seen, _)| {
                let cells = times(&onward, it.circuit, Kind::Cell, false);
                let fits = |it: &&[f64]| {
                    ticks.contains(&((it[1] - it[0]) / leg.lane.tick().as_secs_f64()))
                };
                Vec::from_iter(cells.windows(2).filter(fits).map(|it| it[0] - beat - far(next)))
            };
            running.iter().flat_map(of_leg).filter(|at| *at > 0.2).collect()
        });

        let to_middle = between([next, middle]);
        let ran = times(&onward, leg.circuit, Kind::Run, true)[0];
        let own = to_middle.iter().find(|it| it.kind == Kind::Run && it.at >= ran);
        let at_middle = |kind| {
            let all = own.map(|it| times(&to_middle, it.circuit, kind, true));
            all.and_then(|it| it.last().copied()).unwrap_or(f64::NAN)
        };
        let dials = self.dials.lock();
        let came = dials[&[trial.client, guard]];
        Sighting {
            has_other_guard: dials.keys().any(|[from, to]| *from == trial.client && *to != guard),
            names_middle,
            lost: lost.map(|it| it.at + behind).collect(),
            jolts,
            middle_lags: [
                at_middle(Kind::Create) - came,
                at_middle(Kind::Close) - trial.quit_at.as_secs_f64(),
            ],
            guard: [
                wait(&[&running[..], &spare].concat(), Kind::Note, <[_]>::first),
                wait(&running, Kind::Cell, <[_]>::first),
                wait(&spare, Kind::Note, <[_]>::last),
                stumbles.clone(),
                stumbles,
                Vec::from_iter(own_wait.map(|it| it + far(middle) - far(guard) - 6.0 * far(next))),
            ],
            // A dial takes two round trips.
            courier: [
                6.0 * far(middle),
                2.0 * far(middle),
                8.0 * far(middle),
                answered + behind,
                began + behind,
                6.0 * far(middle),
            ],
        }
    }
}

/// Whether `answer` has the signature of `middle` on a handshake whose share ends `ask`.
fn signs(middle: &ServerId, ask: &Seen, answer: &Seen) -> bool {
    let parts = ask.body.last_chunk::<SHARE_BYTES>().zip(answer.body.first_chunk::<REPLY_BYTES>());
    let Some((own, reply)) = parts else { return false };
    let (share, signature) = reply.split_at(REPLY_BYTES - 64);
    let transcript = [&middle.as_bytes()[..], &[ask.lane as u8], own, share].concat();
    let signature = Signature(signature.as_chunks().0.try_into().unwrap());
    middle.signed("lanternshelf 1 circuit handshake", &transcript, &signature)
}

/// The moments at which a leg's `cells` stopped keeping time.
fn stumbles(cells: &[f64], tick: Duration) -> Vec<f64> {
    let is_off = |pair: &&[f64]| ((pair[1] - pair[0]) / tick.as_secs_f64() - 1.0).abs() > 0.25;
    cells.windows(2).filter(is_off).map(|pair| pair[1].min(pair[0] + tick.as_secs_f64())).collect()
}
