//! What the page asks for again and again: the connection, its cost and the transfers.

use std::sync::Arc;

use axum::Json;
use serde::Deserialize;
use serde_json::{Value, json};
use shelf_net::{host::Pool, lane::Lane};
use shelf_sdk::{KEPT_STORY_BYTES, KEPT_STORY_BYTES_MAX, Keeping, fast_start_bytes, monthly_bytes};

use super::{
    api::{Answer, Shared},
    names,
};

/// Lets the reply leave before the client ends.
const STOP_DELAY: std::time::Duration = std::time::Duration::from_millis(200);
/// A save that takes longer must not keep the client online. It goes on after the stop.
const SAVE_PATIENCE: std::time::Duration = std::time::Duration::from_secs(5);

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Stopping {
    /// The publishes whose keys were on the page when the user was asked.
    #[serde(default)]
    keys_seen: Vec<String>,
    /// Whether the user has been told that saving fails, and still wants to stop.
    #[serde(default)]
    even_unsaved: bool,
}

pub async fn state(site: Shared) -> Json<Value> {
    let transfers = site.transfers.show();
    let status = site.service.status();
    let steps = site.service.client().carrier().rates_ahead();
    let lane = |lane: Lane| json!({ "name": lane, "rate": lane.down_rate(), "monthlyBytes": monthly_bytes(lane) });
    let step = site.steps.lock().now();
    let feeds = site.service.feeds();
    let changes = *feeds.changes().borrow() + site.service.kept_changes();
    let (kept, story_bytes, on_disk) = match site.service.keeping() {
        Keeping::Yes { story_bytes, story_bytes_on_disk } => {
            ("yes", story_bytes, story_bytes_on_disk)
        }
        Keeping::Locked { .. } => ("locked", KEPT_STORY_BYTES, 0),
        Keeping::No => ("no", KEPT_STORY_BYTES, 0),
    };
    Json(json!({
        "feeds": { "changes": changes, "count": feeds.feeds().len(), "kept": kept },
        "keptStories": { "bytes": story_bytes, "bytesOnDisk": on_disk, "bytesMax": KEPT_STORY_BYTES_MAX },
        "staysOffline": status.offline,
        "state": status.state,
        "warnings": status.warnings(),
        "lane": lane(status.lane),
        "fastStart": (!status.steady && !status.offline).then(|| json!({
            "bytes": fast_start_bytes(status.lane),
            "secondsLeft": status.fast_seconds_left,
            "rate": status.down_bytes_per_second,
            "steps": Vec::from_iter(steps.iter().map(|(rate, ends_in)| [*rate, ends_in.as_secs()])),
        })),
        "lanes": Lane::ALL.map(lane),
        "proxied": status.proxy().is_some(),
        "hasPass": status.has_pass,
        "allowance": status.allowance.as_ref().map(|it| {
            json!({ "left": it.left_bytes, "text": it.to_string(), "passId": it.pass_id })
        }),
        "saveFolder": names::familiar(&site.save_folder.lock()),
        "browserDownloads": Arc::strong_count(&site.browser_downloads) - 1,
        "canStream": Arc::strong_count(&site.streams) - 1 < super::stream::STREAMS_MAX,
        "step": { "doing": step.doing, "done": step.done, "total": step.total },
        "drawing": site.drawing.progress(),
        "transfers": transfers,
    }))
}

/// Asks the stewards whether the allowance has been raised.
pub async fn refresh_allowance(site: Shared) -> Json<()> {
    site.service.refresh_allowance().await;
    Json(())
}

/// Ends the client as `client stop` does. Answers false instead if that would lose a key.
/// It saves first, since the page cannot hear how the last save ends.
pub async fn stop(site: Shared, Json(stopping): Json<Stopping>) -> Answer<bool> {
    if !stopping.even_unsaved
        && let Ok(saved) = tokio::time::timeout(SAVE_PATIENCE, site.service.save_follows()).await
    {
        saved.map_err(|error| site.refusal(error))?;
    }
    let stops = site.transfers.halt(&stopping.keys_seen);
    if stops {
        let service = site.service.clone();
        site.service.host().spawn(Pool::Work, async move {
            tokio::time::sleep(STOP_DELAY).await;
            service.request_stop();
        });
    }
    Ok(Json(stops))
}
