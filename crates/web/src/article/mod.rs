//! Articles, and their previews. A confined worker parses each, and the page shows it in a sandbox.

mod files;
mod paths;
mod targets;

use axum::Json;
use data_encoding::BASE64;
use serde::Deserialize;
use serde_json::{Value, json};
use shelf_article::{Error, SOURCE_BYTES_MAX, WORKER_COMMAND, parse_confined};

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
            "parts": article.parts, "attributes": article.attributes,
            "leftOut": article.left_out, "unstyled": article.unstyled,
            "garbled": article.garbled, "isHere": files.is_here(),
            "fewPictures": files.few_pictures(),
        })
    };
    Ok(Json(site.service.host().blocking(describe).await))
}

/// A picture of the folder, in Base64.
pub async fn picture(site: Shared, Json(wanted): Json<Wanted>) -> Answer<String> {
    let files = Files::at(&site, &wanted.place)?;
    let file = files.file(wanted.entry)?;
    if !is_picture(&file) {
        return Err(Refusal::new("that is no picture that an article can show"));
    }
    let content = files.read(&site, &file).await?;
    Ok(Json(site.service.host().blocking(move || BASE64.encode(&content)).await))
}

fn is_picture(file: &files::File) -> bool {
    names::presentation(&file.name).0 == Some(Viewer::Image) && file.size <= PICTURE_BYTES_MAX
}

/// Not a failure: the page can still show the source.
fn refused(error: Error) -> Json<Value> {
    Json(json!({ "refused": error.to_string() }))
}
