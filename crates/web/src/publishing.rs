//! Publishing from the page: a summary first, then exactly what was summarised.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use axum::Json;
use qrcode::{Color, EcLevel, QrCode};
use serde::{Deserialize, Serialize};
use serde_json::{json, value::RawValue};
use shelf_format::{
    folder::{Entry, Manifest},
    printable::{printable, printable_path},
};
use shelf_sdk::source::{Source, SourceError};
use zeroize::Zeroizing;

use super::{
    Site,
    api::{Answer, Refusal, Shared},
    entries::Entries,
    picker::Place,
    random_id,
    shelf::Pasted,
    transfers::{Job, Size},
};

const OUTDATED: &str = "this summary is old. Choose the file again";

pub struct Reviewed {
    id: String,
    source: Arc<Source>,
    entries: Arc<Entries>,
    hidden: bool,
    /// The tokens that the summary said it would cost.
    due: Option<u32>,
}

#[derive(Deserialize)]
pub struct Selection {
    place: Place,
    hidden: bool,
}

#[derive(Serialize)]
pub struct Review {
    id: String,
    /// For a folder, each path that will go. A subfolder's ends in a slash.
    paths: Option<Vec<String>>,
    /// What `publish --json` prints.
    summary: Box<RawValue>,
    /// The warning of tokens that stand out, which the user must agree to by itself.
    caution: Option<String>,
}

#[derive(Deserialize)]
pub struct Named {
    id: String,
    /// Whether the user has agreed to spend tokens that stand out.
    #[serde(default, rename = "standsOut")]
    stand_out: bool,
}

pub async fn review(site: Shared, Json(selection): Json<Selection>) -> Answer<Review> {
    let (status, hidden) = (site.service.status(), selection.hidden);
    let home = site.service.home().clone();
    let survey = move || -> Result<_> {
        ensure!(status.has_pass, "publishing needs a pass. Ask a steward for one");
        let source = Source::survey(&selection.place.into_path(), hidden)?;
        source.size().context("that is neither a file nor a folder. Choose another")?;
        shelf_summary::refuse_packed_secrets(&source, &home)?;
        Ok(Arc::new(source))
    };
    let source = site.service.host().blocking(survey).await.map_err(|error| site.refusal(error))?;
    let cost = site.service.cost_of(&source).await.map_err(|error| site.refusal(error))?;
    let (surveyed, due) = (source.clone(), cost.as_ref().map(|cost| cost.due));
    let summarise = move || -> Result<_> {
        let mut summary = Vec::new();
        shelf_summary::write_json(&surveyed, status.lane, cost.as_ref(), &mut summary)?;
        let summary = RawValue::from_string(String::from_utf8(summary)?)?;
        let paths = surveyed.folder().map(|survey| paths_in(&survey.manifest));
        Ok(Review { id: random_id(), paths, summary, caution: cost.and_then(|cost| cost.caution) })
    };
    let review = site.service.host().blocking(summarise).await;
    let review = review.map_err(|error| site.refusal(error))?;
    *site.reviewed.lock() =
        Some(Reviewed { id: review.id.clone(), source, entries: Arc::default(), hidden, due });
    Ok(Json(review))
}

/// Starts the publish, or names what has changed since the summary.
pub async fn publish(site: Shared, Json(named): Json<Named>) -> Answer {
    let reviewed = site.reviewed.lock().take_if(|reviewed| reviewed.id == named.id);
    let Reviewed { source, hidden, due, .. } = reviewed.ok_or(Refusal::new(OUTDATED))?;
    let surveyed = source.clone();
    match site.service.host().blocking(move || surveyed.ensure_unchanged()).await {
        Err(SourceError::Changed(path) | SourceError::Removed(path)) => {
            return Ok(Json(json!({ "changed": printable_path(&path) })));
        }
        result => result.map_err(|error| site.refusal(error))?,
    }
    // An earlier try may have been finished or forgotten meanwhile.
    let cost = site.service.cost_of(&source).await.map_err(|error| site.refusal(error))?;
    if cost.map(|cost| cost.due) > due {
        return Ok(Json(json!({ "changed": "its cost" })));
    }
    let content = source.size().unwrap_or_default();
    let files = source
        .folder()
        .map_or(content, |survey| survey.manifest.entries().iter().filter_map(Entry::size).sum());
    let size = Size { content, files, stored: None };
    site.transfers.add(&site, Job::Publish { source, hidden, stand_out: named.stand_out }, size)?;
    Ok(Json(json!({})))
}

impl Site {
    /// What the summary with this id describes, for a preview.
    pub fn reviewed_source(&self, id: &str) -> Result<(Arc<Source>, Arc<Entries>), Refusal> {
        let reviewed = self.reviewed.lock();
        let reviewed = reviewed.as_ref().filter(|reviewed| reviewed.id == id);
        reviewed.map(|it| (it.source.clone(), it.entries.clone())).ok_or(Refusal::new(OUTDATED))
    }
}

/// A key or an address as the rows of a QR code.
pub async fn qr(site: Shared, Json(pasted): Json<Pasted>) -> Answer {
    // Capitals make a smaller code.
    let text = Zeroizing::new(pasted.text.to_uppercase());
    let code = QrCode::with_error_correction_level(text, EcLevel::M);
    let code = code.map_err(|error| site.refusal(error))?;
    let dark: Vec<_> = code.to_colors().into_iter().map(|colour| colour == Color::Dark).collect();
    Ok(Json(json!(dark.chunks(code.width()).collect::<Vec<_>>())))
}

/// The check skips empty files and subfolders, but their names are published too.
fn paths_in(manifest: &Manifest) -> Vec<String> {
    let path = |entry: &Entry| {
        printable(manifest.path(entry)) + if entry.size().is_some() { "" } else { "/" }
    };
    manifest.entries().iter().map(path).collect()
}
