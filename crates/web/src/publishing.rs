//! Publishing from the page: a summary first, then exactly what was summarised.

use std::{io, sync::Arc, thread};

use anyhow::{Context, Result, ensure};
use axum::Json;
use bytes::Bytes;
use futures::stream;
use qrcode::{Color, EcLevel, QrCode};
use serde::Deserialize;
use serde_json::json;
use shelf_client::{Kind, PUBLISH_BYTES_MAX, Progress, PublishError};
use shelf_format::FileKey;
use shelf_sdk::{Service, source::Source};
use tokio::sync::mpsc;
use tokio_util::io::StreamReader;
use zeroize::Zeroizing;

use super::{
    api::{Answer, Refusal, Shared},
    picker::Place,
    random_id,
    transfers::Job,
};

const SUMMARY_LINES_MAX: usize = 200;
const CHUNKS_AHEAD: usize = 4;

pub struct Reviewed {
    id: String,
    source: Source,
}

#[derive(Deserialize)]
pub struct Selection {
    place: Place,
    hidden: bool,
}

#[derive(Deserialize)]
pub struct Named {
    id: String,
}

pub async fn review(site: Shared, Json(selection): Json<Selection>) -> Answer {
    let status = site.service.status();
    let survey = move || -> Result<_> {
        ensure!(status.has_pass, "publishing needs a pass. Ask a steward for one");
        let source = Source::survey(&selection.place.into_path(), selection.hidden)?;
        let size = source.size().context("that is neither a file nor a folder. Choose another")?;
        ensure!(size <= PUBLISH_BYTES_MAX, PublishError::TooLarge);
        let mut summary = Vec::new();
        shelf_inspect::summary::summarise(&source, status.lane, SUMMARY_LINES_MAX, &mut summary)?;
        Ok((source, String::from_utf8(summary)?))
    };
    let surveyed = site.service.host().blocking(survey).await;
    let (source, summary) = surveyed.map_err(|error| site.refusal(error))?;
    let id = random_id();
    let reply = json!({ "id": id, "summary": summary, "folder": source.folder().is_some() });
    *site.reviewed.lock() = Some(Reviewed { id, source });
    Ok(Json(reply))
}

pub async fn publish(site: Shared, Json(named): Json<Named>) -> Answer {
    let reviewed = site.reviewed.lock().take_if(|reviewed| reviewed.id == named.id);
    let Reviewed { source, .. } =
        reviewed.ok_or(Refusal::new("this summary is old. Choose the file again"))?;
    let size = source.size().unwrap_or_default();
    site.transfers.add(&site, Job::Publish(Arc::new(source)), size)
}

/// A finished publish's key, as text and as the rows of a QR code.
pub async fn key(site: Shared, Json(named): Json<Named>) -> Answer {
    let key = site.transfers.key_of(&named.id).ok_or(Refusal::new("this transfer has no key"))?;
    let text = key.expose_text();
    let code = QrCode::with_error_correction_level(Zeroizing::new(text.to_uppercase()), EcLevel::M);
    let code = code.map_err(|error| site.refusal(error))?;
    let dark: Vec<_> = code.to_colors().into_iter().map(|colour| colour == Color::Dark).collect();
    Ok(Json(json!({ "key": *text, "qr": dark.chunks(code.width()).collect::<Vec<_>>() })))
}

pub async fn run(service: &Service, source: Arc<Source>, progress: &Progress) -> Result<FileKey> {
    let (chunks, mut queue) = mpsc::channel(CHUNKS_AHEAD);
    let reading = source.clone();
    // A thread of its own, since on a slow lane it would hold one of the few pooled ones for hours.
    thread::Builder::new().spawn(move || {
        let send = |chunk| {
            chunks
                .blocking_send(Ok(Bytes::from(chunk)))
                .map_err(|_| io::ErrorKind::BrokenPipe.into())
        };
        if let Err(error) = reading.read_chunks(send) {
            let _ = chunks.blocking_send(Err(io::Error::other(format!("{error:#}"))));
        }
    })?;
    let reader = StreamReader::new(stream::poll_fn(move |context| queue.poll_recv(context)));
    let kind = if source.folder().is_some() { Kind::Folder } else { Kind::File };
    let key = service.publish(source.name.clone(), kind, source.ticket(), reader, progress).await?;
    service.host().blocking(move || source.ensure_unchanged()).await?;
    Ok(key)
}
