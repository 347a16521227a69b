//! Publishing from the page: a summary first, then exactly what was summarised.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use axum::Json;
use qrcode::{Color, EcLevel, QrCode};
use serde::{Deserialize, Serialize};
use serde_json::{json, value::RawValue};
use shelf_browse::Link;
use shelf_client::{Cost, status::Notice};
use shelf_format::{
    folder::Entry,
    printable::{printable, printable_path},
};
use shelf_reading::{Pasted, Preview};
use shelf_sdk::{
    Service,
    source::{Choice, Excludes, Source, SourceError, Steps},
};
use zeroize::Zeroizing;

use super::{
    api::{Answer, Refusal, Shared},
    owner::InReview,
    picker::Place,
    random_id,
    transfers::{Job, Size},
};

const PATHS_AT_ONCE: usize = 200;
/// A million rows would take 300 MB here, and more in the browser.
const PLAIN_FILES_MAX: usize = 50_000;

pub struct Reviewed {
    id: String,
    source: Arc<Source>,
    _preview: Arc<Preview>,
    selection: Arc<Selection>,
    /// The tokens that the summary said it would cost.
    due: Option<u32>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Selection {
    place: Place,
    hidden: bool,
    #[serde(default)]
    excludes: Vec<String>,
    #[serde(default)]
    allow_keys_in: Vec<String>,
    #[serde(default)]
    no_index: bool,
    /// A text with the key of the edition before this one.
    base: Option<Zeroizing<String>>,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Review {
    id: String,
    /// For a folder, the number of its files, and that with its subfolders too.
    /// The fastest that the summary's time counts on.
    lane: String,
    counts: Option<(usize, usize)>,
    /// The patterns that leave nothing out, and may be mistyped.
    idle_excludes: Vec<String>,
    /// The name of the edition before this one.
    base: Option<String>,
    /// What `publish --json` prints.
    summary: Box<RawValue>,
    /// The warning of tokens that stand out, which the user must agree to by itself.
    caution: Option<Notice>,
    cost: Option<Notice>,
}

#[derive(Deserialize)]
pub struct PathsWanted {
    id: String,
    from: usize,
}

#[derive(Deserialize)]
pub struct Named {
    id: String,
    /// Whether the user has agreed to spend tokens that stand out.
    #[serde(default, rename = "standsOut")]
    stand_out: bool,
}

pub async fn review(site: Shared, Json(selection): Json<Selection>) -> Answer<Review> {
    let (status, selection, steps) = (site.service.status(), Arc::new(selection), Steps::default());
    site.steps.lock().clone_from(&steps);
    let surveyed = survey(&site.service, selection.clone(), steps).await;
    let (source, base) = surveyed.map_err(|error| site.refusal(error))?;
    let cost = site.service.cost_of(&source).await.map_err(|error| site.refusal(error))?;
    let (surveyed, due) = (source.clone(), cost.as_ref().map(|cost| cost.due));
    let pace = shelf_summary::Pace { lane: status.lane, hold: site.service.status().hold };
    let summarise = move || -> Result<_> {
        let mut summary = Vec::new();
        shelf_summary::write_json(&surveyed, pace, cost.as_ref(), PLAIN_FILES_MAX, &mut summary)?;
        let summary = RawValue::from_string(String::from_utf8(summary)?)?;
        let entries = surveyed.folder().map(|survey| survey.manifest.entries());
        let counts = entries.map(|all| (all.iter().filter_map(Entry::size).count(), all.len()));
        let idle = surveyed.folder().into_iter().flat_map(|it| it.idle_excludes(surveyed.path()));
        let idle_excludes = idle.map(printable).collect();
        let caution = cost.as_ref().and_then(Cost::caution_notice);
        let cost = cost.as_ref().map(Cost::notice);
        let lane = pace.publish(surveyed.size().unwrap_or(0)).1.to_string();
        Ok(Review { id: random_id(), lane, counts, idle_excludes, base, summary, caution, cost })
    };
    let review = site.service.host().blocking(summarise).await;
    let review = review.map_err(|error| site.refusal(error))?;
    let _preview = site.room.preview(review.id.clone(), Box::new(InReview(source.clone())));
    *site.reviewed.lock() =
        Some(Reviewed { id: review.id.clone(), source, _preview, selection, due });
    Ok(Json(review))
}

/// Reads and checks what was selected. Also gives the name of its base.
async fn survey(
    service: &Service,
    selection: Arc<Selection>,
    steps: Steps,
) -> Result<(Arc<Source>, Option<String>)> {
    let (status, home) = (service.status(), service.home().clone());
    ensure!(
        status.has_pass,
        Notice::new("error-ask-for-a-pass", "publishing needs a pass. Ask a steward for one")
    );
    let excludes = Excludes::new(&selection.excludes)?;
    let may_hold_keys = Excludes::new(&selection.allow_keys_in)?;
    let (mut base, mut base_name) = (None, None);
    if let Some(text) = &selection.base {
        let no_base = || Notice::new("error-bad-base", "cannot use the earlier edition");
        let key = Link::find(text).with_context(no_base)?.key;
        let browser = service.browse(&key).await.with_context(no_base)?;
        base_name = Some(printable(&browser.publication().about().name));
        base = Some((
            key,
            browser.publication().base().await.with_context(no_base)?,
            browser.index_numbers().await.with_context(no_base)?,
        ));
    }
    let survey = move || -> Result<_> {
        let choice =
            Choice { hidden: selection.hidden, excludes, may_hold_keys, ..Choice::default() };
        let mut source = Source::survey_with(&selection.place.clone().into_path(), choice, &steps)?;
        let neither = "that is neither a file nor a folder. Choose another";
        source.size().context(Notice::new("error-neither-file-nor-folder", neither))?;
        if let Some((key, pieces, numbers)) = base {
            source.set_base(&key, pieces, numbers)?;
        }
        if selection.no_index {
            source.leave_unindexed();
        }
        shelf_summary::refuse_packed_secrets(&source, &home)?;
        source.build_index(&home)?;
        Ok((Arc::new(source), base_name))
    };
    service.host().blocking(survey).await
}

/// Starts the publish, or names what has changed since the summary.
pub async fn publish(site: Shared, Json(named): Json<Named>) -> Answer {
    let reviewed = site.reviewed.lock().take_if(|reviewed| reviewed.id == named.id);
    let Reviewed { source, selection, due, .. } =
        reviewed.ok_or(Refusal::new(Preview::OUTDATED))?;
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
        return Ok(Json(json!({ "changed": "its cost", "isDearer": true })));
    }
    let content = source.size().unwrap_or_default();
    let files = source.folder().map_or(content, |survey| survey.manifest.content_bytes());
    let size = Size { content, files, stored: None };
    site.transfers.add(
        &site,
        Job::Publish { source, selection, stand_out: named.stand_out },
        size,
    )?;
    Ok(Json(json!({})))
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

/// Some of the paths that will go. The check skips empty files and subfolders, but their names are
/// published too.
pub async fn paths(site: Shared, Json(wanted): Json<PathsWanted>) -> Answer<Vec<String>> {
    let source = reviewed_source(&site, &wanted.id)?;
    let manifest = &source.folder().ok_or(Refusal::new(Preview::OUTDATED))?.manifest;
    let path = |entry: &Entry| {
        printable(manifest.path(entry)) + if entry.size().is_some() { "" } else { "/" }
    };
    Ok(Json(manifest.entries().iter().skip(wanted.from).take(PATHS_AT_ONCE).map(path).collect()))
}

/// What the summary with this `id` is of, unless a newer one has replaced it.
pub fn reviewed_source(site: &Shared, id: &str) -> Result<Arc<Source>, Refusal> {
    let source = site.reviewed.lock().as_ref().filter(|it| it.id == id).map(|it| it.source.clone());
    source.ok_or(Refusal::new(Preview::OUTDATED))
}
