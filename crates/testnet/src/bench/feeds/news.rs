//! Many feeds, steady posting and raids, with readers who open stories and fetch other files.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::{Rng, seq::index::sample_weighted};
use shelf_client::Feeds;
use shelf_format::feed::FeedSecret;
use tokio::{sync::watch, time::sleep};

use super::{Findings, Setup, User, failures, new_feed, pick, post_of, random_wait, rng, weight};
use crate::{
    Testnet,
    bench::{
        crowd::{Crowd, Record, rested},
        document::Document,
        meter::Meter,
        raid,
        report::{Class, Sample},
        run::log_sizes,
    },
};

/// The share of a reader's reads that are for keys in no feed.
const UNFOLLOWED_SHARE: f64 = 0.2;

/// Readers take these in turn.
#[derive(Clone, Copy, PartialEq)]
enum Habit {
    Reading,
    /// It follows feeds, and leaves its lane to them.
    Away,
    /// The control: it follows nothing, and fetches as often as one who reads.
    NoFollows,
}

/// What a sample timed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    Post,
    CatchUp,
    ReadyWhileAway,
    ReadyWhileReading,
    ReadyWhileCatchingUp,
    OpenArrived,
    OpenOffline,
    OpenEarly,
    OtherWhileAhead,
    OtherWhileIdle,
    OtherByControl,
}

struct Run {
    record: Arc<Record>,
    /// The most popular first, like `files`.
    feeds: Vec<FeedSecret>,
    files: Arc<[Document]>,
    readers: Vec<Reader>,
    samples: Mutex<BTreeMap<Kind, Vec<Sample>>>,
}

struct Reader {
    user: User,
    habit: Habit,
    follows: Vec<usize>,
    /// When it had first checked all its feeds.
    caught_up_at: OnceLock<f64>,
}

/// Raids until every story has reached every follower, and then takes every server down.
pub async fn news(
    setup: &Setup<'_>,
    files: &Arc<[Document]>,
    net: &Testnet,
    crowd: &mut Crowd,
    meter: &mut Meter<'_>,
) -> Result<Findings> {
    let (args, reporter) = (setup.args, setup.reporter().await?);
    let run = Arc::new(Run::new(setup, files, crowd.record.clone())?);
    for index in (0..run.readers.len()).filter(|it| run.readers[*it].habit != Habit::Away) {
        crowd.spawn(run.clone().keep_reading(index, args.rest, crowd.stop_signal()));
    }
    let mut sizes = log_sizes(args.size_min, args.size_max, args.feeds.stories_in(args.duration));
    sizes.pop();
    let stories =
        tokio::spawn(run.clone().post_all(reporter, sizes, args.size_max.0, args.duration));
    let raids = raid::repeat(net, args.raid, crowd, meter, |_| stories.is_finished()).await?;
    let lead = stories.await??;
    crowd.finish().await?;

    meter.read();
    let servers: Vec<_> = net.plan.server_nodes().collect();
    net.kill(&servers)?;
    let opened = run.open_offline(lead).await;
    net.restart(&servers)?;
    opened?;

    let samples = run.samples.lock();
    let class = |(kind, samples): (&Kind, &Vec<Sample>)| {
        let (name, rate) = kind.name_and_rate(args.lane.down_rate() as f64);
        let counts = |sample: &&Sample| {
            *kind == Kind::OpenOffline || raids.iter().any(|raid| sample.overlaps(*raid))
        };
        Class::of(name, &samples.iter().filter(counts).cloned().collect::<Vec<_>>(), rate)
    };
    // The record already counts the failures of other files.
    let own = samples.range(..Kind::OtherWhileAhead).flat_map(|(_, samples)| samples);
    let (classes, failures) = (samples.iter().filter_map(class).collect(), failures(own));
    Ok(Findings { classes, failures, raids, ..Findings::default() })
}

impl Run {
    fn new(setup: &Setup<'_>, files: &Arc<[Document]>, record: Arc<Record>) -> Result<Self> {
        let super::Args { feeds: count, follows, .. } = setup.args.feeds;
        let feeds: Vec<_> = (0..count).map(|_| new_feed()).collect::<Result<_>>()?;
        let reader = |(user, habit): (&User, Habit)| {
            let wanted = if habit == Habit::NoFollows { 0 } else { follows };
            let follows = sample_weighted(&mut rng(), count, weight, wanted)?.into_vec();
            follows.iter().try_for_each(|rank| user.feeds.follow(&feeds[*rank].address()))?;
            Ok(Reader { user: user.clone(), habit, follows, caught_up_at: OnceLock::new() })
        };
        let habits = [Habit::Reading, Habit::Away, Habit::NoFollows].into_iter().cycle();
        let readers = setup.readers.iter().zip(habits).map(reader).collect::<Result<_>>()?;
        Ok(Self { record, feeds, files: files.clone(), readers, samples: Mutex::default() })
    }

    fn note(&self, kind: Kind, sample: Sample) {
        self.samples.lock().entry(kind).or_default().push(sample);
    }

