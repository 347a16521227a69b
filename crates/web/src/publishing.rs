//! Publishing from the page: a summary first, then exactly what was summarised.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use axum::Json;
use qrcode::{Color, EcLevel, QrCode};
use serde::Deserialize;
use serde_json::json;
use shelf_sdk::source::Source;
use zeroize::Zeroizing;

use super::{
    api::{Answer, Refusal, Shared},
    picker::Place,
    random_id,
    transfers::Job,
};

const SUMMARY_LINES_MAX: usize = 200;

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
        source.size().context("that is neither a file nor a folder. Choose another")?;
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
