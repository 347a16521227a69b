//! Clean copies of what was chosen for publishing. They go where fetched files are saved.

use axum::Json;
use serde::Serialize;
use shelf_clean::Output;
use shelf_format::printable::printable_path;

use super::{
    api::{Answer, Shared},
    picker::Place,
    publishing,
};

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Cleaned {
    /// The copy, or the folder of copies.
    place: Place,
    shown: String,
    copies: Vec<Original>,
    left_out: Vec<Original>,
}

#[derive(Serialize)]
struct Original {
    name: String,
    /// Its hash if it has a copy, or else why it has none.
    note: String,
}

/// Only the files of the summary are copied, so none that it left out returns under a new name.
pub async fn clean(site: Shared, Json(review): Json<String>) -> Answer<Cleaned> {
    let source = publishing::reviewed_source(&site, &review)?;
    let folder = site.save_folder.lock().clone();
    let clean = move || -> anyhow::Result<_> {
        let mut copies = Vec::new();
        let mut left_out = Vec::new();
        let output = Output::Inside(&folder);
        let files = Some(source.files().collect());
        let made = shelf_clean::clean(source.path(), files, output, &mut |original, outcome| {
            let name = printable_path(original);
            match outcome {
                Ok(copy) => copies.push(Original { name, note: copy.original_hash }),
                Err(why) => left_out.push(Original { name, note: why.to_string() }),
            }
            Ok(())
        })?;
        let shown = printable_path(&made);
        Ok(Cleaned { place: Place::of(&made), shown, copies, left_out })
    };
    site.service.host().blocking(clean).await.map(Json).map_err(|error| site.refusal(error))
}
