//! A visitor that speaks the protocol by hand, to make servers send more than its link pays for.

use futures::future::join_all;
use shelf_circuit::{message::HANDSHAKE_BYTES_MAX, onion::Handshake, usher::Approach};
use shelf_net::{
    entry::{self, Request},
    host::{Host, Purpose, Stream},
    link::frame::{self, CircuitId, Deframer, Kind},
    roster::House,
};
use shelf_server::Limits;
use shelf_sim::{ClusterSpec, cluster::SimServer};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy, sink},
    time::{sleep, timeout},
};

use super::*;

const LEG: CircuitId = 1;
const BANDWIDTH: u64 = 4_000_000;

/// A link on `sprint` with one leg, which never sends a cell.
struct BareVisit {
    link: Box<dyn Stream>,
    main: Deframer,
    bulk: Deframer,
}

impl BareVisit {
    async fn open(world: &World, guard: &SimServer) -> Self {
        let (lane, link) = ask(&world.machine(None).host(), guard, Lane::Sprint, 0).await.unwrap();
        assert_eq!(lane, Lane::Sprint);
        Self { link, main: Deframer::new(1 << 16), bulk: Deframer::new(HANDSHAKE_BYTES_MAX) }
    }

    async fn send(&mut self, kind: Kind, circuit: CircuitId, body: &[u8]) {
        let frame = [&frame::header(kind, circuit, body.len())[..], body].concat();
        self.link.write_all(&frame).await.unwrap();
    }

    /// The leg's next handshake, or `None` once it is closed. The link stays alive meanwhile.
    async fn reply(&mut self) -> Option<Vec<u8>> {
        let mut bytes = vec![0; 1 << 16];
        loop {
            while let Some(frame) = self.main.next_frame().unwrap() {
                match frame.kind {
                    Kind::Bulk => self.bulk.extend(frame.body),
                    Kind::Close if frame.circuit == LEG => return None,
                    _ => {}
                }
            }
            if let Some(frame) = self.bulk.next_frame().unwrap() {
                return Some(frame.body.to_vec());
            }
            let count = self.link.read(&mut bytes).await.unwrap();
            assert!(count > 0, "the link has ended");
            self.main.extend(&bytes[..count]);
            self.link.write_u8(0).await.unwrap();
        }
    }

    /// Whether the leg reaches `next` through `usher`.
    async fn build(&mut self, usher: &SimServer, next: &SimServer) -> bool {
        let handshake = Handshake::start(next.id().0, Lane::Sprint as u8);
        let mut request = [next.id().as_bytes(), handshake.share()].concat();
        let mut approach = Approach::start(usher.id().0, Lane::Sprint as u8, &mut request);
        self.send(Kind::Create, LEG, &request).await;
        let Some(reply) = self.reply().await else { return false };
        let (note, _) = approach.handle_created(&reply).unwrap();
        self.send(Kind::Note, LEG, &note).await;
        self.reply().await.is_some()
    }

    async fn is_closed_within(&mut self, time: Duration) -> bool {
        timeout(time, self.reply()).await.is_ok()
    }
}

/// A visit's link, and the step that it is granted.
async fn ask(
    host: &Host,
    guard: &SimServer,
    lane: Lane,
    age: u8,
) -> Option<(Lane, Box<dyn Stream>)> {
    let mut link = host.dial(&guard.machine.contact(), Purpose::ClientLink).await.ok()?;
    let request = Request { age, wants_brief: true, ushers: Vec::new() };
    let welcome = entry::visit(&mut *link, lane, &request).await.ok()?;
    Some((welcome.lane, link))
}

/// A guard, an usher, a third guard and a middle.
async fn relays(world: &World) -> (Cluster, [SimServer; 4]) {
    let limits = Limits { bandwidth: Some(BANDWIDTH), ..Limits::default() };
    let cluster = Cluster::start(world, ClusterSpec { limits, ..ClusterSpec::default() });
    sleep(seconds(1.0)).await;
    let relays = cluster.house(House::Guard).take(3).chain(cluster.house(House::Middle));
    let relays = Vec::from_iter(relays.cloned());
    (cluster, std::array::from_fn(|it| relays[it].clone()))
}

