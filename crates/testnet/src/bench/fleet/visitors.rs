//! One process of visitors: new clients that start fast, ask for a file, and leave.

use std::{path::PathBuf, str::FromStr, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::index};
use serde::Serialize;
use shelf_client::{
    Client, Feeds,
    carrier::{self, FastRecord},
    feeds,
};
use shelf_format::feed::Address;
use shelf_net::{
    host::Host,
    lane::{CIRCUITS_PER_LINK, Lane},
    roster::{Directory, NetworkFile},
};
use shelf_runtime::{Machine, Reach, files};
use shelf_sdk::Entrance;
use tokio::{task::JoinSet, time::sleep};

use super::{
    catalog::Catalog,
    events::{Activity, gap, now, print, record, sleep_until},
    readers::weight,
};
use crate::bench::rush;

const LANE: Lane = Lane::Reader;
const FOLLOWS: usize = 10;
/// An ordinary visitor asks at a random moment up to this many seconds after its start.
const ASKS_WITHIN: f64 = 170.0;
/// These have a copy of the old network file to themselves, and must bring it up to date. The rest
/// share one roster, as the steady readers do.
const OLD_FILE_SHARE: f64 = 0.1;

/// The flags of `bench visitors`.
#[derive(clap::Args)]
pub struct Args {
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// An earlier copy of it, which a tenth of the visitors come with
    #[arg(long, value_name = "FILE")]
    old_network: Option<PathBuf>,
    /// From `bench catalog`
    #[arg(long, value_name = "FILE")]
    catalog: PathBuf,
    /// Unix times, arrivals a second, and seconds. With N, all ask at once for the catalog's Nth
    /// megabyte from the end, or with 0 for its headline. With `report` they read the summary and
    /// the headline, as in `--mode rush`. Otherwise each asks for any, at some time
    #[arg(long, required = true, value_name = "FROM,UNTIL,RATE,STAY[,N]")]
    wave: Vec<Wave>,
    /// All leave at this Unix time, unless they still wait for their file
    #[arg(long, value_name = "TIME")]
    end: f64,
}

#[derive(Clone, Copy)]
struct Wave {
    from: f64,
    until: f64,
    rate: f64,
    stay: f64,
    headline: Option<usize>,
    reads_report: bool,
}

/// What became of one who came for the report. Times are seconds.
#[derive(Serialize)]
struct Outcome {
    came: f64,
    pause: f64,
    is_refused: bool,
    /// For the summary and the report. `None` is a failure.
    waits: Vec<Option<f64>>,
    #[serde(flatten)]
    troubles: Troubles,
}

/// What held a visitor up, from its launch until it had the report.
#[derive(Default, Serialize)]
struct Troubles {
    without_visit: u32,
    lacking_tails: u32,
    guard_changes: u32,
    /// The longest that this process was late.
    lag: f64,
}

struct Town {
    host: Host,
    old_file: NetworkFile,
    directory: Directory,
    catalog: Catalog,
    addresses: Vec<Address>,
    end: f64,
}

/// Runs every wave, or until a visitor sees a wrong byte.
pub async fn run(machine: Machine, args: Args) -> Result<()> {
    let (file, catalog) = (files::read_network(&args.network)?, Catalog::read(&args.catalog)?);
    let town = Arc::new(Town {
        host: machine.client_host(Reach::direct(file.network.private)),
        directory: file.directory(),
        addresses: catalog.feeds()?.iter().map(|secret| secret.address()).collect(),
        end: args.end,
        old_file: files::read_network(args.old_network.as_ref().unwrap_or(&args.network))?,
        catalog,
    });
    let (mut visitors, mut rng) = (JoinSet::new(), StdRng::from_seed(shelf_runtime::random()));
    for wave in args.wave {
        let mut start = wave.from + gap(&mut rng, 1.0 / wave.rate);
        while start < wave.until {
            visitors.spawn(town.clone().visit(wave, start));
            start += gap(&mut rng, 1.0 / wave.rate);
        }
    }
    while let Some(ended) = visitors.join_next().await {
        ended??;
    }
    Ok(())
}

