//! Reporters who publish a story now and then, and post it to a feed.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::json;
use shelf_client::{
    Feeds,
    feeds::{Post, Settings},
};
use shelf_net::lane::Lane;
use shelf_runtime::Machine;
use shelf_sdk::Entrance;

use super::{
    catalog::Catalog,
    events::{Activity, gap, now, print, record, sleep_until},
};
use crate::bench::document::Document;

const LANE: Lane = Lane::Desk;
/// Stories are spread evenly on a log scale, from 10 to 100 KB.
const SIZE_EXPONENTS: std::ops::Range<f64> = 4.0..5.0;

/// The flags of `bench reporters`.
#[derive(clap::Args)]
pub struct Args {
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    #[arg(long, value_name = "FILE")]
    pass: PathBuf,
    /// From `bench catalog`
    #[arg(long, value_name = "FILE")]
    catalog: PathBuf,
    /// How many reporters
    #[arg(long, default_value_t = 20, value_name = "N")]
    count: usize,
    /// A reporter's mean rest before each story, in seconds
    #[arg(long, default_value_t = 120.0, value_name = "S")]
    rest: f64,
    /// The Unix time at which they begin
    #[arg(long, value_name = "TIME")]
    from: f64,
    /// The Unix time after which they begin nothing new
    #[arg(long, value_name = "TIME")]
    until: f64,
}

/// Runs the reporters until their last story is posted.
pub async fn run(machine: Machine, args: Args) -> Result<()> {
    let entrance = Entrance::read(&args.network, &args.pass)?;
    let secrets = Catalog::read(&args.catalog)?.feeds()?;
    ensure!(!secrets.is_empty(), "the catalog has no feed to post to");
    let report = async || -> Result<()> {
        let client = entrance.join(&machine, LANE).await?;
        let feeds = Feeds::start(&client, Settings::for_lane(LANE));
        let mut rng = StdRng::from_seed(shelf_runtime::random());
        loop {
            let start = now().max(args.from) + gap(&mut rng, args.rest);
            if start > args.until {
                return Ok(());
            }
            sleep_until(start).await;
            let size = 10_f64.powf(rng.random_range(SIZE_EXPONENTS)) as u64;
            let published = Document::publish(&client, size).await;
            let failure = published.as_ref().err().map(ToString::to_string);
            record(Activity::Publish, LANE, size, start, failure);
            let Ok(story) = published else { continue };
            let post =
                Post { title: story.title(), key: story.key().clone(), replaces: None, copies: 1 };
            let (start, feed) = (now(), rng.random_range(0..secrets.len()));
            let posted = feeds.post(&secrets[feed], post).await;
            if let Ok(posted) = &posted {
                print(&json!({ "feed": feed, "edition": posted.edition }));
            }
            let failure = posted.err().map(|error| error.to_string());
            record(Activity::Post, LANE, 0, start, failure);
        }
    };
    try_join_all((0..args.count).map(|_| report())).await.map(drop)
}
