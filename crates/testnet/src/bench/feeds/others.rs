//! The feeds of a large network. Posting to each would take hours, so a holder is told their notices.

use std::time::Duration;

use anyhow::{Context, Result};
use rand::{Rng, distr::weighted::WeightedIndex};
use shelf_format::{
    FileKey,
    feed::{Address, Entry, FeedSecret, Link, Page, Pointer},
};
use shelf_net::{
    identity::ServerId,
    notices::{holders, subject},
    rpc::Peers,
};
use shelf_runtime::Reach;
use shelf_server::{
    notices::{Notices, Stamped},
    spread::{Arrival, Set, Tell},
};

use super::{Setup, rng};
use crate::{Testnet, bench::document::Document};

const HALF_DAY: u64 = 12 * 3600;
/// The target has 50,000 feeds and 20,000 posts a day.
const FEEDS_PER_POST: usize = 5;
const TITLE_BYTES: usize = 70;
/// A notice has room for so many.
const TITLES_MAX: usize = 6;
const PATIENCE: Duration = Duration::from_secs(60);

/// Two of them.
pub struct Others {
    /// Of those that posted in the last 12 hours, the last to be broadcast.
    pub recent: Address,
    pub quiet: Address,
}

/// Makes `--other-feeds`, whose entries all lead to `story`.
pub async fn seed(setup: &Setup<'_>, net: &Testnet, story: &Document, now: u64) -> Result<Others> {
    let super::Args { other_feeds: count, post_skew, .. } = setup.args.feeds;
    let mut rng = rng();
    let ranks = WeightedIndex::new((1..=count).map(|rank| (rank as f64).powf(-post_skew)))?;
    let mut feeds = vec![Vec::new(); count];
    for _ in 0..count.div_ceil(FEEDS_PER_POST) {
        feeds[rng.sample(&ranks)].push(now - rng.random_range(0..HALF_DAY));
    }
    for release_times in &mut feeds {
        release_times.extend(
            release_times.is_empty().then(|| now - rng.random_range(HALF_DAY..60 * HALF_DAY)),
        );
        release_times.sort_unstable();
        release_times.drain(..release_times.len().saturating_sub(TITLES_MAX));
    }
    feeds.sort_by_key(|it| it.last().copied());

    let from = net.plan.server_nodes().find(|it| it.is_holder()).context("no holder")?;
    let identity = shelf_admin::volunteer::Folder::new(net.folder(from)).identity()?;
    let (me, pass) = (ServerId::of(&identity), shelf_sdk::home::read_pass(&net.pass_path())?);
    let peers = Peers::new(setup.machine.dialling_host(&identity, Reach::direct(true)), me);
    let all = holders(&setup.entrance.file.directory().current());
    let to = all.iter().find(|it| it.id() != me).context("no second holder")?.contact;
    let mut addresses = Vec::new();
    for some in feeds.chunks(Notices::ITEMS_MAX) {
        let mut notices = Vec::new();
        for release_times in some {
            let secret = FeedSecret::new(rng.random(), "The Daily Lantern")?;
            let notice = notice(&secret, release_times, story.key(), story.size());
            notices.push(Stamped { stamp: pass.stamp(&subject(&notice)), notice });
            addresses.push(secret.address());
        }
        peers.call(&to, &Tell::<Notices>(notices, Arrival::Pushed), PATIENCE).await?;
    }
    let recent = feeds.partition_point(|it| it.last() <= Some(&(now - HALF_DAY)));
    Ok(Others { recent: addresses[recent].clone(), quiet: addresses[0].clone() })
}

/// Its headlines have every entry, so its page is never read.
fn notice(
    secret: &FeedSecret,
    release_times: &[u64],
    key: &FileKey,
    size: u64,
) -> shelf_format::feed::Notice {
    let entry = Entry::new("x".repeat(TITLE_BYTES), key.clone().into(), size);
    let entries = Vec::from_iter(
        release_times.iter().map(|&release_time| Entry { edition: release_time, ..entry.clone() }),
    );
    let page = Page::after(secret.name(), &Pointer::default(), None, &entries);
    let release_time = release_times[release_times.len() - 1];
    let link = Link { number: page.last(), edition: release_time, keys: key.clone().into() };
    secret.notice(&[], release_time, &Pointer::default().advanced(link), Some(&page))
}
