//! What earlier saves and publishes have left on the disk.

use axum::Json;
use serde_json::json;

use super::{
    api::{Answer, Shared},
    names,
    picker::Place,
    unix_seconds,
};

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
            "folder": save.path.parent().map(names::familiar),
            "size": save.bytes,
            "modified": unix_seconds(save.modified),
        })
    });
    Ok(Json(views.collect()))
}

/// When an unfinished publish or post last got further, if there is one. The home knows no more.
pub async fn publishing(site: Shared) -> Answer<Option<u64>> {
    Ok(Json(site.service.unfinished_publishing().await.map(unix_seconds)))
}

pub async fn forget_publishing(site: Shared) -> Answer<()> {
    site.service.forget_unfinished_publishing().await.map(Json).map_err(|error| site.refusal(error))
}

pub async fn remove(site: Shared, Json(place): Json<Place>) -> Answer<()> {
    let removed = site.service.remove_unfinished(place.into_path()).await;
    removed.map(Json).map_err(|error| site.refusal(error))
}
