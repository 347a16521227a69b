//! What the page asks for again and again: the connection, its cost and the transfers.

use std::sync::Arc;

use axum::Json;
use serde::Deserialize;
use serde_json::{Value, json};
use shelf_net::host::Pool;
use shelf_sdk::{KEPT_STORY_BYTES, KEPT_STORY_BYTES_MAX, Keeping};

use super::{
    api::{Answer, Shared},
    familiar,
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
    site.transfers.disown_replaced(&site.service).await;
    let transfers = site.transfers.show();
    let step = site.steps.lock().now();
    let (kept, story_bytes, on_disk) = match site.service.keeping() {
        Keeping::Yes { story_bytes, story_bytes_on_disk } => {
            ("yes", story_bytes, story_bytes_on_disk)
        }
        Keeping::Locked { .. } => ("locked", KEPT_STORY_BYTES, 0),
        Keeping::No => ("no", KEPT_STORY_BYTES, 0),
    };
    let mut state = site.room.state(kept, site.service.kept_changes());
    let own = json!({
        "keptStories": { "bytes": story_bytes, "bytesOnDisk": on_disk, "bytesMax": KEPT_STORY_BYTES_MAX },
        "saveFolder": familiar(&site.save_folder.lock()),
        "browserDownloads": Arc::strong_count(&site.browser_downloads) - 1,
        "canStream": Arc::strong_count(&site.streams) - 1 < super::stream::STREAMS_MAX,
        "step": { "doing": step.doing, "done": step.done, "total": step.total },
        "transfers": transfers,
    });
    for (name, value) in own.as_object().into_iter().flatten() {
        state[name] = value.clone();
    }
    Json(state)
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
