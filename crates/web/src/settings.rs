//! What the page can change in the client's home.

use axum::Json;
use serde::Deserialize;
use shelf_net::bridge::Line;
use shelf_reading::Pasted;
use zeroize::Zeroizing;

use super::api::{Answer, Shared};

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Keeping {
    /// None deletes what was kept.
    passphrase: Option<Zeroizing<String>>,
    /// None leaves the size for stories as it is.
    story_bytes: Option<u64>,
}

/// Unlocks kept follows and stories, starts to keep them, or deletes them.
pub async fn keep(site: Shared, Json(keeping): Json<Keeping>) -> Answer<()> {
    let result = match keeping.passphrase {
        Some(passphrase) => site.service.keep_follows(&passphrase, keeping.story_bytes).await,
        None => site.service.forget_follows().await,
    };
    result.map(Json).map_err(|error| site.refusal(error))
}

/// Remembers the bridges in a text for the next start, and counts them. No text forgets them.
pub async fn bridges(site: Shared, Json(pasted): Json<Pasted>) -> Answer<usize> {
    let service = site.service.clone();
    let save = move || {
        let lines = shelf_reading::overview::bridges_in(&pasted.text)?;
        Line::ensure_usable(&lines, service.client().carrier().directory())?;
        service.home().save_bridges(&lines)?;
        anyhow::Ok(Json(lines.len()))
    };
    site.service.host().blocking(save).await.map_err(|error| site.refusal(error))
}
