//! One process of readers. Each has its own guards, links, circuits and follows.
//!
//! They share one copy of the roster. Otherwise each would wait for all the others to check the
//! same signatures, which no real reader does. Guards still send every update to each of them.

use std::{collections::BTreeSet, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, distr::weighted::WeightedIndex, rngs::StdRng, seq::index};
use serde::Serialize;
use serde_json::json;
use shelf_client::{
    Client, Feeds,
    carrier::{self, State},
    feeds::{self, Story},
};
use shelf_format::feed::Address;
use shelf_net::{
    host::{Host, Pool},
    identity::ServerId,
    lane::Lane,
    roster::Directory,
};
use shelf_runtime::{Machine, Reach, files};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep},
};

use super::{
    catalog::Catalog,
    events::{self, Activity, gap, now, record, sleep_until},
};
use crate::bench::document::Document;

const CENSUS_INTERVAL: Duration = Duration::from_secs(2);
/// No ordinary fetch begins that would have less than this to spare at the end.
const END_MARGIN: Duration = Duration::from_secs(30);
/// A reader who has only just come online gets this long for the stories that it lists (R19).
const STORY_TIME: Duration = Duration::from_secs(60);
const LAG_PROBE: Duration = Duration::from_millis(50);
const UNFINISHED: &str = "unfinished at the end";

/// The flags of `bench readers`. Times are Unix times.
#[derive(clap::Args)]
pub struct Args {
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// From `bench catalog`
    #[arg(long, value_name = "FILE")]
    catalog: PathBuf,
    /// How many on each lane, such as pocket=900,reader=100
    #[arg(long, required = true, value_delimiter = ',', value_parser = parse_count)]
    clients: Vec<(Lane, usize)>,
    /// How many feeds each follows. The one of rank R is chosen in proportion to 1/R
    #[arg(long, default_value_t = 10, value_name = "N")]
    follows: usize,
    /// A reader's mean rest before each ordinary fetch, in seconds
    #[arg(long, default_value_t = 144_000.0, value_name = "S")]
    rest: f64,
    /// Each starts at a random moment between these Unix times
    #[arg(long, required = true, num_args = 2, value_name = "TIME")]
    join: Vec<f64>,
    /// Each asks for the headline at a random moment between these
    #[arg(long, num_args = 2, value_name = "TIME")]
    rush: Option<Vec<f64>>,
    /// Ordinary fetches begin between these
    #[arg(long, required = true, num_args = 2, value_name = "TIME")]
    fetch: Vec<f64>,
    /// All leave at this time, and whatever is unfinished counts as failed. One who has been online
    /// for under a minute gets the rest of it for the stories that it lists
    #[arg(long, value_name = "TIME")]
    end: f64,
}

struct Audience {
    args: Args,
    host: Host,
    directory: Directory,
    catalog: Catalog,
    addresses: Vec<Address>,
    popularity: WeightedIndex<f64>,
    /// Each started client, and the guard that it was last active on.
    started: Mutex<Vec<(Client, Option<ServerId>)>>,
}

/// How the process's clients are doing.
#[derive(Default, Serialize)]
struct Census {
    time: f64,
    online: usize,
    /// Turned away by servers that have no room.
    refused: usize,
    without_circuit: usize,
    /// Active on another guard than at the last census.
    moved: usize,
    /// The longest that a timer was late, on the links' thread and on the other. If these are
    /// large, the clients wait for each other and not for the network.
    lag: [f64; 2],
}

/// Runs the readers until `--end`, or until one sees a wrong byte.
pub async fn run(machine: Machine, args: Args) -> Result<()> {
    let (file, catalog) = (files::read_network(&args.network)?, Catalog::read(&args.catalog)?);
    let addresses: Vec<_> = catalog.feeds()?.iter().map(|secret| secret.address()).collect();
    ensure!(args.follows <= addresses.len(), "--follows is more than the catalog has feeds");
    let audience = Arc::new(Audience {
        host: machine.client_host(Reach::direct(file.network.private)),
        directory: file.directory(),
        popularity: WeightedIndex::new((0..catalog.files.len()).map(weight))?,
        started: Mutex::default(),
        args,
        catalog,
        addresses,
    });
    let _census = audience.host.spawn_owned(Pool::Work, audience.clone().keep_census());
    let mut readers = JoinSet::new();
    for (lane, count) in &audience.args.clients {
        (0..*count).for_each(|_| drop(readers.spawn(audience.clone().read(*lane))));
    }
    while let Some(ended) = readers.join_next().await {
        ended??;
    }
    Ok(())
}

impl Audience {
    /// One reader's whole run.
    async fn read(self: Arc<Self>, lane: Lane) -> Result<()> {
        let mut rng = StdRng::from_seed(shelf_runtime::random());
        let start = moment_in(&self.args.join, &mut rng);
        sleep_until(start).await;
        let (directory, secret) = (self.directory.clone(), shelf_runtime::random());
        let settings = carrier::Settings::new(lane, directory, secret);
        let client = Client::start(self.host.clone(), settings, None);
        self.started.lock().push((client.clone(), None));
        let feeds = Feeds::start(&client, feeds::Settings::for_lane(lane));
        let follows =
            index::sample_weighted(&mut rng, self.addresses.len(), weight, self.args.follows)?
                .into_vec();
        follows.iter().try_for_each(|rank| feeds.follow(&self.addresses[*rank]))?;
        // So that a story which a follower never hears of is missed in the totals.
        events::print(&json!({ "follows": follows }));
        let joined = self.before_end(client.carrier().ready()).await;
        record(Activity::Join, lane, 0, start, joined.err());
        tokio::try_join!(self.keep_fetching(&client, rng), self.open_stories(&client, &feeds))?;
        Ok(())
    }

