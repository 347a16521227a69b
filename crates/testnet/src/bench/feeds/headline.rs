//! Every reader follows one feed and gets its one story. What does that cost the busiest holder?

use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use shelf_admin::volunteer::Folder;
use shelf_runtime::Machine;
use tokio::time::sleep;

use super::{Findings, Setup, failures, new_feed, post_of};
use crate::{
    Testnet,
    bench::{
        crowd::Record,
        document::Document,
        report::{Calls, Class},
    },
};

/// Calls are counted from this long before the release time.
const LEAD_SECONDS: f64 = 1.0;
const TRIES: usize = 3;

/// Posts the story, and counts calls from its release time until every reader has it.
pub async fn headline(setup: &Setup<'_>, net: &Testnet, record: &Record) -> Result<Findings> {
    for _ in 0..TRIES {
        if let Some(findings) = count_one(setup, net, record).await? {
            return Ok(findings);
        }
    }
    anyhow::bail!("the holders' counts came only after the edition, {TRIES} times in a row")
}

/// `None` if the count began after the release time, and so would miss the readers' calls.
async fn count_one(setup: &Setup<'_>, net: &Testnet, record: &Record) -> Result<Option<Findings>> {
    let (feed, reporter) = (new_feed()?, setup.reporter().await?);
    setup.readers.iter().try_for_each(|reader| reader.feeds.follow(&feed.address()))?;
    let story = Document::publish(&reporter.client, setup.args.size_max.0).await?;
    let release_time = reporter.feeds.post(&feed, post_of(&story)).await?.edition;
    // It would go on reading randomizers ahead, and those calls are not the readers'.
    drop(reporter);

    sleep(Duration::from_secs_f64((release_time as f64 - LEAD_SECONDS - record.now()).max(0.0)))
        .await;
    let before = holders_calls(setup.machine, net).await?;
    if record.now() >= release_time as f64 {
        return Ok(None);
    }
    let receive = setup.readers.iter().map(|reader| reader.receive(record, &story, release_time));
    let samples = try_join_all(receive).await?;
    let after = holders_calls(setup.machine, net).await?;

    let most = |count: fn(&Calls) -> u64| {
        let grown = before.iter().zip(&after).map(|(old, new)| count(new) - count(old));
        grown.max().unwrap_or(0)
    };
    Ok(Some(Findings {
        classes: Class::of("edition to ready", &samples, setup.half_rate()).into_iter().collect(),
        failures: failures(&samples),
        busiest_holder: Some(Calls {
            all: most(|calls| calls.all),
            about_blocks: most(|calls| calls.about_blocks),
        }),
        ..Findings::default()
    }))
}

/// Each holder's calls since it started.
async fn holders_calls(machine: &Machine, net: &Testnet) -> Result<Vec<Calls>> {
    let calls = async |node| -> Result<Calls> {
        let report = Folder::new(net.folder(node)).status(machine).await?;
        let total = |name: &str| {
            let total = report.metrics.get(name).and_then(|total| total.as_u64());
            total.with_context(|| format!("{node} does not count {name}"))
        };
        let blocks = total("holder_served_blocks_total")? + total("holder_touched_blocks_total")?;
        Ok(Calls { all: total("calls_total")?, about_blocks: blocks })
    };
    try_join_all(net.plan.nodes().filter(|node| node.is_holder()).map(calls)).await
}
