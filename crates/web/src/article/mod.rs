//! Articles, and their previews. A confined worker parses each, and the page shows it in a sandbox.

mod files;
mod paths;
mod targets;

use axum::Json;
use data_encoding::BASE64;
use serde::Deserialize;
use serde_json::{Value, json};
use shelf_article::{Error, Format, SOURCE_BYTES_MAX, WORKER_COMMAND, parse_confined};

use self::files::{Files, Place};
use super::{
    api::{Answer, Refusal, Shared},
    names::{self, Viewer},
};

const PICTURE_BYTES_MAX: u64 = 20_000_000;

#[derive(Deserialize)]
pub struct Wanted {
    #[serde(flatten)]
    place: Place,
    /// An index into a folder's list.
    entry: Option<usize>,
}

/// The file that a publication opens with, if that is an article. Fetches nothing.
pub async fn front(site: Shared, Json(place): Json<Place>) -> Answer {
    let files = Files::at(&site, &place)?;
    Ok(Json(files.front().map_or(Value::Null, |file| file.describe())))
}

/// Reads the article's own bytes and nothing that it names.
pub async fn article(site: Shared, Json(wanted): Json<Wanted>) -> Answer {
    let files = Files::at(&site, &wanted.place)?;
    let file = files.file(wanted.entry)?;
    let format = names::article_format(&file.name).ok_or(Refusal::new("that is no article"))?;
    if file.size > SOURCE_BYTES_MAX {
        return Ok(refused(Error::TooLong));
    }
    let source = files.read(&site, &file).await?;
    let turn = site.parsing.lock().await;
    let parsed = match shelf_confine::worker(WORKER_COMMAND) {
        Ok(command) => parse_confined(command, format, source).await,
        Err(_) => Err(Error::NoWorker),
    };
    drop(turn);
    let article = match parsed {
        Ok(article) => article,
        Err(error) => return Ok(refused(error)),
    };
    let feeds = site.service.feeds().clone();
    let describe = move || {
        let followed: Vec<_> = feeds.feeds().into_iter().map(|feed| feed.address).collect();
        json!({
            "targets": targets::describe(&article.targets, &files, &file, &followed),
            "parts": article.parts, "html": article.html, "body": article.body,
            "sheets": article.sheets, "isStyled": article.is_styled,
            "isPlain": format == Format::Markdown || !article.is_styled,
            "hasQuirks": article.has_quirks, "leftOut": article.left_out,
            "garbled": article.garbled, "isHere": files.is_here(),
            "fewFiles": files.few_files(format),
        })
    };
    Ok(Json(site.service.host().blocking(describe).await))
}

/// A picture or a style sheet of the folder, in Base64.
pub async fn used_file(site: Shared, Json(wanted): Json<Wanted>) -> Answer<String> {
    let files = Files::at(&site, &wanted.place)?;
    let file = files.file(wanted.entry)?;
    if !is_picture(&file) && !is_sheet(&file) {
        return Err(Refusal::new("that is no picture or style sheet that an article can use"));
    }
    let content = files.read(&site, &file).await?;
    Ok(Json(site.service.host().blocking(move || BASE64.encode(&content)).await))
}

fn is_picture(file: &files::File) -> bool {
    names::presentation(&file.name).0 == Some(Viewer::Image) && file.size <= PICTURE_BYTES_MAX
}

fn is_sheet(file: &files::File) -> bool {
    file.name.to_ascii_lowercase().ends_with(".css") && file.size <= SOURCE_BYTES_MAX
}

/// Not a failure: the page can still show the source.
fn refused(error: Error) -> Json<Value> {
    Json(json!({ "refused": error.to_string() }))
}