impl Town {
    async fn visit(self: Arc<Self>, wave: Wave, start: f64) -> Result<()> {
        sleep_until(start).await;
        let mut rng = StdRng::from_seed(shelf_runtime::random());
        let has_old_file = rng.random_bool(OLD_FILE_SHARE);
        let directory =
            if has_old_file { self.old_file.directory() } else { self.directory.clone() };
        let steady = carrier::Settings::new(LANE, directory, shelf_runtime::random());
        let settings = carrier::Settings { fast_record: Some(FastRecord::default()), ..steady };
        let client = Client::start(self.host.clone(), settings, None);
        let feeds = Feeds::start(&client, feeds::Settings::for_lane(LANE));
        let follows = index::sample_weighted(&mut rng, self.addresses.len(), weight, FOLLOWS)?;
        follows.iter().try_for_each(|rank| feeds.follow(&self.addresses[rank]))?;
        if wave.reads_report {
            print(&self.read_report(&client, start, rush::pause(&mut rng)).await?);
            sleep_until(self.end.min(start + wave.stay)).await;
            return Ok(());
        }
        let joined = Entrance::ready(&client).await;
        record(Activity::Arrival, LANE, 0, start, joined.err().map(|error| error.to_string()));

        let megabytes = &self.catalog.megabytes;
        let document = match wave.headline {
            Some(0) => &self.catalog.headline,
            Some(number) => {
                megabytes.iter().nth_back(number).context("the catalog is too short")?
            }
            None => {
                sleep_until(start + rng.random_range(0.0..ASKS_WITHIN)).await;
                &megabytes
                    [index::sample_weighted(&mut rng, megabytes.len() / 2, weight, 1)?.index(0)]
            }
        };
        let asked = now();
        let failure = document.fetch(&client).await?.err().map(|error| error.to_string());
        let note = |activity, from| record(activity, LANE, document.size(), from, failure.clone());
        if wave.headline.is_none() {
            note(Activity::Visit, asked);
        } else {
            note(Activity::Rush, asked);
            note(Activity::Whole, start);
            if has_old_file {
                note(Activity::OldRush, asked);
                note(Activity::OldWhole, start);
            }
        }
        sleep_until(self.end.min(start + wave.stay)).await;
        Ok(())
    }

    async fn read_report(&self, client: &Client, came: f64, pause: Duration) -> Result<Outcome> {
        let (mut waits, mut troubles) = (Vec::new(), Troubles::default());
        let read = async {
            sleep(pause).await;
            for document in [&self.catalog.summary, &self.catalog.headline] {
                let asked = now();
                let outcome = document.fetch(client).await?.inspect_err(|it| eprintln!("{it}"));
                waits.push(outcome.ok().map(|()| now() - asked));
            }
            anyhow::Ok(())
        };
        let (read, is_refused) = tokio::select! {
            biased;
            ended = async { tokio::join!(read, rush::is_refused(client)) } => ended,
            () = troubles.count(client) => unreachable!("it counts for ever"),
        };
        read.map(|()| Outcome { came, pause: pause.as_secs_f64(), is_refused, waits, troubles })
    }
}

impl Troubles {
    async fn count(&mut self, client: &Client) {
        let (carrier, mut last) = (client.carrier(), None);
        loop {
            let due = now() + 1.0;
            sleep_until(due).await;
            self.lag = self.lag.max(now() - due);
            match carrier.visit() {
                None => self.without_visit += 1,
                Some(_) => {
                    self.lacking_tails +=
                        u32::from(carrier.visit_circuits().len() < CIRCUITS_PER_LINK)
                }
            }
            if let Some([guard, ..]) = carrier.paths().first() {
                self.guard_changes +=
                    u32::from(last.replace(*guard).is_some_and(|it| it != *guard));
            }
        }
    }
}

impl FromStr for Wave {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (reads_report, text) = (text.ends_with(",report"), text.trim_end_matches(",report"));
        let numbers = text.split(',').map(str::parse).collect::<Result<Vec<f64>, _>>()?;
        let (&[from, until, rate, stay], rest) =
            numbers.split_first_chunk().context("too few numbers")?;
        anyhow::ensure!(rate > 0.0 && rest.len() <= 1, "write FROM,UNTIL,RATE,STAY[,N]");
        let headline = rest.first().map(|number| *number as usize);
        Ok(Self { from, until, rate, stay, headline, reads_report })
    }
}
