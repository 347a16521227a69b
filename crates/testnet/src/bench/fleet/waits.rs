//! One process of visitors whose waits are taken apart. `scripts/waits.py` adds up what it prints.

use std::{collections::BTreeSet, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde::Serialize;
use shelf_client::{
    Client, Feeds,
    carrier::{FastRecord, Setbacks, Settings},
    feeds,
};
use shelf_net::{host::Host, identity::ServerId, lane::Lane, roster::Directory};
use shelf_runtime::{Machine, Reach, files};
use tokio::{task::JoinSet, time::sleep};

use super::{
    catalog::Catalog,
    events::{now, print, sleep_until},
    readers::weight,
};
use crate::bench::document::Document;

/// How often a fetch's circuits are looked at.
const LOOK: Duration = Duration::from_millis(20);
/// A fetch that takes longer has failed.
const PATIENCE: Duration = Duration::from_secs(120);

/// The flags of `bench waits`.
#[derive(clap::Args)]
pub struct Args {
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// From `bench catalog`
    #[arg(long, value_name = "FILE")]
    catalog: PathBuf,
    #[arg(long, default_value = "reader")]
    lane: Lane,
    /// How many visitors come
    #[arg(long, value_name = "N")]
    visitors: usize,
    /// Each comes at a random moment between these Unix times
    #[arg(long, required = true, num_args = 2, value_name = "TIME")]
    arrive: Vec<f64>,
    /// Each asks for a file of this size as it starts
    #[arg(long, value_name = "BYTES")]
    at_launch: Option<u64>,
    /// Its other files each have one of these sizes
    #[arg(long, required = true, value_delimiter = ',', value_name = "BYTES")]
    sizes: Vec<u64>,
    /// It asks for those between these seconds of its visit, and then leaves
    #[arg(long, required = true, num_args = 2, value_name = "S")]
    ask: Vec<f64>,
    /// The seconds from one to the next. The pace is even, or slow minutes would have fewer samples
    #[arg(long, value_name = "S")]
    every: f64,
}

struct Town {
    args: Args,
    host: Host,
    /// All share one roster, or each would wait while the others check the same signatures.
    directory: Directory,
    files: Vec<Document>,
}

/// One fetch. Its steps are in seconds since it was asked for.
#[derive(Default, Serialize)]
struct Fetch {
    /// The visitor's process, which names its lines in a trace.
    process: u32,
    /// The Unix time of the asking.
    asked: f64,
    /// The seconds from the visitor's launch until then.
    age: f64,
    size: u64,
    /// When the client first had a circuit.
    circuit: f64,
    /// When the file's head had been checked.
    head: Option<f64>,
    /// When its last byte had been. `None` is a failure.
    done: Option<f64>,
    /// How long the visit had no circuit meanwhile.
    without_visit: f64,
    /// The most file bytes a second that the client could get meanwhile.
    rate: u64,
    /// What had befallen the visit by the fetch's end.
    #[serde(flatten)]
    setbacks: Setbacks,
    /// The address of each guard, middle and courier that it may have used.
    hops: [BTreeSet<String>; 3],
    /// The longest that this process was late. If that is large, the wait is not the network's.
    lag: f64,
}

/// Runs every visit, or until a visitor sees a wrong byte.
pub async fn run(machine: Machine, args: Args) -> Result<()> {
    let file = files::read_network(&args.network)?;
    let town = Arc::new(Town {
        host: machine.client_host(Reach::direct(file.network.private)),
        directory: file.directory(),
        files: Catalog::read(&args.catalog)?.files,
        args,
    });
    let mut visitors = JoinSet::new();
    for _ in 0..town.args.visitors {
        visitors.spawn(town.clone().visit());
    }
    while let Some(ended) = visitors.join_next().await {
        ended??;
    }
    Ok(())
}

impl Town {
    async fn visit(self: Arc<Self>) -> Result<()> {
        let Args { lane, arrive, at_launch, sizes, ask, every, .. } = &self.args;
        let mut rng = StdRng::from_seed(shelf_runtime::random());
        sleep_until(rng.random_range(arrive[0]..=arrive[1])).await;

        let launch = now();
        let steady = Settings::new(*lane, self.directory.clone(), shelf_runtime::random());
        let settings = Settings { fast_record: Some(FastRecord::default()), ..steady };
        let client = Client::start(self.host.clone(), settings, None);
        let _listening = Feeds::start(&client, feeds::Settings::for_lane(*lane));

        let mut unread = Vec::from_iter(self.files.iter());
        if let Some(size) = at_launch {
            self.fetch(&client, take(&mut unread, *size, &mut rng)?, launch).await?;
        }
        let mut age = ask[0] + every * rng.random::<f64>();
        while age < ask[1] {
            sleep_until(launch + age).await;
            let size = sizes.choose(&mut rng).context("--sizes is empty")?;
            self.fetch(&client, take(&mut unread, *size, &mut rng)?, launch).await?;
            age += every;
        }
        Ok(())
    }

    async fn fetch(&self, client: &Client, document: &Document, launch: f64) -> Result<()> {
        let asked = now();
        let (process, size) = (std::process::id(), document.size());
        let mut fetch = Fetch { process, asked, age: asked - launch, size, ..Fetch::default() };
        let outcome = tokio::select! {
            biased;
            outcome = document.fetch_with_head_time(client) => outcome?.ok(),
            () = sleep(PATIENCE) => None,
            () = self.watch(client, &mut fetch) => unreachable!("it watches for ever"),
        };
        fetch.head = outcome.map(|it| it.as_secs_f64());
        fetch.done = outcome.map(|_| now() - asked);
        fetch.setbacks = client.carrier().setbacks();
        print(&fetch);
        Ok(())
    }

    /// Notes in `fetch` what carries it, and when nothing does.
    async fn watch(&self, client: &Client, fetch: &mut Fetch) {
        let carrier = client.carrier();
        let mut has_had_circuit = false;
        loop {
            let mut paths = Vec::from_iter(carrier.visit_circuits().iter().map(|it| it.path()));
            let has_visit = !paths.is_empty();
            if !has_visit {
                paths = carrier.paths();
            }
            has_had_circuit |= !paths.is_empty();
            for path in paths {
                for (seen, server) in fetch.hops.iter_mut().zip(path) {
                    seen.extend(self.address_of(&server));
                }
            }
            fetch.rate = fetch.rate.max(carrier.down_rate());

            let looked = now();
            sleep(LOOK).await;
            let passed = now() - looked;
            fetch.lag = fetch.lag.max(passed - LOOK.as_secs_f64());
            if !has_had_circuit {
                fetch.circuit += passed;
            }
            if !has_visit {
                fetch.without_visit += passed;
            }
        }
    }

    fn address_of(&self, server: &ServerId) -> Option<String> {
        Some(self.directory.current().admitted(server)?.contact.address.to_string())
    }
}

/// Takes a file of this size. The one of rank R is chosen in proportion to 1/R. No visitor reads a
/// file twice, so nothing that a client keeps can flatter a wait.
fn take<'a>(unread: &mut Vec<&'a Document>, size: u64, rng: &mut StdRng) -> Result<&'a Document> {
    let places = (0..unread.len()).filter(|place| unread[*place].size() == size);
    let ranked = Vec::from_iter(places.enumerate());
    let chosen = ranked.choose_weighted(rng, |(rank, _)| weight(*rank));
    let (_, place) = chosen.with_context(|| format!("too few files of {size} bytes"))?;
    Ok(unread.remove(*place))
}
