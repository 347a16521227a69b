//! Clean copies of what was chosen for publishing. They go where fetched files are saved.

use std::path::Path;

use axum::Json;
use serde::Serialize;
use shelf_clean::Output;
use shelf_client::status::Notice;
use shelf_format::printable::printable_path;

use super::{
    api::{Answer, Shared},
    notices::notice_of,
    picker::Place,
    publishing,
};

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Cleaned {
    /// The copy, or the folder of copies.
    place: Place,
    shown: String,
    copies: Vec<Original<String>>,
    left_out: Vec<Original<Notice>>,
}

#[derive(Serialize)]
struct Original<Note> {
    name: String,
    /// Its hash if it has a copy, or else why it has none.
    note: Note,
}

/// Only the files of the summary are copied, so none that it left out returns under a new name.
pub async fn clean(site: Shared, Json(review): Json<String>) -> Answer<Cleaned> {
    let source = publishing::reviewed_source(&site, &review)?;
    let folder = site.save_folder.lock().clone();
    let clean = move || -> anyhow::Result<_> {
        let mut copies = Vec::new();
        let mut left_out = Vec::new();
        let output = Output::Inside(&folder);
        let files = source.files().collect();
        let made = shelf_clean::clean(source.path(), files, output, &mut |original, outcome| {
            let name = printable_path(original);
            match outcome {
                Ok(copy) => copies.push(Original { name, note: copy.original_hash }),
                Err(why) => left_out.push(Original { name, note: notice_of(&why) }),
            }
            Ok(())
        });
        let is_all_left_out = copies.is_empty() && !left_out.is_empty();
        let made = made.map_err(|error| with_code(error, source.path(), is_all_left_out))?;
        let shown = printable_path(&made);
        Ok(Cleaned { place: Place::of(&made), shown, copies, left_out })
    };
    site.service.host().blocking(clean).await.map(Json).map_err(|error| site.refusal(error))
}

/// Gives a code to the two failures that are the original's fault, and not the disk's.
fn with_code(error: anyhow::Error, original: &Path, is_all_left_out: bool) -> anyhow::Error {
    let coded =
        |code| Notice::new(code, format!("{error:#}")).with("path", printable_path(original));
    let notice = match error.downcast_ref::<shelf_clean::Error>() {
        Some(why) => coded("error-not-cleaned").with("reason", notice_of(why)),
        None if is_all_left_out && error.chain().count() == 1 => coded("error-none-cleaned"),
        None => return error,
    };
    anyhow::anyhow!(notice)
}
