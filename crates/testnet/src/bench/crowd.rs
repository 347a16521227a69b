//! The clients of a run, and the record of what they waited for.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use anyhow::Result;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, distr::weighted::WeightedIndex, rngs::StdRng};
use shelf_client::Client;
use tokio::{sync::watch, task::JoinSet, time::sleep};

use super::{document::Document, report::Sample};

/// Keeps a publisher that is refused at once from spinning.
const PUBLISH_REST: Duration = Duration::from_millis(500);

pub struct Crowd {
    pub record: Arc<Record>,
    tasks: JoinSet<Result<()>>,
    stop: watch::Sender<bool>,
}

pub struct Record {
    started: (Instant, Duration),
    pub fetches: Mutex<Vec<Sample>>,
    pub publishes: Mutex<Vec<Sample>>,
    /// When each client's unfinished fetch began.
    running: Mutex<BTreeMap<usize, f64>>,
}

impl Crowd {
    pub fn new() -> Self {
        let record = Arc::new(Record {
            started: (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()),
            fetches: Mutex::default(),
            publishes: Mutex::default(),
            running: Mutex::default(),
        });
        Self { record, tasks: JoinSet::new(), stop: watch::Sender::new(false) }
    }

    /// Has each client rest and fetch in turn. The document of rank R is chosen with weight 1/R.
    pub fn keep_fetching(
        &mut self,
        clients: &[Client],
        documents: &Arc<[Document]>,
        rest: Duration,
    ) -> Result<()> {
        let weights = (1..=documents.len()).map(|rank| 1.0 / rank as f64);
        let popularity = Arc::new(WeightedIndex::new(weights)?);
        for (reader, client) in clients.iter().cloned().enumerate() {
            let (record, mut stop) = (self.record.clone(), self.stop.subscribe());
            let (documents, popularity) = (documents.clone(), popularity.clone());
            self.tasks.spawn(async move {
                let mut rng = StdRng::from_seed(shelf_runtime::random());
                // Exponential rests keep the clients from falling into step with the ticks.
                while rested(rest.mul_f64(-(1.0 - rng.random::<f64>()).ln()), &mut stop).await {
                    record.fetch(reader, &client, &documents[rng.sample(&*popularity)]).await?;
                }
                Ok(())
            });
        }
        Ok(())
    }

    pub fn fetch_at_once(&mut self, clients: &[Client], documents: &Arc<[Document]>) {
        for (reader, client) in clients.iter().cloned().enumerate() {
            let (record, documents) = (self.record.clone(), documents.clone());
            self.tasks
                .spawn(async move { record.fetch(reader, &client, &documents[0]).await.map(drop) });
        }
    }

    pub fn keep_publishing(&mut self, clients: Vec<Client>, size: u64) {
        for client in clients {
            let (record, mut stop) = (self.record.clone(), self.stop.subscribe());
            self.tasks.spawn(async move {
                while rested(PUBLISH_REST, &mut stop).await {
                    let start = record.now();
                    let failure =
                        Document::publish(&client, size).await.err().map(|e| e.to_string());
                    record.publishes.lock().push(Sample {
                        size,
                        start,
                        end: record.now(),
                        failure,
                    });
                }
                Ok(())
            });
        }
    }

    /// Adds a task, which should end soon after [`Self::stop_signal`] turns true.
    pub fn spawn(&mut self, task: impl Future<Output = Result<()>> + Send + 'static) {
        self.tasks.spawn(task);
    }

    /// Turns true when the run ends.
    pub fn stop_signal(&self) -> watch::Receiver<bool> {
        self.stop.subscribe()
    }

    /// Starts nothing new, and waits for what is under way: a slow fetch must not go uncounted.
    pub async fn finish(&mut self) -> Result<Arc<Record>> {
        self.stop.send_replace(true);
        while let Some(ended) = self.tasks.join_next().await {
            ended??;
        }
        Ok(self.record.clone())
    }

    /// Fails as soon as a client has seen wrong bytes.
    pub fn check(&mut self) -> Result<()> {
        std::iter::from_fn(|| self.tasks.try_join_next()).try_for_each(|ended| ended?)
    }
}

/// Whether the run still goes on after a rest.
pub async fn rested(rest: Duration, stop: &mut watch::Receiver<bool>) -> bool {
    tokio::select! {
        biased;
        _ = stop.wait_for(|stop| *stop) => false,
        () = sleep(rest) => true,
    }
}

impl Record {
    /// Unix time that never jumps.
    pub fn now(&self) -> f64 {
        (self.started.1 + self.started.0.elapsed()).as_secs_f64()
    }

    pub fn is_fetching_since(&self, time: f64) -> bool {
        self.running.lock().values().any(|start| *start <= time)
    }

    /// The finished fetches that overlap the window of any of `raids`.
    pub fn near(&self, raids: &[f64]) -> Vec<Sample> {
        let near = |sample: &&Sample| raids.iter().any(|raid| sample.overlaps(*raid));
        self.fetches.lock().iter().filter(near).cloned().collect()
    }

    /// Times a fetch, and counts it among the run's.
    pub async fn fetch(
        &self,
        reader: usize,
        client: &Client,
        document: &Document,
    ) -> Result<Sample> {
        self.running.lock().insert(reader, self.now());
        let sample = self.time(client, document).await?;
        self.fetches.lock().push(sample.clone());
        self.running.lock().remove(&reader);
        Ok(sample)
    }

    /// Only times a fetch. The error is for wrong bytes.
    pub async fn time(&self, client: &Client, document: &Document) -> Result<Sample> {
        let start = self.now();
        let failure = document.fetch(client).await?.err().map(|error| error.to_string());
        Ok(Sample { size: document.size(), start, end: self.now(), failure })
    }
}