#[test]
fn b5020_a_leg_passes_one_usher_and_then_goes_to_a_middle() {
    World::run(1, async |world| {
        let (_cluster, [guard, usher, third, middle]) = relays(&world).await;
        for (usher, next, is_allowed) in [
            (&usher, &middle, true),
            (&usher, &third, false),
            (&usher, &guard, false),
            (&usher, &usher, false),
            (&guard, &middle, false),
        ] {
            let mut visit = BareVisit::open(&world, &guard).await;
            assert_eq!(visit.build(usher, next).await, is_allowed);
        }
    });
}

#[test]
fn b5020_no_leg_stays_on_a_faster_step_than_its_link() {
    for (step, runs_first) in [(Lane::Sprint, true), (Lane::Sprint, false), (Lane::Trot, false)] {
        World::run(2, async |world| {
            let (_cluster, [guard, usher, _, middle]) = relays(&world).await;
            let mut visit = BareVisit::open(&world, &guard).await;
            assert!(visit.build(&usher, &middle).await);
            visit.send(Kind::Step, frame::NO_CIRCUIT, &[Lane::Trot as u8]).await;
            if !runs_first {
                assert!(!visit.is_closed_within(seconds(12.0)).await);
            }
            visit.send(Kind::Run, LEG, &[step as u8]).await;
            let is_closed = visit.is_closed_within(seconds(12.0)).await;
            assert_eq!(is_closed, step == Lane::Sprint, "{step}, {runs_first}");
        });
    }
}

#[test]
fn b5021_a_silent_leg_ends_when_its_usher_or_middle_takes_the_loan_back() {
    for house in [House::Guard, House::Middle] {
        World::run(3, async |world| {
            let (cluster, [guard, usher, _, middle]) = relays(&world).await;
            let lender = if house == House::Guard { &usher } else { &middle };
            // Room for the leg, but not beside a few readers.
            lender.limits.lock().bandwidth =
                Some(if house == House::Guard { 420_000 } else { 540_000 });
            lender.restart();
            let mut visit = BareVisit::open(&world, &guard).await;
            assert!(visit.build(&usher, &middle).await);
            visit.send(Kind::Run, LEG, &[Lane::Sprint as u8]).await;
            assert!(!visit.is_closed_within(seconds(3.0)).await);

            let mut readers = Vec::new();
            while lender.metric("fast_start_rate_bytes") > 0.0 {
                assert!(readers.len() < 60, "the loan was never taken back");
                readers.push(cluster.reader());
                if visit.is_closed_within(seconds(1.0)).await {
                    return assert!(lender.metric("fast_starts_shortened") > 0.0);
                }
            }
            assert!(visit.is_closed_within(seconds(1.0)).await, "the {house} goes on sending");
        });
    }
}

/// What a guard sends each second, while each of so many `links` is opened anew for every `life`.
fn rate_with_new_links(links: u32, (lane, age): (Lane, u8), life: Duration) -> u64 {
    World::run(4, async |world| {
        let (_cluster, [guard, ..]) = relays(&world).await;
        let stranger = world.machine(None).host();
        let open_for_ever = async |place: u32| {
            sleep(life * place / links).await;
            loop {
                let over = sleep(life);
                if let Some((_, mut link)) = ask(&stranger, &guard, lane, age).await {
                    let _ = timeout(life, copy(&mut link, &mut sink())).await;
                }
                over.await;
            }
        };
        let from = guard.machine.id();
        let sent = world.record(move |packet| packet.from == from);
        let _ = timeout(seconds(20.0), join_all((0..links).map(open_for_ever))).await;
        let late = sent.take().into_iter().filter(|it| it.at + seconds(10.0) > world.elapsed());
        late.map(|it| it.bytes.len() as u64).sum::<u64>() / 10
    })
}

#[test]
fn b5261_links_that_open_again_and_again_take_no_guard_past_its_bandwidth() {
    let rate = rate_with_new_links(270, (Lane::Amble, 0), seconds(4.0));
    assert!((BANDWIDTH / 2..BANDWIDTH).contains(&rate), "{rate}");
}

#[test]
#[should_panic(expected = "B5262:")]
fn known_bug_b5262_nor_do_links_that_end_after_their_first_batch() {
    let rate = rate_with_new_links(30, (Lane::Sprint, 1), seconds(0.001));
    assert!(rate < BANDWIDTH, "B5262: it sends {rate} bytes a second");
}
