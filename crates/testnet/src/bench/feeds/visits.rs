//! Readers who start the program, catch up on their feeds, paste keys and leave, during raids.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use parking_lot::Mutex;
use rand::{Rng, seq::index::sample_weighted};
use shelf_client::{Feeds, feeds::Snapshot};
use shelf_format::feed::FeedSecret;
use shelf_net::{broadcast::ROUND, lane::Lane};
use shelf_runtime::Machine;
use shelf_sdk::Entrance;
use tokio::{sync::watch, time::sleep};

use super::{
    Findings, Setup, User, failures, new_feed,
    others::{self, Others},
    pick, post_of, random_wait, rng, weight,
};
use crate::{
    Testnet,
    bench::{
        crowd::{Crowd, Record, rested},
        document::Document,
        meter::Meter,
        raid,
        report::{Class, Sample, VisitCost},
        run::log_sizes,
    },
};

pub const STORIES_PER_POST: usize = 2;
const STORY_BYTES: Range<u64> = 4_000..60_000;
/// The share of a returning reader's feeds that have news, in tenths.
const TENTHS_WITH_NEWS: usize = 3;
const RETURNING_SHARE: f64 = 0.25;
/// In seconds, unless `--stay` is given.
const STAY: Range<f64> = 20.0..170.0;
/// The first visitors arrive over this many seconds.
const ARRIVALS: f64 = 30.0;
/// Fetches in a visit's first so many seconds are also counted apart.
const EARLY: f64 = 120.0;
const REPORTERS: usize = 6;
const POSTS_AT_ONCE: usize = 100;
/// From a release time until every courier shows its notices.
const SPREAD_SECONDS: f64 = 5.0;
const MIB: u64 = 1 << 20;

/// What a sample timed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Start,
    NewTitles,
    NewStories,
    ReturningTitles,
    ReturningStories,
    RecentTitle,
    QuietTitle,
    OneMebibyte,
    EarlyMebibyte,
    MebibyteAtLaunch,
    OtherAtLaunch,
    FiveMebibytes,
    OtherFile,
}

/// A feed, and the stories of its latest post.
struct Feed {
    secret: FeedSecret,
    stories: Vec<Document>,
}

struct Run {
    machine: Machine,
    entrance: Entrance,
    lane: Lane,
    record: Arc<Record>,
    files: Arc<[Document]>,
    /// What new homes choose their follows from, the most popular first.
    feeds: Vec<Feed>,
    follows: usize,
    /// What a returning reader kept, and those of its feeds that have posted since.
    kept: (Snapshot, Vec<Feed>),
    others: Option<Others>,
    rest: Duration,
    stay: Option<Duration>,
    samples: Mutex<BTreeMap<Kind, Vec<Sample>>>,
}

/// The sizes of the files that visitors ask for by key. On `reader` one in eight is large.
pub fn file_sizes(args: &crate::bench::Args) -> Vec<u64> {
    match args.lane {
        Lane::Reader => {
            (1..=args.files).map(|rank| MIB * if rank % 8 == 0 { 5 } else { 1 }).collect()
        }
        _ => log_sizes(args.size_min, args.size_max, args.files),
    }
}

/// Keeps `--clients` visits going for `--duration`, or has each make one visit of `--stay`.
pub async fn visits(
    setup: &Setup<'_>,
    files: &Arc<[Document]>,
    net: &Testnet,
    crowd: &mut Crowd,
    meter: &mut Meter<'_>,
) -> Result<Findings> {
    let (args, traffic) = (setup.args, setup.machine.traffic());
    let mut run = Run::prepare(setup, files, crowd.record.clone()).await?;
    if args.feeds.other_feeds > 0 {
        eprintln!("adding {} feeds", args.feeds.other_feeds);
        let (story, now) = (&run.feeds[0].stories[0], run.record.now() as u64);
        run.others = Some(others::seed(setup, net, story, now).await?);
        sleep(2 * ROUND).await;
    }
    let run = Arc::new(run);
    eprintln!("visiting");
    let client_bytes = || traffic.sent.get() + traffic.received.get();
    let length = args.stay.map_or(args.duration.as_secs_f64(), |it| it.as_secs_f64() + ARRIVALS);
    let (usage, bytes, end) = (meter.read(), client_bytes(), run.record.now() + length);
    for index in 0..args.clients {
        crowd.spawn(run.clone().keep_visiting(index, crowd.stop_signal()));
    }
    let raids = raid::repeat(net, args.raid, crowd, meter, |_| run.record.now() >= end).await?;
    let count = run.samples.lock().get(&Kind::Start).map_or(1, Vec::len);
    let fast_cost = Some(VisitCost::of(meter.read().since(usage), client_bytes() - bytes, count));
    crowd.finish().await?;

    let samples = run.samples.lock();
    let class = |(kind, samples): (&Kind, &Vec<Sample>)| {
        let is_raided = |sample: &&Sample| raids.iter().any(|raid| sample.overlaps(*raid));
        let raided: Vec<_> = samples.iter().filter(is_raided).cloned().collect();
        let [all, in_raids] = kind.names();
        [Class::of(all, samples, f64::INFINITY), Class::of(in_raids, &raided, f64::INFINITY)]
    };
    let classes = samples.iter().flat_map(class).flatten().collect();
    // The record already counts the failures of files.
    let failures = failures(samples.range(..Kind::OneMebibyte).flat_map(|(_, samples)| samples));
    Ok(Findings { classes, failures, raids, fast_cost, busiest_holder: None })
}

