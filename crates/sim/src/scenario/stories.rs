//! The plots. Each ends with everything repaired, and every saved file read back.

use std::{cell::Cell, time::Duration};

use futures::future::{join, join_all, join3, join4};
use rand::{Rng, seq::IndexedRandom};
use shelf_client::{Draft, Kind, Progress, PublishError};
use shelf_format::{BLOCK_BYTES, COLUMNS, STRIPE_DATA_BYTES};
use shelf_net::{lane::Lane, roster::House, visit};
use shelf_server::holder::PUBLISH_FILL_PERCENT;
use shelf_server::{Server, steward::Order};
use tokio::{
    io::AsyncReadExt,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{
    Bug,
    faults::{self, Fault},
    grown, lasting, liars, one_of, partial,
    stage::{Must, STARTING, Stage},
    uneven,
};
use crate::{
    check::Promise,
    cluster::{SimClient, SimServer},
};

const STRIPE_SLOTS: usize = 3 * COLUMNS;
const FLOOD_STRIPES: usize = 22;
/// What the `reader` lane is given, which takes it 7 seconds.
const SMALL_BYTES: usize = 220_000;
/// What takes `pocket` as long, should it lose its visit. P3's minute covers no more.
const POCKET_BYTES: usize = SMALL_BYTES / 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Story {
    /// A tenth of the servers fail or lie at any moment, while clients publish and fetch.
    Churn,
    /// As `Churn`, while new servers join and an old one retires, so that blocks move.
    Turnover,
    /// 30% or 50% of the servers are down, and return.
    Outage,
    /// Many servers lose power in the middle of writes, or just as a key is returned.
    Blackout,
    /// A tenth of the servers is lost for good, up to three times, while nobody reads.
    Raids,
    /// Publishes are cancelled or killed amid faults. Others then offer twice the fleet's capacity,
    /// and a tenth of it is lost.
    Flood,
    /// As `Churn`, with servers that answer and cannot do their work.
    Limping,
    /// A tenth of the servers stay like that until their copies have been replaced.
    Decay,
    /// The fleet grows up to fourfold at once, and founders retire, amid such faults.
    Growth,
    /// Several machines post, close the feed and spend tokens, while a tenth of the holders fail.
    Newsday,
    /// They do so between outages of most holders, lost disks, growth and retirements.
    Upheaval,
    /// Most operators get other disks, and restart while those are being filled.
    Refill,
    /// Stewards decide, are outvoted, stop, are restored and are replaced.
    Succession,
    /// One operator offers more invented blocks than its budget allows.
    Squatting,
    /// A fleet whose disks differ up to 64-fold is filled, and loses its largest tenth.
    Lopsided,
    /// Two operators have most holders. A small one retires, and then a tenth is lost.
    Duopoly,
    /// In a full fleet, one tenth after another fails every read for a while. Then one is lost.
    LooseCables,
    /// The fleet grows sevenfold, and its first holders die before their blocks have moved.
    LostFounders,
    /// Volunteers leave and are replaced, until those that left are twice as many as the fleet.
    Attrition,
    /// A publisher's courier and its friends try to keep its stripes to themselves, and then drop them.
    Gang,
}

impl Story {
    pub const MIX: [Self; 10] = {
        use Story::*;
        [Churn, Churn, Churn, Churn, Turnover, Outage, Blackout, Blackout, Raids, Flood]
    };

    pub const PARTIAL: [Self; 3] = [Self::Limping, Self::Decay, Self::Growth];

    pub const UNEVEN: [Self; 3] = [Self::Lopsided, Self::Duopoly, Self::LooseCables];

    pub const GROWN: [Self; 3] = [Self::LostFounders, Self::LostFounders, Self::Attrition];

    pub const LASTING: [Self; 16] = {
        use Story::*;
        [
            Newsday, Newsday, Newsday, Upheaval, Upheaval, Upheaval, Upheaval, Upheaval, Upheaval,
            Refill, Refill, Succession, Succession, Succession, Succession, Squatting,
        ]
    };

    /// The size of each disk, in a fleet of which two thirds are holders.
    pub fn slots(self, servers: usize) -> usize {
        let stripes = match self {
            Self::Flood | Self::Lopsided | Self::LooseCables => FLOOD_STRIPES,
            Self::Newsday | Self::Upheaval | Self::Gang => 60,
            _ => 40,
        };
        // Publishes have room for four fifths of these stripes.
        let for_publishes = STRIPE_SLOTS * stripes / (servers * 2 / 3) * 4 / 5;
        (for_publishes * 100).div_ceil(PUBLISH_FILL_PERCENT)
    }

    pub(super) async fn tell(self, stage: &Stage) {
        if Self::LASTING.contains(&self) {
            return lasting::tell(self, stage).await;
        }
        let desk = stage.client(Lane::Desk).await;
        let len = stage.cluster.world.rng().random_range(1..SMALL_BYTES);
        stage.publish(&desk, len, Must::Succeed).await;
        let kinds: &[_] =
            if Self::PARTIAL.contains(&self) { &Fault::PARTIAL } else { &Fault::USUAL };
        let churning = async |visitor: &SimClient| churn(stage, &desk, visitor, kinds).await;
        match self {
            Self::Churn | Self::Limping => with_visitor(stage, Must::Succeed, churning).await,
            Self::Turnover => {
                let plot = async |it: &_| join(churning(it), turnover(stage)).await.0;
                with_visitor(stage, Must::Succeed, plot).await;
            }
            Self::Growth => {
                let plot = async |it: &_| join(churning(it), partial::growth(stage)).await.0;
                with_visitor(stage, Must::Succeed, plot).await;
            }
            Self::Decay => return partial::decay(stage, desk).await,
            Self::Outage => {
                with_visitor(stage, Must::Try, async |_| outage(stage, &desk).await).await
            }
            Self::Blackout => {
                with_visitor(stage, Must::Try, async |_| blackout(stage, &desk).await).await
            }
            _ if Self::UNEVEN.contains(&self) => return uneven::tell(self, stage, desk).await,
            _ if Self::GROWN.contains(&self) => return grown::tell(self, stage, desk).await,
            Self::Gang => return liars::tell(stage, &desk).await,
            Self::Raids => return raids(stage, desk).await,
            _ => flood(stage, &desk).await,
        }
        // A client that lived through the faults must recover by itself.
        let healed = Instant::now();
        read_all(stage, &desk).await;
        if self != Self::Flood {
            stage.publish(&desk, len, Must::Succeed).await;
        }
        desk.machine.kill();
        let is_staying = |it: &SimServer| it.status().is_some_and(|it| !it.retiring);
        stage.repaired_on(healed, |it| self != Self::Growth || is_staying(it)).await;
    }
}

/// Runs `plot` while a client in its visit keeps fetching. A few stay until that is over.
async fn with_visitor(stage: &Stage, must: Must, plot: impl AsyncFnOnce(&SimClient)) {
    let rng = &mut stage.cluster.world.rng();
    // The visit of `reader` costs ten times as much to simulate, and needs a wide line.
    let is_reader = stage.has_wide_lines && rng.random_ratio(1, 6);
    let visitor = stage.visitor(if is_reader { Lane::Reader } else { Lane::Pocket }).await;
    let stays = !is_reader && rng.random_ratio(1, 20);
    let end = Instant::now() + if stays { visit::LENGTH + STARTING } else { Duration::ZERO };
    let is_over = Cell::new(false);
    let plot = async {
        plot(&visitor).await;
        sleep_until(end).await;
        is_over.set(true);
    };
    let fetching = async {
        loop {
            sleep(Duration::from_millis(rng.random_range(0..8000))).await;
            if is_over.get() {
                return;
            }
            fetch_a_small_one(stage, &visitor, must).await;
        }
    };
    join(plot, fetching).await;
    visitor.machine.kill();
}

async fn churn(stage: &Stage, desk: &SimClient, visitor: &SimClient, kinds: &[Fault]) {
    let (cluster, reader) = (&stage.cluster, stage.client(Lane::Reader).await);
    let sleeper = stage.client(Lane::Reader).await;
    let rng = &mut cluster.world.rng();
    let end = Instant::now() + Duration::from_secs(rng.random_range(20..60));
    // A few kinds at a time reach deeper than a thin spread of all.
    let count = rng.random_range(1..=4);
    let mix: Vec<_> = kinds.choose_multiple(rng, count).copied().collect();
    let strike = async |_| {
        while wait_within(stage, 3, end).await {
            let rng = &mut cluster.world.rng();
            let fault = one_of(rng, &mix);
            let suits = |server: &&_| fault.suits(server);
            let mut victims = cluster.pick(usize::MAX);
            if rng.random_bool(0.7) {
                // Most servers carry no client, so chance alone would seldom hit a circuit.
                let carrier = one_of(rng, &[desk, desk, &reader, &reader, visitor]).carrier();
                let mut paths = Vec::from_iter(carrier.visit_circuits().iter().map(|it| it.path()));
                if paths.is_empty() {
                    paths = carrier.paths();
                }
                victims.sort_by_key(|it| !paths.as_flattened().contains(&it.id()));
            }
            let Some(victim) =
                victims.into_iter().filter(suits).find(|it| stage.fault_of(it).is_none())
            else {
                continue;
            };
            let seconds = one_of(rng, &[0.2, 2.0, 10.0, 30.0, 75.0]) * rng.random_range(0.5..1.5);
            fault.strike(stage, victim, Duration::from_secs_f64(seconds)).await;
        }
    };
    let strikes = join_all((0..cluster.plan.servers / 10).map(strike));
    let fetching = join(keep_fetching(stage, &reader, end), keep_fetching(stage, desk, end));
    let publishing = async {
        for _ in 0..3 {
            if wait_within(stage, 12, end).await {
                stage.publish(desk, any_size(stage), Must::Succeed).await;
            }
        }
    };
    let bothering = async {
        while wait_within(stage, 15, end).await {
            faults::bother(stage, &sleeper.machine).await;
        }
    };
    join4(strikes, fetching, publishing, bothering).await;
    if let Some(file) = stage.files().first() {
        stage.fetch(&sleeper, file, Must::Succeed).await;
    }
    sleeper.machine.kill();
    reader.machine.kill();
}

async fn turnover(stage: &Stage) {
    let cluster = &stage.cluster;
    let (founders, newcomers) = cluster.servers.split_at(cluster.plan.servers);
    let end = Instant::now() + Duration::from_secs(60);
    let joins = newcomers.iter().map(async |newcomer| {
        wait_within(stage, 30, end).await;
        admit(stage, newcomer).await;
    });
    let retirement = async {
        wait_within(stage, 40, end).await;
        let leaver = &founders[cluster.world.rng().random_range(0..founders.len())];
        stage.say(format!("server {} retires", leaver.machine.id().0));
        leaver.with(Server::retire);
    };
    join(join_all(joins), retirement).await;
}

pub(super) async fn admit(stage: &Stage, newcomer: &SimServer) {
    let cluster = &stage.cluster;
    while cluster.order(Order::Admit(newcomer.member)).await < cluster.stewards.len() {
        sleep(Duration::from_secs(1)).await;
    }
    stage.say(format!("server {} is admitted", newcomer.machine.id().0));
}

async fn outage(stage: &Stage, desk: &SimClient) {
    let rng = &mut stage.cluster.world.rng();
    let count = stage.cluster.servers.len() * one_of(rng, &[3, 5]) / 10;
    let lasting = Duration::from_secs(rng.random_range(5..100));
    let strikes = stage.cluster.pick(count).into_iter().map(|victim| {
        let fault = one_of(rng, &[Fault::Kill, Fault::PowerCut, Fault::Pause, Fault::Isolate]);
        fault.strike(stage, victim, lasting)
    });
    let fetching = async {
        for file in stage.files() {
            stage.fetch(desk, &file, Must::Try).await;
        }
    };
    join(join_all(strikes), join(fetching, stage.publish(desk, any_size(stage), Must::Try))).await;
}

async fn blackout(stage: &Stage, desk: &SimClient) {
    let (cluster, rng) = (&stage.cluster, &mut stage.cluster.world.rng());
    let victims = cluster.pick(cluster.servers.len() * one_of(rng, &[3, 6, 10]) / 10);
    let lasting = Duration::from_secs(rng.random_range(1..20));
    let cut =
        |fault: Fault| join_all(victims.iter().map(move |it| fault.strike(stage, it, lasting)));
    let publishing = stage.publish(desk, any_size(stage), Must::Try);
    if rng.random_bool(0.5) {
        join(cut(Fault::PowerCutInWrite), publishing).await;
    } else {
        publishing.await;
        cut(Fault::PowerCut).await;
    }
}

async fn raids(stage: &Stage, desk: SimClient) {
    stage.publish(&desk, any_size(stage), Must::Succeed).await;
    desk.machine.kill();
    let visitor = stage.visitor(Lane::Pocket).await;
    sleep(STARTING).await;
    fetch_a_small_one(stage, &visitor, Must::Succeed).await;
    visitor.machine.kill();
    for _ in 0..stage.cluster.world.rng().random_range(1..=3) {
        raid(stage);
        stage.repaired(Instant::now()).await;
    }
    read_all(stage, &stage.client(Lane::Desk).await).await;
}

async fn flood(stage: &Stage, desk: &SimClient) {
    leave_remains(stage).await;
    // Each file takes one stripe, however small it is.
    let offered = 2 * FLOOD_STRIPES;
    let publishers = one_of(&mut stage.cluster.world.rng(), &[1, 3]);
    // Only a rival can have taken the room.
    let is_true = |error: &PublishError| match error {
        PublishError::NetworkFull => true,
        PublishError::RoomTaken => publishers > 1,
        _ => false,
    };
    let publish = async |_| {
        for _ in 0..offered / publishers {
            let refusal = stage.publish(desk, 1000, Must::Try).await;
            if let Some(error) = refusal.filter(|it| !is_true(it)) {
                stage.judge(Promise::P7, Err(format!("a full network said {error:?}")));
            }
        }
    };
    join_all((0..publishers).map(publish)).await;
    stage.check_full();
    raid(stage);
}

/// Starts publishes that never end, beside one that does, while servers restart and pause.
async fn leave_remains(stage: &Stage) {
    let (cluster, rng) = (&stage.cluster, &mut stage.cluster.world.rng());
    let client = stage.client(Lane::Desk).await;
    let (_open, stuck) = tokio::io::duplex(1);
    let (content, progress) =
        (cluster.world.random_bytes(9 * STRIPE_DATA_BYTES), Progress::default());
    let unfinished =
        client.publish(Draft::new("file", Kind::File), content[..].chain(stuck), &progress);
    let strike = async {
        let fault = one_of(rng, &[Fault::Kill, Fault::PowerCut, Fault::Pause]);
        sleep(Duration::from_secs(rng.random_range(0..25))).await;
        fault.strike(stage, cluster.pick(1)[0], Duration::from_secs(rng.random_range(1..8))).await;
    };
    let finished = stage.publish(&client, 1000, Must::Try);
    let mut unfinished = Box::pin(unfinished);
    let _ = join3(timeout(Duration::from_secs(25), &mut unfinished), finished, strike).await;
    // A cancelled publish gives its room back, and a killed one cannot.
    if cluster.world.rng().random() {
        drop(unfinished);
        sleep(Duration::from_secs(2)).await;
    }
    client.machine.kill();
    sleep((2 * cluster.plan.grace).min(Duration::from_secs(60))).await;
}

/// Takes a tenth of the running servers for good.
fn raid(stage: &Stage) {
    let cluster = &stage.cluster;
    let mut victims = cluster.pick(cluster.servers.len());
    // Losing only guards would need no repair, and so could not show this bug.
    victims.retain(|it| stage.bug != Some(Bug::NeverRepairs) || it.member.house != House::Guard);
    victims.truncate((cluster.running().count() / 10).max(1));
    for victim in victims {
        faults::lose_for_good(stage, victim);
    }
}

pub(super) async fn read_all(stage: &Stage, client: &SimClient) {
    let files = stage.files();
    join_all(files.iter().map(|file| stage.fetch(client, file, Must::Succeed))).await;
}

pub(super) async fn keep_fetching(stage: &Stage, client: &SimClient, end: Instant) {
    while wait_within(stage, 4, end).await {
        fetch_a_small_one(stage, client, Must::Succeed).await;
    }
}

/// Any file will do for `desk`.
async fn fetch_a_small_one(stage: &Stage, client: &SimClient, must: Must) {
    let (lane, mut files) = (client.carrier().lane(), stage.files());
    files.retain(|file| lane.is_fast() || file.content.len() < SMALL_BYTES);
    if let Some(file) = files.choose(&mut stage.cluster.world.rng()) {
        let is_in_time = lane != Lane::Pocket || file.content.len() < POCKET_BYTES;
        stage.fetch(client, file, if is_in_time { must } else { Must::Try }).await;
    }
}

/// Waits up to `seconds`, and says whether it is still before `end`.
pub(super) async fn wait_within(stage: &Stage, seconds: u64, end: Instant) -> bool {
    let pause = Duration::from_millis(stage.cluster.world.rng().random_range(0..seconds * 1000));
    sleep(pause.min(end.saturating_duration_since(Instant::now()))).await;
    Instant::now() < end
}

/// Mostly documents, with the sizes at which the layout changes.
pub(super) fn any_size(stage: &Stage) -> usize {
    let rng = &mut stage.cluster.world.rng();
    match rng.random_range(0..10) {
        0 => one_of(rng, &[0, 1, BLOCK_BYTES, STRIPE_DATA_BYTES]),
        1 => STRIPE_DATA_BYTES - rng.random_range(0..2000),
        2 | 3 => rng.random_range(SMALL_BYTES..3 * STRIPE_DATA_BYTES),
        _ => rng.random_range(1..SMALL_BYTES),
    }
}
