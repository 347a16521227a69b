//! The modes in which readers follow feeds.

mod headline;
mod newcomer;
mod news;
mod others;
mod visits;

use std::{ops::Range, time::Duration};

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::index::sample_weighted};
use shelf_client::{
    Client, Feeds,
    feeds::{Post, Settings},
};
use shelf_format::feed::{FeedSecret, PAGE_ENTRIES_MAX};
use shelf_net::lane::Lane;
use shelf_runtime::Machine;
use shelf_sdk::Entrance;
use tokio::time::timeout;

pub use self::{
    headline::headline,
    newcomer::newcomer,
    news::news,
    visits::{file_sizes, visits},
};
use super::{
    Mode,
    crowd::Record,
    document::Document,
    report::{Calls, Class, Sample, VisitCost},
};

/// It sets the time between release times, and still outlasts most raids.
pub const GRACE_USUAL: Duration = Duration::from_secs(60);
/// A story or a listing that takes longer than this has failed.
const PATIENCE: Duration = Duration::from_secs(600);
const NEVER_CAME: &str = "it never came";

/// The flags of these modes.
#[derive(clap::Args)]
#[group(id = "feed flags")]
pub struct Args {
    /// How many feeds the news and visits modes have. The one of rank R is followed in proportion to 1/R
    #[arg(long, default_value_t = 200, value_name = "N")]
    feeds: usize,
    /// How many of them a reader follows
    #[arg(long, default_value_t = 10, value_name = "N")]
    follows: usize,
    /// Further feeds for the visits mode, with two posts a day for every five. Half of the visitors follow one
    #[arg(long, default_value_t = 0, value_name = "N")]
    other_feeds: usize,
    /// The one of those with rank R posts in proportion to 1/R to this power
    #[arg(long, default_value_t = 1.0, value_name = "POWER")]
    post_skew: f64,
    /// The mean time between the new stories that one reader gets
    #[arg(long, default_value = "5m", value_name = "TIME", value_parser = humantime::parse_duration)]
    story_every: Duration,
    /// How many entries the newcomer mode's feed has
    #[arg(long, default_value_t = 10_000, value_name = "N")]
    entries: usize,
}

/// What every mode starts from.
pub struct Setup<'a> {
    pub machine: &'a Machine,
    pub args: &'a super::Args,
    pub entrance: &'a Entrance,
    pub readers: &'a [User],
}

/// What a mode adds to the report.
#[derive(Default)]
pub struct Findings {
    pub raids: Vec<f64>,
    pub classes: Vec<Class>,
    /// Among all its samples, whether a class counts them or not.
    pub failures: usize,
    pub busiest_holder: Option<Calls>,
    pub fast_cost: Option<VisitCost>,
}

/// A client that listens for notices, as every real one does.
#[derive(Clone)]
pub struct User {
    pub client: Client,
    feeds: Feeds,
}

impl Args {
    /// Refuses counts that leave nothing to measure.
    pub fn check(&self) -> Result<()> {
        ensure!((1..=self.feeds).contains(&self.follows), "--follows must be from 1 to --feeds");
        ensure!(self.entries > 0, "--entries must be at least 1");
        ensure!(!self.story_every.is_zero(), "--story-every must be more than 0");
        Ok(())
    }

    /// How many stories the news mode posts in `duration`.
    fn stories_in(&self, duration: Duration) -> usize {
        let each = duration.div_duration_f64(self.story_every);
        (each * self.feeds as f64 / self.follows as f64).ceil() as usize
    }
}

/// The sizes of the stories and pages that a run will publish, so that its network has room.
pub fn sizes(args: &super::Args) -> Vec<u64> {
    let (stories, pages) = match args.mode {
        Mode::News => (args.feeds.stories_in(args.duration), args.feeds.stories_in(args.duration)),
        Mode::Visits => (0, args.feeds.feeds * (1 + visits::STORIES_PER_POST) * 5 / 4),
        Mode::Headline => (1, 1),
        Mode::Newcomer => (1, args.feeds.entries / PAGE_ENTRIES_MAX + 2),
        Mode::Raids | Mode::Steady | Mode::Flash | Mode::Idle | Mode::Cover | Mode::Rush => (0, 0),
    };
    [vec![args.size_max.0; stories], vec![0; pages]].concat()
}

impl Setup<'_> {
    async fn reporter(&self) -> Result<User> {
        Ok(User::new(self.entrance.join(self.machine, Lane::Newsroom).await?))
    }

    /// What a short-lived circuit brings each second.
    fn half_rate(&self) -> f64 {
        self.args.lane.down_rate() as f64 / 2.0
    }
}

impl User {
    /// Starts to listen.
    pub fn new(client: Client) -> Self {
        Self { feeds: Feeds::start(&client, Settings::for_lane(client.carrier().lane())), client }
    }

    /// Times the wait from `start` until the client's feeds are as `wanted`.
    async fn wait(
        &self,
        record: &Record,
        size: u64,
        start: f64,
        wanted: impl Fn(&Feeds) -> bool,
    ) -> Sample {
        let mut changes = self.feeds.changes();
        let came = async { while !wanted(&self.feeds) && changes.changed().await.is_ok() {} };
        let patience = PATIENCE + Duration::from_secs_f64((start - record.now()).max(0.0));
        let failure = timeout(patience, came).await.err().map(|_| NEVER_CAME.into());
        Sample { size, start, end: record.now(), failure }
    }

    /// Times the wait from a release time until its story is ready, and then checks every byte.
    async fn receive(
        &self,
        record: &Record,
        story: &Document,
        release_time: u64,
    ) -> Result<Sample> {
        let is_ready = |feeds: &Feeds| feeds.stories_with(story.key()).iter().any(|it| it.ready);
        let mut sample = self.wait(record, story.size(), release_time as f64, is_ready).await;
        if sample.failure.is_none() {
            sample.failure = record.time(&self.client, story).await?.failure;
        }
        Ok(sample)
    }
}

fn new_feed() -> Result<FeedSecret> {
    Ok(FeedSecret::new(shelf_runtime::random(), "Feed")?)
}

fn post_of(story: &Document) -> Post {
    Post { title: story.title(), key: story.key().clone(), replaces: None, copies: 1 }
}

fn rng() -> StdRng {
    StdRng::from_seed(shelf_runtime::random())
}

fn random_wait(seconds: Range<f64>) -> Duration {
    Duration::from_secs_f64(rng().random_range(seconds))
}

fn failures<'a>(samples: impl IntoIterator<Item = &'a Sample>) -> usize {
    samples.into_iter().filter(|sample| sample.failure.is_some()).count()
}

fn weight(rank: usize) -> f64 {
    1.0 / (rank + 1) as f64
}

fn pick(rng: &mut impl Rng, count: usize) -> Result<usize> {
    Ok(sample_weighted(rng, count, weight, 1)?.index(0))
}
