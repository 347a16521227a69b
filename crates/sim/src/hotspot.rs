//! One randomizer inside very many files, all being read (S1).
//!
//! The stripes of 20,000 files would take 53 GB. So the shared stripe stays, and the files' own
//! stripes are put on the disks a batch at a time, read, and taken off again.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use shelf_format::{
    BlockAddress, COLUMNS, FileKey, Stack, Stripe, StripeName,
    layout::{Kind, Writer},
    xor_into,
};
use shelf_net::roster::House;
use tokio::time::Instant;

use crate::{
    Cluster, ClusterSpec, World,
    check::repaired,
    cluster::{SimClient, addresses},
};

const FILE_BYTES: std::ops::Range<usize> = 10_000..60_000;
const FILES_PER_READER: usize = 2;

pub struct Hotspot {
    pub files: usize,
    pub servers: usize,
    pub readers: usize,
}

#[derive(Debug, Default)]
pub struct Outcome {
    /// Each file is fetched twice: before the block is destroyed, and after.
    pub fetches: usize,
    pub wrong_or_failed: usize,
    pub slowest_fetch: Duration,
    /// Blocks that the busiest holder served in the first pass, over the mean of all servers.
    pub busiest_over_mean: f64,
    /// Of the destroyed block, once repair has ended.
    pub copies_back: usize,
    pub repair_took: Duration,
    pub blocks_written: f64,
}

struct File {
    key: FileKey,
    content: Bytes,
    own: StripeName,
}

struct Run {
    cluster: Cluster,
    readers: Vec<SimClient>,
    hot: Stripe,
    cold: Stripe,
    outcome: Outcome,
}

impl Outcome {
    pub fn is_harmless(&self) -> bool {
        self.wrong_or_failed == 0
            && self.busiest_over_mean < 3.0
            && self.copies_back == 3
            && self.blocks_written <= 3.3
    }
}

impl Hotspot {
    pub fn run(&self) -> Outcome {
        World::run(1, async |world| {
            let batch = FILES_PER_READER * self.readers;
            let slots = 2 * (batch + 2) * 3 * COLUMNS / self.servers;
            let plan = ClusterSpec {
                servers: self.servers,
                slots,
                seed_stripes: 0,
                ..ClusterSpec::default()
            };
            let mut run = Run::start(Cluster::start(&world, plan), self.readers).await;
            let starts = (0..self.files).step_by(batch);
            let batches = starts.map(|first| first..self.files.min(first + batch));
            for numbers in batches.clone() {
                run.read(numbers).await;
            }
            run.measure_load();
            let (destroyed, written) = (run.destroy_a_block(), run.blocks_written());
            let since = Instant::now();
            for (index, numbers) in batches.enumerate() {
                run.read(numbers).await;
                if index == 0 {
                    let _ = repaired::wait(
                        &run.cluster,
                        &Vec::from_iter(addresses(destroyed.stripe)),
                        since,
                        |_| true,
                    )
                    .await;
                    run.outcome.repair_took = since.elapsed();
                    run.outcome.copies_back = run.cluster.census().holders(&destroyed).count();
                    run.outcome.blocks_written = run.blocks_written() - written;
                }
            }
            run.outcome
        })
    }
}

impl Run {
    async fn start(cluster: Cluster, readers: usize) -> Self {
        let [hot, cold] = [1, 2].map(|byte| Stripe::padded(&[], &[byte; 32]));
        cluster.plant(&hot);
        cluster.plant(&cold);
        let readers: Vec<_> = (0..readers).map(|_| cluster.reader()).collect();
        join_all(readers.iter().map(|reader| reader.carrier().ready())).await;
        Self { cluster, readers, hot, cold, outcome: Outcome::default() }
    }

    async fn read(&mut self, numbers: std::ops::Range<usize>) {
        // Each file's second randomizer is the file before it, as honest publishers would choose.
        let mut last = None;
        let files: Vec<_> = numbers.map(|number| self.plant_file(number, &mut last)).collect();
        let fetch = async |(file, reader): (&File, &SimClient)| {
            let began = Instant::now();
            let fetched = reader.fetch_bytes(&file.key).await;
            (fetched.is_ok_and(|bytes| bytes == file.content), began.elapsed())
        };
        for (is_exact, took) in
            join_all(files.iter().zip(self.readers.iter().cycle()).map(fetch)).await
        {
            self.outcome.fetches += 1;
            self.outcome.wrong_or_failed += usize::from(!is_exact);
            self.outcome.slowest_fetch = took.max(self.outcome.slowest_fetch);
        }
        self.remove(files.iter().flat_map(|file| addresses(file.own)));
    }

    /// The same number gives the same file, stripe and key.
    fn plant_file(&self, number: usize, last: &mut Option<Stripe>) -> File {
        let seed = *blake3::hash(&number.to_le_bytes()).as_bytes();
        let mut content = vec![0; FILE_BYTES.start + number * 7919 % FILE_BYTES.len()];
        blake3::Hasher::new_keyed(&seed).finalize_xof().fill(&mut content);
        let mut writer = Writer::new(seed, "file".to_owned(), Kind::File);
        assert!(writer.push(&content).is_empty() && writer.end_level().is_empty());
        let root = writer.climb(&[]).expect("a small file lies in its root");

        let (mut used, other) = (root.load.to_vec(), last.as_ref().unwrap_or(&self.cold));
        for randomizer in [&self.hot, other] {
            xor_into(&mut used, &randomizer.data()[..root.load.len()]);
        }
        let own = Stripe::padded(&used, &seed);
        self.cluster.plant(&own);
        let stack = Stack::new([self.hot.name(), other.name(), own.name()]).expect("they differ");
        File { key: root.into_key(stack), content: content.into(), own: last.insert(own).name() }
    }

    fn measure_load(&mut self) {
        let servers = self.cluster.servers.iter();
        let busiest = servers.map(|it| it.metric("holder_served_blocks")).fold(0.0, f64::max);
        let mean = self.cluster.metric("holder_served_blocks") / self.cluster.servers.len() as f64;
        self.outcome.busiest_over_mean = busiest / mean;
    }

    /// Every file needs column 0. The couriers restart, so that none has it cached.
    fn destroy_a_block(&self) -> BlockAddress {
        let address = BlockAddress { stripe: self.hot.name(), column: 0 };
        self.remove([address].into_iter());
        self.cluster.house(House::Courier).for_each(|courier| courier.restart());
        address
    }

    fn blocks_written(&self) -> f64 {
        self.cluster.metric("holder_repaired_blocks")
    }

    fn remove(&self, blocks: impl Iterator<Item = BlockAddress>) {
        let stores: Vec<_> = self.cluster.servers.iter().map(|server| server.store()).collect();
        for address in blocks {
            let position = address.position();
            for store in stores.iter().filter(|store| store.contains_at(position)) {
                store.remove(&address).expect("the disk is sound");
            }
        }
    }
}
