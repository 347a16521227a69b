//! One client starts in two copies of a world. In one it is idle, and in the other as busy as can
//! be (R7, R20). Two clients in one world would differ by their distances from the guards.

use std::{collections::BTreeMap, future::pending, sync::Arc, thread};

use futures::{StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use shelf_client::feeds::Settings;
use shelf_net::{
    host::Purpose,
    lane::Lane,
    link::frame::{CircuitId, Deframer, Frame, Kind, NO_CIRCUIT},
    visit::LENGTH,
};
use shelf_sim::{Packet, World};
use tokio::time::{sleep, timeout};

use super::{SECOND, User, new_feed, start};

const FEEDS: usize = 12;

#[derive(Clone, Copy, PartialEq)]
enum Twin {
    Idle,
    Busy,
    /// It is busy, and also has a pass, and publishes and posts.
    Reporter,
    /// A planted bug: it is busy, and draws other paths.
    PathsFollowFeeds,
    /// A planted bug: it is busy, and its fast link is lost once, after a few seconds.
    Redials,
}

/// What one client's guards see.
#[derive(Default)]
struct View {
    /// Over all its links: by the second since the start, and by whether they went up.
    bytes: BTreeMap<(u64, bool), usize>,
    /// For each of its fast links and each circuit: the frames that it sent, other than cells.
    frames: BTreeMap<(usize, CircuitId), Vec<Seen>>,
    /// How many of those came before the last second. The other twin may send later ones too late.
    settled: BTreeMap<(usize, CircuitId), usize>,
    /// Those that it has sent on fast links.
    batches: u32,
    /// For each fast link: its frames, and those inside its `Bulk` frames.
    fast_links: BTreeMap<u64, [Deframer; 2]>,
    /// Those that were ready at the end, which no guard sees.
    stories: usize,
}

#[derive(Debug, PartialEq)]
struct Seen {
    kind: Kind,
    bytes: usize,
    /// The middle that a `Create` names.
    names: Vec<u8>,
    batch: u32,
}

impl View {
    fn see(&mut self, packet: &Packet, since: std::time::Duration) {
        *self.bytes.entry((since.as_secs(), packet.from_dialler)).or_default() +=
            packet.bytes.len();
        if packet.visit_asked().is_some() {
            self.fast_links.insert(packet.connection, [0; 2].map(|_| Deframer::new(1 << 20)));
            return;
        }
        let links = self.fast_links.len();
        let link = self.fast_links.get_mut(&packet.connection).filter(|_| packet.from_dialler);
        let Some([outer, inner]) = link else { return };
        self.batches += 1;
        let mut note = |Frame { kind, circuit, body }: Frame<'_>| {
            let names = if kind == Kind::Create { body[..32].to_vec() } else { Vec::new() };
            let frames = self.frames.entry((links, circuit)).or_default();
            // A `Close` goes twice if a handshake is queued, which the relays' own ticks decide.
            if kind != Kind::Close || frames.last().is_none_or(|last| last.kind != Kind::Close) {
                frames.push(Seen { kind, bytes: body.len(), names, batch: self.batches });
            }
        };
        outer.extend(&packet.bytes);
        while let Some(frame) = outer.next_frame().unwrap() {
            match frame.kind {
                Kind::Cell => {}
                Kind::Bulk => inner.extend(frame.body),
                _ => note(frame),
            }
        }
        while let Some(frame) = inner.next_frame().unwrap() {
            note(frame);
        }
    }
}