impl Run {
    /// Posts to every feed. A reader then keeps half of them, and some of those post again.
    async fn prepare(
        setup: &Setup<'_>,
        files: &Arc<[Document]>,
        record: Arc<Record>,
    ) -> Result<Self> {
        let super::Args { feeds: count, follows, .. } = setup.args.feeds;
        ensure!(follows <= count / 2, "--feeds must be at least twice --follows");
        eprintln!("posting to {count} feeds");
        let reporters = try_join_all((0..REPORTERS).map(|_| setup.reporter())).await?;
        let entrance = setup.entrance.for_readers();
        let secrets = (0..count).map(|_| new_feed()).collect::<Result<_>>()?;
        let mut feeds = post_to_each(&reporters, &record, secrets).await?;
        let mut kept = feeds.split_off(count / 2);

        let regular = User::new(entrance.visit(setup.machine, Lane::Reader));
        regular.feeds.follow_all(&Vec::from_iter(kept.iter().map(|feed| feed.secret.address())))?;
        let has_titles = |feeds: &Feeds| feeds.stories().len() == STORIES_PER_POST * kept.len();
        let read = regular.wait(&record, 0, record.now(), has_titles).await;
        ensure!(read.failure.is_none(), "the feeds that were posted cannot be read");
        let snapshot = regular.feeds.snapshot();
        drop(regular);
        kept.truncate((kept.len() * TENTHS_WITH_NEWS).div_ceil(10));
        let news = kept.into_iter().map(|feed| feed.secret).collect();
        Ok(Self {
            kept: (snapshot, post_to_each(&reporters, &record, news).await?),
            machine: setup.machine.clone(),
            entrance,
            lane: setup.args.lane,
            record,
            files: files.clone(),
            feeds,
            follows,
            others: None,
            rest: setup.args.rest,
            stay: setup.args.stay,
            samples: Mutex::default(),
        })
    }

    fn note(&self, kind: Kind, sample: Sample) {
        self.samples.lock().entry(kind).or_default().push(sample);
    }

    async fn keep_visiting(
        self: Arc<Self>,
        index: usize,
        mut stop: watch::Receiver<bool>,
    ) -> Result<()> {
        let mut pause = random_wait(0.0..ARRIVALS);
        while rested(std::mem::take(&mut pause), &mut stop).await {
            let start = self.record.now();
            let user = User::new(self.entrance.visit(&self.machine, self.lane));
            let join = async {
                let failure = Entrance::ready(&user.client).await.err().map(|it| it.to_string());
                self.note(Kind::Start, Sample { size: 0, start, end: self.record.now(), failure });
                Ok(())
            };
            let stay = self.stay.map_or(rng().random_range(STAY), |it| it.as_secs_f64());
            tokio::try_join!(
                join,
                self.catch_up(&user, start),
                self.paste_keys(&user, index, start..start + stay, &mut stop)
            )?;
            if self.stay.is_some() {
                break;
            }
        }
        Ok(())
    }

    /// The waits count from the launch.
    async fn catch_up(&self, user: &User, start: f64) -> Result<()> {
        if let Some(Others { recent, quiet }) = self.others.as_ref().filter(|_| rng().random()) {
            let (kind, feed) = if rng().random() {
                (Kind::RecentTitle, recent)
            } else {
                (Kind::QuietTitle, quiet)
            };
            user.feeds.follow(feed)?;
            self.note(kind, user.wait(&self.record, 0, start, |it| !it.stories().is_empty()).await);
            return Ok(());
        }
        let (kinds, feeds) = if rng().random_bool(RETURNING_SHARE) {
            user.feeds.restore(self.kept.0.clone(), BTreeMap::new())?;
            let kinds = [Kind::ReturningTitles, Kind::ReturningStories];
            (kinds, Vec::from_iter(&self.kept.1))
        } else {
            let ranks = sample_weighted(&mut rng(), self.feeds.len(), weight, self.follows)?;
            let feeds = Vec::from_iter(ranks.into_iter().map(|rank| &self.feeds[rank]));
            user.feeds.follow_all(&Vec::from_iter(feeds.iter().map(|it| it.secret.address())))?;
            ([Kind::NewTitles, Kind::NewStories], feeds)
        };
        let stories = Vec::from_iter(feeds.iter().flat_map(|feed| &feed.stories));
        for (kind, must_be_ready) in kinds.into_iter().zip([false, true]) {
            let have_come = |feeds: &Feeds| {
                stories.iter().all(|story| {
                    let mut listed = feeds.stories_with(story.key()).into_iter();
                    listed.any(|it| it.title == story.title() && (it.ready || !must_be_ready))
                })
            };
            self.note(kind, user.wait(&self.record, 0, start, have_come).await);
        }
        for story in stories {
            let failure = self.record.time(&user.client, story).await?.failure;
            ensure!(failure.is_none(), "a story that was ready cannot be opened");
        }
        Ok(())
    }

