//! What earlier saves and publishes have left on the disk.

use axum::Json;
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    api::{Answer, Refusal, Shared},
    familiar,
    picker::Place,
    unix_seconds,
};

#[derive(Deserialize)]
pub struct Agreed {
    keys: usize,
}

/// Those that no listed transfer can resume, newest first.
pub async fn list(site: Shared) -> Answer {
    let mut saves = site.service.unfinished().await;
    let listed = site.transfers.partial_paths(&site.service);
    saves.retain(|save| !listed.contains(&save.path));
    saves.sort_by_key(|save| std::cmp::Reverse(save.modified));
    let views = saves.iter().map(|save| {
        json!({
            "id": save.path.to_string_lossy(),
            "place": Place::of(&save.path),
            "folder": save.path.parent().map(familiar),
            "size": save.bytes,
            "modified": unix_seconds(save.modified),
        })
    });
    Ok(Json(views.collect()))
}

/// What the home has of publishes and posts that no listed transfer stands for. It knows no names.
pub async fn publishing(site: Shared) -> Json<Option<Value>> {
    let left = site.service.unfinished_publishing(site.transfers.checkpoints()).await;
    Json(left.map(|left| {
        let written = unix_seconds(left.written);
        json!({ "keys": left.keys, "hasUnfinished": left.has_unfinished, "written": written })
    }))
}

/// Forgets that, unless more keys would go than the user has agreed to.
pub async fn forget_publishing(site: Shared, Json(agreed): Json<Agreed>) -> Answer<()> {
    let listed = site.transfers.checkpoints();
    let left = site.service.unfinished_publishing(listed.clone()).await;
    if left.is_some_and(|left| left.keys > agreed.keys) {
        return Err(Refusal::new("error-one-more-key"));
    }
    let forgotten = site.service.forget_unfinished_publishing(listed).await;
    forgotten.map(Json).map_err(|error| site.refusal(error))
}

pub async fn remove(site: Shared, Json(place): Json<Place>) -> Answer<()> {
    let removed = site.service.remove_unfinished(place.into_path()).await;
    removed.map(Json).map_err(|error| site.refusal(error))
}
