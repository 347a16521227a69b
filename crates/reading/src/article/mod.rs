//! Articles, and their previews. A confined worker parses each, and the page shows it in a sandbox.

mod files;
mod targets;

use std::sync::Arc;

use data_encoding::BASE64;
use serde::Deserialize;
use serde_json::{Value, json};
use shelf_article::{Error, Format, SOURCE_BYTES_MAX, Target, WORKER_COMMAND, parse_confined};

pub use self::files::{Draft, Preview};
use self::files::{Files, Place};
use super::{
    Answer, Refusal, Room,
    entries::Entry,
    names::{self, Viewer},
};

const PICTURE_BYTES_MAX: u64 = 20_000_000;

#[derive(Deserialize)]
pub struct Wanted {
    #[serde(flatten)]
    place: Place,
    entry: Option<usize>,
}

/// The file that a publication opens with, if that is an article.
pub async fn front(room: Arc<Room>, place: Place) -> Answer<Option<Entry>> {
    let files = Files::at(&room, &place)?;
    let front = files.front().await.map_err(|error| room.refusal(error))?;
    Ok(front.filter(|file| file.viewer == Some(Viewer::Article)))
}

/// Reads the article's own bytes and nothing that it names.
pub async fn article(room: Arc<Room>, wanted: Wanted) -> Answer {
    let files = Files::at(&room, &wanted.place)?;
    let path = files.entries().path(wanted.entry)?;
    let file = files.file(&path).await.map_err(|error| room.refusal(error))?;
    let format = names::article_format(&file.name).ok_or(Refusal::new("error-no-article"))?;
    if file.size > Some(SOURCE_BYTES_MAX) {
        return Ok(refused(Error::TooLong));
    }
    let source = files.read(&room, &path).await.map_err(|error| room.refusal(error))?;
    let turn = room.parsing.lock().await;
    let parsed = match shelf_confine::worker(WORKER_COMMAND) {
        Ok(command) => parse_confined(command, format, source).await,
        Err(_) => Err(Error::NoWorker),
    };
    drop(turn);
    let article = match parsed {
        Ok(article) => article,
        Err(error) => return Ok(refused(error)),
    };
    let around = files.surroundings(&path).await.map_err(|error| room.refusal(error))?;
    let feeds = room.owner.feeds().clone();
    let describe = move || {
        let followed: Vec<_> = feeds.feeds().into_iter().map(|feed| feed.address).collect();
        json!({
            "targets": targets::describe(&article.targets, files.entries(), &around, &path, &followed),
            "parts": article.parts, "html": article.html, "body": article.body,
            "sheets": article.sheets, "isStyled": article.is_styled,
            "isPlain": format == Format::Markdown || !article.is_styled,
            "hasQuirks": article.has_quirks, "leftOut": article.left_out,
            "garbled": article.garbled, "isHere": files.is_here(),
            "fewFiles": around.list().and_then(|list| files.few_files(list, format)),
        })
    };
    Ok(room.host().blocking(describe).await)
}

#[derive(Deserialize)]
pub struct Imports {
    #[serde(flatten)]
    article: Wanted,
    /// The style sheet that names them, unless the article does.
    sheet: Option<usize>,
    addresses: Vec<String>,
}

/// The targets of a style sheet's imports. It reads none of them.
pub async fn imports(room: Arc<Room>, wanted: Imports) -> Answer {
    let files = Files::at(&room, &wanted.article.place)?;
    let path = files.entries().path(wanted.article.entry)?;
    let from = files.entries().path(wanted.sheet.or(wanted.article.entry))?;
    // The same part of the list as for the article, so that no fetch depends on what it names.
    let around = files.surroundings(&path).await.map_err(|error| room.refusal(error))?;
    let named = Vec::from_iter(wanted.addresses.iter().map(|it| Target::of_link(it)));
    Ok(targets::describe(&named, files.entries(), &around, &from, &[]))
}

/// A picture or a style sheet of the folder, in Base64.
pub async fn used_file(room: Arc<Room>, wanted: Wanted) -> Answer<String> {
    let files = Files::at(&room, &wanted.place)?;
    let path = files.entries().path(wanted.entry)?;
    let file = files.file(&path).await.map_err(|error| room.refusal(error))?;
    if !is_picture(&file) && !is_sheet(&file) {
        return Err(Refusal::new("error-no-article-file"));
    }
    let content = files.read(&room, &path).await.map_err(|error| room.refusal(error))?;
    Ok(room.host().blocking(move || BASE64.encode(&content)).await)
}

fn is_picture(file: &Entry) -> bool {
    names::presentation(&file.name).0 == Some(Viewer::Image) && file.size <= Some(PICTURE_BYTES_MAX)
}

fn is_sheet(file: &Entry) -> bool {
    file.name.to_ascii_lowercase().ends_with(".css") && file.size <= Some(SOURCE_BYTES_MAX)
}

/// Not a failure: the page can still show the source.
fn refused(error: Error) -> Value {
    json!({ "refused": crate::notice_of(&error) })
}
