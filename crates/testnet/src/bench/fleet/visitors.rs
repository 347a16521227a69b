//! One process of visitors: new clients that start fast, ask for a megabyte, and leave.

use std::{path::PathBuf, str::FromStr, sync::Arc};

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::index};
use shelf_client::{
    Client, Feeds,
    carrier::{self, FastRecord},
    feeds,
};
use shelf_format::feed::Address;
use shelf_net::{
    host::Host,
    lane::Lane,
    roster::{Directory, NetworkFile},
};
use shelf_runtime::{Machine, Reach, files};
use shelf_sdk::Entrance;
use tokio::task::JoinSet;

use super::{
    catalog::Catalog,
    events::{Activity, gap, now, record, sleep_until},
    readers::weight,
};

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
    /// megabyte from the end, or with 0 for its headline. Otherwise each asks for any, at some time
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
}

impl FromStr for Wave {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let numbers = text.split(',').map(str::parse).collect::<Result<Vec<f64>, _>>()?;
        let (&[from, until, rate, stay], rest) =
            numbers.split_first_chunk().context("too few numbers")?;
        anyhow::ensure!(rate > 0.0 && rest.len() <= 1, "write FROM,UNTIL,RATE,STAY[,N]");
        Ok(Self { from, until, rate, stay, headline: rest.first().map(|number| *number as usize) })
    }
}
