//! Readers follow a long feed for the first time, and wait for its newest titles.

use std::{ops::Range, time::Duration};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use shelf_client::{Feeds, feeds::Post};
use shelf_format::feed::{Address, PAGE_ENTRIES_MAX};
use tokio::time::sleep;

use super::{Findings, Setup, User, failures, new_feed, post_of, random_wait};
use crate::bench::{
    crowd::Record,
    document::Document,
    report::{Class, Sample},
};

const LATEST: usize = 20;
/// Readers follow at any moment in the life of a short-lived circuit.
const FOLLOW_AFTER_SECONDS: Range<f64> = 0.0..60.0;
/// About as long as it takes to paste a second address.
const SECOND_FOLLOW_AFTER: Duration = Duration::from_secs(5);

/// Fills the feed, and has every reader follow it. Half of them have just followed another.
pub async fn newcomer(setup: &Setup<'_>, record: &Record) -> Result<Findings> {
    let (feed, reporter, entries) =
        (new_feed()?, setup.reporter().await?, setup.args.feeds.entries);
    let address = feed.address();
    eprintln!("posting {entries} entries to {}", *address.expose_text());
    let story = Document::publish(&reporter.client, setup.args.size_max.0).await?;
    let post = |number: usize| Post { title: number.to_string(), ..post_of(&story) };
    let posts: Vec<_> = (1..entries).map(post).collect();
    for page in posts.chunks(PAGE_ENTRIES_MAX) {
        reporter.feeds.post_all(&feed, page.to_vec()).await?;
    }
    // Alone, so that the latest entries were not all posted as one page.
    let release_time = reporter.feeds.post(&feed, post(entries)).await?.edition;
    drop(reporter);
    sleep(Duration::from_secs_f64((release_time as f64 - record.now()).max(0.0))).await;

    let follow = async |reader: &User, is_second: bool| {
        sleep(random_wait(FOLLOW_AFTER_SECONDS)).await;
        if is_second {
            reader.feeds.follow(&new_feed()?.address())?;
            sleep(SECOND_FOLLOW_AFTER).await;
        }
        see_latest(reader, record, &address, entries).await
    };
    let (first, second) = setup.readers.split_at(setup.readers.len().div_ceil(2));
    let (first, second) = tokio::try_join!(
        try_join_all(first.iter().map(|reader| follow(reader, false))),
        try_join_all(second.iter().map(|reader| follow(reader, true))),
    )?;
    let classes = [("latest 20", &first), ("latest 20, just after another follow", &second)]
        .map(|(name, samples)| Class::of(name, samples, f64::INFINITY));
    Ok(Findings {
        classes: classes.into_iter().flatten().collect(),
        failures: failures(first.iter().chain(&second)),
        ..Findings::default()
    })
}

async fn see_latest(
    reader: &User,
    record: &Record,
    address: &Address,
    entries: usize,
) -> Result<Sample> {
    let start = record.now();
    reader.feeds.follow(address)?;
    let latest = |feeds: &Feeds| {
        let mut stories = feeds.stories();
        stories.retain(|story| story.number as usize + LATEST > entries);
        stories
    };
    let sample =
        reader.wait(record, 0, start, |feeds| latest(feeds).len() == LATEST.min(entries)).await;
    let is_right = latest(&reader.feeds).iter().all(|it| it.title == it.number.to_string());
    ensure!(is_right, "a feed listed an entry under the wrong number");
    reader.feeds.unfollow(address);
    Ok(sample)
}