    /// Posts a lead story to the most popular feed, and the others to random feeds at random
    /// moments. Returns the lead once all have arrived.
    async fn post_all(
        self: Arc<Self>,
        reporter: User,
        sizes: Vec<u64>,
        lead_size: u64,
        duration: Duration,
    ) -> Result<Option<Document>> {
        let post_later = async |size: u64| {
            sleep(random_wait(0.0..duration.as_secs_f64())).await;
            let feed = rng().random_range(0..self.feeds.len());
            self.post(&reporter, feed, size).await
        };
        let followers = self.readers.iter().filter(|reader| !reader.follows.is_empty());
        let (lead, ..) = tokio::try_join!(
            self.post(&reporter, 0, lead_size),
            try_join_all(sizes.into_iter().map(post_later)),
            try_join_all(followers.map(|reader| self.catch_up(reader))),
        )?;
        Ok(lead)
    }

    async fn catch_up(&self, reader: &Reader) -> Result<()> {
        let is_done = |feeds: &Feeds| feeds.feeds().iter().all(|feed| !feed.checking);
        let sample = reader.user.wait(&self.record, 0, self.record.now(), is_done).await;
        reader.caught_up_at.get_or_init(|| sample.end);
        self.note(Kind::CatchUp, sample);
        Ok(())
    }

    /// Publishes and posts one story, and waits until each of the feed's followers has it.
    async fn post(&self, reporter: &User, feed: usize, size: u64) -> Result<Option<Document>> {
        let start = self.record.now();
        let posted: Result<_> = async {
            let story = Document::publish(&reporter.client, size).await?;
            Ok((reporter.feeds.post(&self.feeds[feed], post_of(&story)).await?.edition, story))
        }
        .await;
        let failure = posted.as_ref().err().map(ToString::to_string);
        self.note(Kind::Post, Sample { size, start, end: self.record.now(), failure });
        let Ok((release_time, story)) = posted else { return Ok(None) };

        let receive = async |reader: &Reader| -> Result<()> {
            let sample = reader.user.receive(&self.record, &story, release_time).await?;
            let was_caught_up = reader.caught_up_at.get().is_some_and(|at| *at <= sample.start);
            let kind = match reader.habit {
                _ if !was_caught_up => Kind::ReadyWhileCatchingUp,
                Habit::Away => Kind::ReadyWhileAway,
                _ => Kind::ReadyWhileReading,
            };
            self.note(kind, sample);
            Ok(())
        };
        try_join_all(self.followers(feed).map(receive)).await?;
        Ok(Some(story))
    }

    fn followers(&self, feed: usize) -> impl Iterator<Item = &Reader> {
        self.readers.iter().filter(move |reader| reader.follows.contains(&feed))
    }

    /// Rests and reads in turn. The story or file of rank R is chosen with weight 1/R.
    async fn keep_reading(
        self: Arc<Self>,
        index: usize,
        rest: Duration,
        mut stop: watch::Receiver<bool>,
    ) -> Result<()> {
        let (Reader { user, follows, .. }, mut rng) = (&self.readers[index], rng());
        // Nobody downloads a story again that they have just saved.
        let mut downloaded = BTreeSet::new();
        while rested(rest.mul_f64(-(1.0 - rng.random::<f64>()).ln()), &mut stop).await {
            let stories = user.feeds.stories();
            if rng.random_bool(UNFOLLOWED_SHARE) {
                let kind = match stories.iter().all(|story| story.ready) {
                    _ if follows.is_empty() => Kind::OtherByControl,
                    true => Kind::OtherWhileIdle,
                    false => Kind::OtherWhileAhead,
                };
                let file = &self.files[pick(&mut rng, self.files.len())?];
                self.note(kind, self.record.fetch(index, &user.client, file).await?);
            } else if !stories.is_empty() {
                let story = &stories[pick(&mut rng, stories.len())?];
                let is_followed = |rank: &usize| self.feeds[*rank].address() == story.address;
                ensure!(follows.iter().any(is_followed), "a story came from a feed not followed");
                if !story.ready && !downloaded.insert(story.title.clone()) {
                    continue;
                }
                let document = Document::titled(&story.title, story.key.clone(), story.size)?;
                let kind = if story.ready { Kind::OpenArrived } else { Kind::OpenEarly };
                self.note(kind, self.record.time(&user.client, &document).await?);
            }
        }
        Ok(())
    }

    /// One reader at a time, since they share the benchmark's threads.
    async fn open_offline(&self, lead: Option<Document>) -> Result<()> {
        let Some(lead) = lead else { return Ok(()) };
        for Reader { user, .. } in self.followers(0) {
            if user.feeds.stories_with(lead.key()).iter().any(|story| story.ready) {
                self.note(Kind::OpenOffline, self.record.time(&user.client, &lead).await?);
            }
        }
        Ok(())
    }
}

impl Kind {
    /// Its name in the report, and the rate that its added wait allows for.
    fn name_and_rate(self, lane: f64) -> (&'static str, f64) {
        match self {
            Self::Post => ("publish and post", f64::INFINITY),
            Self::CatchUp => ("check all follows after a start", f64::INFINITY),
            Self::ReadyWhileAway => ("edition to ready, reader away", lane / 2.0),
            Self::ReadyWhileReading => ("edition to ready, reader reading", lane / 2.0),
            Self::ReadyWhileCatchingUp => ("edition to ready, during that check", lane / 2.0),
            Self::OpenArrived => ("open a story that has arrived", f64::INFINITY),
            Self::OpenOffline => ("open the largest, every server down", f64::INFINITY),
            Self::OpenEarly => ("open a story on its way", lane),
            Self::OtherWhileAhead => ("other file, while fetching ahead", lane),
            Self::OtherWhileIdle => ("other file, all stories ready", lane),
            Self::OtherByControl => ("other file, following nothing", lane),
        }
    }
}
