//! The page's own files, built into the program.

use axum::{Router, http::header::CONTENT_TYPE, routing::get};

/// Each file's address and text.
macro_rules! files {
    ($($name:literal)*) => { [$((concat!("/", $name), include_str!(concat!("../assets/", $name)))),*] };
}

pub fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let files = files!(
        "index.html" "page.css" "lantern.svg"
        "article.css" "article.html" "article.js" "article-files.js" "article-links.js"
        "article-presses.js" "article-quirks.html" "bridges.js" "http.js" "locked.js" "reader.js"
        "cut-short.js" "documents.css" "pdf-find.js" "pdf-text.js" "zoom.js"
        "arriving.js" "publish-options.js" "documents.js" "tables.js" "prose.js" "article-imports.js" "folders.css" "places.js" "results.js"
        "back.js" "seen.js" "feeds.js" "following.js" "stories.css" "story-row.js" "waits.js"
        "allowance.js" "api.js" "format.js" "input.js" "item.js" "keeping.js" "key.js"
        "listing.js" "lookup.js" "main.js" "pdf.js" "picker.js" "post.js" "post-form.js" "publish.js"
        "question.js" "state.js" "stop.js" "stories.js" "story.js" "summary.js" "tabs.js"
        "transfers.js" "unfinished.js" "view.js" "viewer.js" "player.js" "links.js" "field.js"
        "film/container.js" "film/demuxer.js" "film/feeder.js" "film/mp3.js" "film/mp4.js" "film/mp4-boxes.js"
        "film/mp3-frames.js" "film/mp4-samples.js" "film/outlook.js" "film/read-ahead.js" "film/ebml.js" "film/webm.js" "film/webm-clusters.js" "film/worker.js"
        "detail-kinds.js" "failure.js" "language.js" "language-choice.js" "phrases.js" "marks.js" "review-words.js"
        "languages/ar.ftl" "languages/en.ftl" "languages/es.ftl"
        "languages/fa.ftl" "languages/ru.ftl" "languages/zh.ftl"
        "vendor/fluent/LICENSE" "vendor/fluent/builtins.js" "vendor/fluent/bundle.js" "vendor/fluent/index.js"
        "vendor/fluent/memoizer.js" "vendor/fluent/resolver.js" "vendor/fluent/resource.js"
        "vendor/fluent/scope.js" "vendor/fluent/types.js"
        "vendor/mp4box/LICENSE" "vendor/mp4box/mp4box.all.mjs" "vendor/mp4box/styp-9TIZZDLN.mjs"
        "vendor/mp4box/rolldown-runtime-w6R9maHv.mjs"
    );
    files.into_iter().fold(Router::new(), |routes, (path, text)| {
        let (path, kind) = match path.rsplit('.').next() {
            Some("html") => (path.trim_end_matches("index.html"), "text/html; charset=utf-8"),
            Some("css") => (path, "text/css; charset=utf-8"),
            Some("svg") => (path, "image/svg+xml"),
            Some("js" | "mjs") => (path, "text/javascript; charset=utf-8"),
            _ => (path, "text/plain; charset=utf-8"),
        };
        routes.route(path, get(async move || ([(CONTENT_TYPE, kind)], text)))
    })
}
