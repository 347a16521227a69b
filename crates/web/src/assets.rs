//! The page's own files, built into the program.

use axum::{Router, http::header::CONTENT_TYPE, routing::get};

const SCRIPT: &str = "text/javascript; charset=utf-8";

const FILES: [(&str, &str, &str); 10] = [
    ("/", "text/html; charset=utf-8", include_str!("../assets/index.html")),
    ("/page.css", "text/css; charset=utf-8", include_str!("../assets/page.css")),
    ("/lantern.svg", "image/svg+xml", include_str!("../assets/lantern.svg")),
    ("/main.js", SCRIPT, include_str!("../assets/main.js")),
    ("/api.js", SCRIPT, include_str!("../assets/api.js")),
    ("/view.js", SCRIPT, include_str!("../assets/view.js")),
    ("/fetch.js", SCRIPT, include_str!("../assets/fetch.js")),
    ("/publish.js", SCRIPT, include_str!("../assets/publish.js")),
    ("/picker.js", SCRIPT, include_str!("../assets/picker.js")),
    ("/transfers.js", SCRIPT, include_str!("../assets/transfers.js")),
];

pub fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |routes, (path, kind, text)| {
        routes.route(path, get(async move || ([(CONTENT_TYPE, kind)], text)))
    })
}
