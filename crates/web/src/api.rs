//! The page's requests. Each is a POST of JSON, so that no key, name or path enters a URL.

use std::sync::Arc;

use axum::{
    Extension, Json, Router,
    extract::{DefaultBodyLimit, Path, State},
    http::{StatusCode, header::CONTENT_TYPE},
    middleware::from_fn_with_state,
    response::{IntoResponse, Response},
    routing::{get, post},
};
use serde::Deserialize;
use serde_json::{Value, json, value::RawValue};
use shelf_client::status::Notice;
use shelf_reading::Cause;

use super::{
    Site, assets, gate, notices, overview, peer::Caller, picker, posting, publishing, settings,
    stream, transfers, unfinished, waiting,
};

/// Room for a whole pasted message.
pub const BODY_BYTES_MAX: usize = 1 << 20;

pub type Shared = State<Arc<Site>>;
pub type Answer<T = Value> = Result<Json<T>, Refusal>;

/// A message for the user, with a next step.
pub struct Refusal(pub StatusCode, pub Notice);

pub fn routes(site: &Arc<Site>) -> Router {
    Router::new()
        .route("/api/state", post(overview::state))
        .route("/api/stop", post(overview::stop))
        .route("/api/refresh-allowance", post(overview::refresh_allowance))
        .route("/api/saved-share", post(transfers::saved_share))
        .route("/api/save", post(transfers::save))
        .route("/api/steer", post(transfers::steer))
        .route("/api/unfinished", post(unfinished::list))
        .route("/api/unfinished-publishing", post(unfinished::publishing))
        .route("/api/forget-publishing", post(unfinished::forget_publishing))
        .route("/api/remove-unfinished", post(unfinished::remove))
        .route("/api/browse", post(picker::browse))
        .route("/api/save-in", post(picker::save_in))
        .route("/api/review", post(publishing::review))
        .route("/api/review-paths", post(publishing::paths))
        .route("/api/clean", post(super::cleaning::clean))
        .route("/api/publish", post(publishing::publish))
        .route("/api/qr", post(publishing::qr))
        .route("/api/keep", post(settings::keep))
        .route("/api/bridges", post(settings::bridges))
        .route("/api/feed", post(posting::describe))
        .route("/api/feed-entries", post(posting::entries))
        .route("/api/create-feed", post(posting::create))
        .route("/api/review-post", post(posting::review))
        .route("/api/post", post(posting::post))
        .route("/api/{call}", post(read))
        .route_layer(from_fn_with_state(site.clone(), waiting::answer_soon))
        .route_layer(from_fn_with_state(site.clone(), gate::require_token))
        .route("/api/enter", post(enter))
        // A video element sends no token. The item's random id, which took one to get, stands in.
        .route("/file/{item}", get(stream::send))
        .merge(assets::routes())
        .layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
        .layer(from_fn_with_state(site.clone(), gate::guard))
        .with_state(site.clone())
}

/// The calls that the site has too.
async fn read(
    site: Shared,
    Path(call): Path<String>,
    Json(body): Json<Box<RawValue>>,
) -> Result<Response, Refusal> {
    let reply = site.room.clone().call(&call, body.get()).await?;
    Ok(([(CONTENT_TYPE, "application/json")], reply).into_response())
}

#[derive(Deserialize)]
struct Entry {
    ticket: String,
}

async fn enter(
    site: Shared,
    Extension(caller): Extension<Caller>,
    Json(entry): Json<Entry>,
) -> Answer {
    let host = site.service.host();
    if !site.gate.knows(&entry.ticket) || !host.blocking(move || caller.may_be_us()).await {
        return Err(Refusal::locked());
    }
    let (token, countersign) = site.gate.redeem(&entry.ticket).ok_or_else(Refusal::locked)?;
    Ok(Json(json!({ "token": token, "countersign": countersign })))
}

impl Refusal {
    /// `code` names a message of the page's catalogue.
    pub fn new(code: &'static str) -> Self {
        shelf_reading::Refusal::new(code).into()
    }

    pub fn with(self, name: &'static str, value: String) -> Self {
        Self(self.0, self.1.with(name, value))
    }

    pub fn locked() -> Self {
        let advice = "this link has been used or is too old. Run `lanternshelf open` for a new one";
        Self(StatusCode::UNAUTHORIZED, Notice::new("error-link-used", advice))
    }
}

impl From<shelf_reading::Refusal> for Refusal {
    fn from(refusal: shelf_reading::Refusal) -> Self {
        let status = match refusal.cause {
            Cause::Failed | Cause::Outage => StatusCode::BAD_REQUEST,
            Cause::NotFound => StatusCode::NOT_FOUND,
            Cause::Malformed => StatusCode::UNPROCESSABLE_ENTITY,
        };
        Self(status, refusal.notice)
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let Self(status, Notice { code, args, text }) = self;
        (status, Json(json!({ "error": text, "code": code, "args": args }))).into_response()
    }
}

impl Site {
    /// A failure of the client, in the words that the commands use too.
    pub fn refusal(&self, error: impl Into<anyhow::Error>) -> Refusal {
        self.explain(error).into()
    }

    /// The same, with its cause.
    pub fn explain(&self, error: impl Into<anyhow::Error>) -> shelf_reading::Refusal {
        self.room.refusal_by(error.into(), notices::notice_of)
    }
}
