//! Lets a slow request give up its connection. A browser has only six for all of the page's tabs.
//!
//! The page names such a request. While it is told "not yet", it sends the request again, and waits
//! for the same work.

use std::{collections::HashMap, time::Duration};

use axum::{
    body::to_bytes,
    extract::Request,
    http::{HeaderValue, StatusCode},
    middleware::Next,
    response::{IntoResponse, Response},
};
use parking_lot::Mutex;
use shelf_net::host::{Pool, Task};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use super::api::{BODY_BYTES_MAX, Shared};

const NAME_HEADER: &str = "waiting-for";
/// How long a request keeps its connection.
const HOLD: Duration = Duration::from_millis(500);
/// Work that nobody has come back for is cancelled. A late request starts it anew.
const ABANDONED_AFTER: Duration = Duration::from_secs(10);

/// The work whose requests have been told "not yet", each with the timer that ends it.
#[derive(Default)]
pub struct Waiting(Mutex<HashMap<HeaderValue, (Work, Task)>>);

/// Dropping this cancels the work, as happens when its request is cancelled.
struct Work {
    response: oneshot::Receiver<Response>,
    _task: Task,
}

pub async fn answer_soon(site: Shared, request: Request, next: Next) -> Response {
    let Some(name) = request.headers().get(NAME_HEADER).cloned() else {
        return next.run(request).await;
    };
    // A connection whose request was left unread would be closed.
    let (head, body) = request.into_parts();
    let Ok(body) = to_bytes(body, BODY_BYTES_MAX).await else {
        return StatusCode::PAYLOAD_TOO_LARGE.into_response();
    };
    let (host, earlier) = (site.service.host(), site.waiting.0.lock().remove(&name));
    let mut work = earlier.map(|(work, _)| work).unwrap_or_else(|| {
        let ((done, response), request) =
            (oneshot::channel(), Request::from_parts(head, body.into()));
        let run = async move { drop(done.send(next.run(request).await)) };
        Work { response, _task: host.spawn_owned(Pool::Work, run) }
    });
    if let Ok(response) = timeout(HOLD, &mut work.response).await {
        return response.unwrap_or_else(|_| StatusCode::SERVICE_UNAVAILABLE.into_response());
    }
    let (later, abandoned) = (site.0.clone(), name.clone());
    let timer = host.spawn_owned(Pool::Work, async move {
        sleep(ABANDONED_AFTER).await;
        later.waiting.0.lock().remove(&abandoned);
    });
    site.waiting.0.lock().insert(name, (work, timer));
    StatusCode::ACCEPTED.into_response()
}