    /// Fetches one file at a time, since two would share the lane and so each seem slow.
    async fn keep_fetching(&self, client: &Client, mut rng: StdRng) -> Result<()> {
        let Args { fetch, rush, rest, end, .. } = &self.args;
        let mut headline_at = rush.as_ref().map(|span| moment_in(span, &mut rng));
        let (mut next, rate) = (fetch[0], client.carrier().lane().down_rate() as f64);
        loop {
            next = next.max(now()) + gap(&mut rng, *rest);
            let file = &self.catalog.files[rng.sample(&self.popularity)];
            let done = next + file.size() as f64 / rate;
            let (at, activity, document) = match headline_at
                .take_if(|at| *at < done || next > fetch[1])
            {
                Some(at) => (at, Activity::Headline, &self.catalog.headline),
                None if next > fetch[1] || done + END_MARGIN.as_secs_f64() > *end => return Ok(()),
                None => (next, Activity::Fetch, file),
            };
            next = at;
            sleep_until(at).await;
            let start = now();
            let failure = self.fetch(client, document).await?;
            record(activity, client.carrier().lane(), document.size(), start, failure);
        }
    }

    /// Opens each story as it becomes ready. Those that are listed but not ready at the end fail.
    async fn open_stories(&self, client: &Client, feeds: &Feeds) -> Result<()> {
        let (mut changes, mut opened) = (feeds.changes(), BTreeSet::new());
        let deadline = self.args.end.max(now() + STORY_TIME.as_secs_f64());
        let mut open = async |story: Story| -> Result<()> {
            if opened.insert(story.title.clone()) {
                let document = Document::titled(&story.title, story.key, story.size)?;
                let failure = match story.ready {
                    true => document.fetch(client).await?.err().map(|it| it.to_string()),
                    false => Some(UNFINISHED.into()),
                };
                let lane = client.carrier().lane();
                record(Activity::Story, lane, story.size, story.edition as f64, failure);
            }
            Ok(())
        };
        while self.before_end(changes.changed()).await.is_ok() {
            for story in feeds.stories().into_iter().filter(|it| it.ready) {
                open(story).await?;
            }
        }
        for mut story in feeds.stories() {
            while !story.ready && before(deadline, changes.changed()).await.is_ok() {
                story.ready = feeds.stories_with(&story.key).iter().any(|it| it.ready);
            }
            open(story).await?;
        }
        Ok(())
    }

    /// The error is for wrong bytes, and the text for any other failure.
    async fn fetch(&self, client: &Client, document: &Document) -> Result<Option<String>> {
        Ok(match self.before_end(document.fetch(client)).await {
            Ok(checked) => checked?.err().map(|error| error.to_string()),
            Err(unfinished) => Some(unfinished),
        })
    }

    async fn before_end<T>(&self, work: impl Future<Output = T>) -> Result<T, String> {
        before(self.args.end, work).await
    }

    async fn keep_census(self: Arc<Self>) {
        let lags = [Pool::Paced, Pool::Work].map(|pool| {
            let lag = Arc::new(Mutex::new(0.0));
            (lag.clone(), self.host.spawn_owned(pool, watch_lag(lag)))
        });
        loop {
            sleep(CENSUS_INTERVAL).await;
            let lag = lags.each_ref().map(|(lag, _)| std::mem::take(&mut *lag.lock()));
            let mut census = Census { time: now(), lag, ..Census::default() };
            for (client, last) in self.started.lock().iter_mut() {
                match client.carrier().status().state {
                    State::Online => census.online += 1,
                    State::Busy => census.refused += 1,
                    State::Connecting | State::Offline => census.without_circuit += 1,
                }
                if let Some([guard, ..]) = client.carrier().paths().first() {
                    census.moved +=
                        usize::from(last.replace(*guard).is_some_and(|it| it != *guard));
                }
            }
            events::print(&census);
        }
    }
}

async fn before<T>(end: f64, work: impl Future<Output = T>) -> Result<T, String> {
    tokio::select! {
        biased;
        () = sleep_until(end) => Err(UNFINISHED.into()),
        outcome = work => Ok(outcome),
    }
}

async fn watch_lag(longest: Arc<Mutex<f64>>) {
    loop {
        let due = Instant::now() + LAG_PROBE;
        tokio::time::sleep_until(due).await;
        let mut longest = longest.lock();
        *longest = longest.max(due.elapsed().as_millis() as f64 / 1e3);
    }
}

/// The popularity of the file or feed at this index.
pub fn weight(index: usize) -> f64 {
    1.0 / (index + 1) as f64
}

fn moment_in(span: &[f64], rng: &mut impl Rng) -> f64 {
    span[0] + (span[1] - span[0]) * rng.random::<f64>()
}

fn parse_count(text: &str) -> Result<(Lane, usize)> {
    let (lane, count) = text.split_once('=').context("write LANE=COUNT, such as pocket=900")?;
    Ok((lane.parse()?, count.parse()?))
}
