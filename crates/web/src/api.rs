//! The page's requests. Each is a POST of JSON, so that no key, name or path enters a URL.

use std::sync::Arc;

use axum::{
    Extension, Json, Router,
    extract::{DefaultBodyLimit, State},
    http::StatusCode,
    middleware::from_fn_with_state,
    response::{IntoResponse, Response},
    routing::{get, post},
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    Site, article, assets, documents, gate, listing, overview, pdf, peer::Caller, picker, posting,
    publishing, search, shelf, stories, stream, transfers, unfinished, waiting,
};

/// Room for a whole pasted message.
pub const BODY_BYTES_MAX: usize = 1 << 20;

pub type Shared = State<Arc<Site>>;
pub type Answer<T = Value> = Result<Json<T>, Refusal>;

/// A message for the user, with a next step.
pub struct Refusal(pub StatusCode, pub String);

pub fn routes(site: &Arc<Site>) -> Router {
    Router::new()
        .route("/api/state", post(overview::state))
        .route("/api/stop", post(overview::stop))
        .route("/api/refresh-allowance", post(overview::refresh_allowance))
        .route("/api/find", post(shelf::find))
        .route("/api/open", post(shelf::open))
        .route("/api/arrived", post(shelf::arrived))
        .route("/api/saved-share", post(shelf::saved_share))
        .route("/api/close", post(shelf::close))
        .route("/api/files", post(listing::files))
        .route("/api/top", post(listing::top))
        .route("/api/locate", post(listing::locate))
        .route("/api/link", post(shelf::link))
        .route("/api/search", post(search::results))
        .route("/api/snippet", post(search::snippet))
        .route("/api/front", post(article::front))
        .route("/api/article", post(article::article))
        .route("/api/article-file", post(article::used_file))
        .route("/api/document", post(documents::show))
        .route("/api/pdf", post(pdf::page))
        .route("/api/pdf-texts", post(pdf::texts))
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
        .route("/api/publish", post(publishing::publish))
        .route("/api/qr", post(publishing::qr))
        .route("/api/stories", post(stories::list))
        .route("/api/item-stories", post(stories::of_item))
        .route("/api/mark-read", post(stories::mark_read))
        .route("/api/follow", post(stories::follow))
        .route("/api/unfollow", post(stories::unfollow))
        .route("/api/keep", post(stories::keep))
        .route("/api/feed", post(posting::describe))
        .route("/api/feed-entries", post(posting::entries))
        .route("/api/create-feed", post(posting::create))
        .route("/api/review-post", post(posting::review))
        .route("/api/post", post(posting::post))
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
    pub fn new(message: impl Into<String>) -> Self {
        Self(StatusCode::BAD_REQUEST, message.into())
    }

    pub fn locked() -> Self {
        let advice = "this link has been used or is too old. Run `lanternshelf open` for a new one";
        Self(StatusCode::UNAUTHORIZED, advice.into())
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        (self.0, Json(json!({ "error": self.1 }))).into_response()
    }
}

impl Site {
    /// A failure of the client, in the words that the commands use too.
    pub fn refusal(&self, error: impl Into<anyhow::Error>) -> Refusal {
        Refusal::new(self.service.explain(&*error.into()))
    }
}