/// What its guards see of a client's first seconds.
async fn watch(world: World, seed: u64, lane: Lane, seconds: u32, twin: Twin) -> View {
    let cluster = start(&world, 12);
    let reporter = User::reporter(&cluster, Lane::Newsroom).await;
    let feeds: Vec<_> = (0..FEEDS).map(|_| new_feed(&world, "Feed")).collect();
    let post =
        async |feed| reporter.post(feed, "Story", &reporter.publish(&world, 300_000).await).await;
    stream::iter(&feeds).map(post).buffer_unordered(FEEDS).count().await;
    let key = reporter.publish(&world, 2_000_000).await;
    reporter.client.machine.kill();
    sleep(2 * cluster.plan.grace).await;

    let secret = [1 + u8::from(twin == Twin::PathsFollowFeeds); 32];
    let pass = (twin == Twin::Reporter).then(|| cluster.pass.clone());
    // Shared random numbers or shuffled tasks would pass the client's work on to the relays' ticks.
    let machine = world.machine(None);
    world.keep_tasks_in_order();
    machine.separate_random_numbers(seed << 32);
    for (server, place) in cluster.servers.iter().zip(1..) {
        server.machine.separate_random_numbers((seed << 32) + (place << 48));
    }
    let client = cluster.visitor(machine, lane, pass, secret);
    let user = User::of(client, Settings::for_lane(lane));
    let (machine, began) = (user.client.machine.id(), world.elapsed());
    let (view, mut redials) = (Arc::new(Mutex::new(View::default())), twin == Twin::Redials);
    let seen = view.clone();
    let _tap = world.tap(move |packet| {
        let is_own = [packet.from, packet.to].contains(&machine);
        if is_own && packet.purpose == Some(Purpose::ClientLink) {
            let view = &mut seen.lock();
            if view.settled.is_empty() && packet.at - began >= (seconds - 1) * SECOND {
                view.settled = view.frames.iter().map(|(id, it)| (*id, it.len())).collect();
            }
            view.see(packet, packet.at - began);
            packet.reset = packet.at > began + 5 * SECOND
                && view.fast_links.contains_key(&packet.connection)
                && std::mem::take(&mut redials);
        }
    });
    let fetch = async |_| loop {
        user.client.fetch_bytes(&key).await.unwrap();
    };
    let publish = async {
        if twin != Twin::Reporter {
            return;
        }
        loop {
            user.post(&feeds[0], "More", &user.publish(&world, 3000).await).await;
        }
    };
    let work = async {
        if twin == Twin::Idle {
            pending::<()>().await;
        }
        feeds.iter().for_each(|feed| user.follow(feed));
        tokio::join!(biased; join_all((0..3).map(fetch)), publish)
    };
    let _ = timeout(seconds * SECOND, work).await;
    assert!(![Twin::Busy, Twin::Reporter].contains(&twin) || !user.titles().is_empty());
    assert_eq!(user.client.carrier().visit().is_none(), seconds * SECOND > LENGTH);
    let mut view = std::mem::take(&mut *view.lock());
    // The last second is not whole.
    view.bytes.retain(|at, _| at.0 < seconds.into());
    // A guard sees no tails, so only legs count. Only a visit's last step has a link of its own.
    let links = if seconds * SECOND > LENGTH { 2 } else { 1 };
    assert!(twin == Twin::Redials || view.fast_links.len() == links);
    for link in 1..=links {
        assert!(view.settled.keys().filter(|it| it.0 == link && it.1 != NO_CIRCUIT).count() > 5);
    }
    view.stories = user.ready().len();
    // Only the whole of a visit on `pocket` has room for a story.
    assert!(
        twin != Twin::Busy || seconds * SECOND < LENGTH && lane == Lane::Pocket || view.stories > 0
    );
    view
}

/// Whether `twin` and an idle client had the same bytes in every second, and the same frames.
fn compare(seed: u64, lane: Lane, seconds: u32, twin: Twin) -> [bool; 2] {
    let run = |twin| World::run(seed, |world| watch(world, seed, lane, seconds, twin));
    let (idle, busy) = thread::scope(|scope| {
        let idle = scope.spawn(|| run(Twin::Idle));
        let busy = run(twin);
        (idle.join().unwrap(), busy)
    });
    let differ = idle.settled.iter().chain(&busy.settled).find_map(|(id, count)| {
        let pair = [&idle, &busy].map(|it| it.frames.get(id).and_then(|it| it.get(..*count)));
        (pair[0] != pair[1]).then_some((id, pair))
    });
    if let Some(pair) = differ {
        println!("the first circuits that differ: {pair:?}");
    }
    [idle.bytes == busy.bytes, differ.is_none()]
}

#[test]
fn an_idle_and_a_busy_client_look_alike_through_the_end_of_a_visit() {
    for lane in [Lane::Reader, Lane::Pocket] {
        let seconds = LENGTH.as_secs() as u32 + 10;
        assert_eq!(compare(1, lane, seconds, Twin::Busy), [true; 2], "{lane}");
    }
}

#[test]
fn so_does_a_client_with_a_pass_that_publishes() {
    for lane in [Lane::Reader, Lane::Pocket] {
        assert_eq!(compare(1, lane, 150, Twin::Reporter), [true; 2], "{lane}");
    }
}

#[test]
#[ignore = "takes minutes"]
fn twins_send_the_same_frames_on_every_seed() {
    let cases = (2..34).flat_map(|seed| [(seed, Lane::Reader), (seed, Lane::Pocket)]);
    let mut all = crate::in_parallel(cases, |&(seed, lane)| {
        (seed, lane, compare(seed, lane, 30, Twin::Busy))
    });
    all.retain(|(.., alike)| *alike != [true; 2]);
    assert_eq!(all, []);
}

#[test]
fn twins_that_differ_are_told_apart() {
    let with = |bug| compare(1, Lane::Pocket, 10, bug);
    assert!(!with(Twin::Redials)[0] && !with(Twin::PathsFollowFeeds)[1]);
}