    /// The first key is pasted at launch. The file of rank R is chosen with weight 1/R.
    async fn paste_keys(
        &self,
        user: &User,
        index: usize,
        visit: Range<f64>,
        stop: &mut watch::Receiver<bool>,
    ) -> Result<()> {
        let (mut rng, rest) = (rng(), self.rest.as_secs_f64());
        let until = |time: f64| Duration::from_secs_f64((time - self.record.now()).max(0.0));
        let (mut next, mut is_first) = (visit.start, true);
        while rested(until(next.min(visit.end)), stop).await
            && next.max(self.record.now()) < visit.end
        {
            let file = &self.files[pick(&mut rng, self.files.len())?];
            let sample = self.record.fetch(index, &user.client, file).await?;
            let kinds: &[_] = match file.size() {
                MIB if is_first => &[Kind::MebibyteAtLaunch],
                _ if is_first => &[Kind::OtherAtLaunch],
                MIB if next < visit.start + EARLY => &[Kind::OneMebibyte, Kind::EarlyMebibyte],
                MIB => &[Kind::OneMebibyte],
                size if size == 5 * MIB => &[Kind::FiveMebibytes],
                _ => &[Kind::OtherFile],
            };
            kinds.iter().for_each(|kind| self.note(*kind, sample.clone()));
            next = match self.stay {
                // At an even pace, or a visit's slow minutes would have fewer samples.
                Some(_) => next + rest * if is_first { rng.random() } else { 1.0 },
                None => sample.end - rest * (1.0 - rng.random::<f64>()).ln(),
            };
            is_first = false;
        }
        Ok(())
    }
}

/// Returns once the new entries have appeared.
async fn post_to_each(
    reporters: &[User],
    record: &Record,
    secrets: Vec<FeedSecret>,
) -> Result<Vec<Feed>> {
    let post = async |(secret, reporter): (FeedSecret, &User)| -> Result<_> {
        let mut stories = Vec::new();
        for _ in 0..STORIES_PER_POST {
            stories
                .push(Document::publish(&reporter.client, rng().random_range(STORY_BYTES)).await?);
        }
        let posted =
            reporter.feeds.post_all(&secret, stories.iter().map(post_of).collect()).await?;
        Ok((posted.edition, Feed { secret, stories }))
    };
    let posts = stream::iter(secrets.into_iter().zip(reporters.iter().cycle()))
        .map(post)
        .buffered(POSTS_AT_ONCE);
    let (release_times, feeds): (Vec<u64>, _) = posts.try_collect().await?;
    let last = release_times.into_iter().max().unwrap_or(0) as f64;
    sleep(Duration::from_secs_f64((last + SPREAD_SECONDS - record.now()).max(0.0))).await;
    Ok(feeds)
}

impl Kind {
    /// In the report: for all its samples, and for those that overlap a raid.
    fn names(self) -> [&'static str; 2] {
        match self {
            Self::Start => ["start to ready", "start to ready, raids"],
            Self::NewTitles => ["new home, titles", "new home, titles, raids"],
            Self::NewStories => ["new home, stories", "new home, stories, raids"],
            Self::ReturningTitles => ["returning, titles", "returning, titles, raids"],
            Self::ReturningStories => ["returning, stories", "returning, stories, raids"],
            Self::RecentTitle => ["12 hours' titles", "12 hours' titles, raids"],
            Self::QuietTitle => ["quiet feed's title", "quiet feed's title, raids"],
            Self::OneMebibyte => ["1 MiB by key", "1 MiB by key, raids"],
            Self::EarlyMebibyte => {
                ["1 MiB in the first 2 minutes", "1 MiB in the first 2 minutes, raids"]
            }
            Self::MebibyteAtLaunch => ["1 MiB from the launch", "1 MiB from the launch, raids"],
            Self::OtherAtLaunch => {
                ["other file from the launch", "other file from the launch, raids"]
            }
            Self::FiveMebibytes => ["5 MiB by key", "5 MiB by key, raids"],
            Self::OtherFile => ["other file by key", "other file by key, raids"],
        }
    }
}
