//! What every machine of a run must know: its files, and its feeds.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use shelf_format::feed::FeedSecret;
use shelf_runtime::{Machine, files};
use shelf_sdk::Entrance;

use crate::bench::{
    document::Document,
    run::{log_sizes, publish as publish_all},
    rush::SUMMARY_BYTES,
};

const MEGABYTES: usize = 12;

/// The flags of `bench catalog`.
#[derive(clap::Args)]
pub struct Args {
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    #[arg(long, value_name = "FILE")]
    pass: PathBuf,
    /// How many files of 10 KB to 1 MB
    #[arg(long, default_value_t = 100, value_name = "N")]
    files: usize,
    /// The sizes of the files, in place of those
    #[arg(long, value_delimiter = ',', value_name = "BYTES", conflicts_with = "files")]
    sizes: Vec<u64>,
    /// The size of the new file that everyone asks for
    #[arg(long, default_value = "1MB", value_name = "SIZE")]
    headline_size: ByteSize,
    /// How many feeds
    #[arg(long, default_value_t = 200, value_name = "N")]
    feeds: usize,
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

/// Files and feeds are listed from the most popular down.
#[derive(Serialize, Deserialize)]
pub struct Catalog {
    pub files: Vec<Document>,
    /// Nobody reads it before the rush.
    pub headline: Document,
    pub summary: Document,
    /// For visitors. Only a rush asks for one of the second half.
    pub megabytes: Vec<Document>,
    feed_seeds: Vec<[u8; 32]>,
}

impl Catalog {
    /// Reads what [`publish`] wrote.
    pub fn read(path: &Path) -> Result<Self> {
        let parsed = serde_json::from_str(&files::read_text(path)?);
        parsed.with_context(|| format!("{} is not from `bench catalog`", path.display()))
    }

    /// The secret of each feed.
    pub fn feeds(&self) -> Result<Vec<FeedSecret>> {
        let secret = |(rank, seed)| Ok(FeedSecret::new(seed, &format!("Feed {rank}"))?);
        self.feed_seeds.iter().copied().enumerate().map(secret).collect()
    }
}

/// Publishes the files, and writes their catalog.
pub async fn publish(machine: Machine, args: Args) -> Result<()> {
    let entrance = Entrance::read(&args.network, &args.pass)?;
    let mut sizes = args.sizes;
    if sizes.is_empty() {
        sizes = log_sizes(ByteSize::kb(10), ByteSize::mb(1), args.files);
    }
    let count = sizes.len();
    sizes.extend([ByteSize::mb(1).0; MEGABYTES]);
    sizes.extend([SUMMARY_BYTES, args.headline_size.0]);
    let mut files = publish_all(&machine, &entrance, &sizes).await?.to_vec();
    let headline = files.pop().expect("the headline was published last");
    let summary = files.pop().expect("and the summary before it");
    let megabytes = files.split_off(count);
    let feed_seeds = (0..args.feeds).map(|_| shelf_runtime::random()).collect();
    let catalog =
        serde_json::to_string(&Catalog { files, headline, summary, megabytes, feed_seeds })?;
    files::write_secret(&args.output, catalog)
}
