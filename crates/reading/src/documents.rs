//! Text, mail, Word files and tables. A confined worker parses each, and the page gets only strings.

use std::sync::Arc;

use serde::Deserialize;
use serde_json::json;
use shelf_browse::{Showing, joined};
use shelf_document::Document;

use super::{Answer, Room, shelf::Choice};

#[derive(Deserialize)]
pub struct Wanted {
    #[serde(flatten)]
    file: Choice,
    /// Whether the reader has asked for more than the start of a long text.
    #[serde(default)]
    whole: bool,
}

pub async fn show(room: Arc<Room>, wanted: Wanted) -> Answer {
    let (item, file) = room.chosen_file(&wanted.file).await?;
    let showing = file.show(wanted.whole, item.progress()).await;
    let (shown, is_start) = match showing.map_err(|error| room.refusal(error))? {
        Showing::Whole(shown) => (shown, false),
        Showing::Start(shown) => (shown, true),
        Showing::Pages => return Ok(json!({ "isPdf": true })),
    };
    let document = match shown.document {
        Document::Mail { headers, body, attachments } => {
            let attachments = Vec::from_iter(attachments.iter().map(|it| {
                let name = it.name.as_bytes();
                item.entries.describe(&joined(file.path(), name), name, Some(it.size))
            }));
            json!({ "mail": { "headers": headers, "body": body, "attachments": attachments } })
        }
        document => json!(document),
    };
    Ok(json!({ "document": document, "isCut": shown.is_cut, "isStart": is_start }))
}
