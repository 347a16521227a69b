//! A file's verified bytes over HTTP, for the page's viewers and the browser's own downloads.

use std::{ops::Range, sync::Arc};

use axum::{
    body::Body,
    extract::{Path, Query},
    http::{HeaderMap, StatusCode, header},
    response::{IntoResponse, Response},
};
use futures::{StreamExt, stream};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;
use shelf_browse::BrowseError;
use shelf_client::status::Notice;
use shelf_reading::Choice;

use super::{
    api::{Refusal, Shared},
    names,
};

/// If a browser ever showed a file as a page, it would have no origin and could load nothing.
const FILE_POLICY: &str = "sandbox; default-src 'none'; frame-ancestors 'none'";

/// Each keeps one of the browser's six connections, and the page itself needs one.
pub const STREAMS_MAX: usize = 5;
const CROWDED: &str = "too many files are on their way to the browser. Use Save, or close a tab";

#[derive(Deserialize)]
pub struct Which {
    entry: Option<usize>,
    /// Whether the browser is saving the file, and not showing it.
    #[serde(default)]
    download: bool,
}

#[derive(Debug, PartialEq, Eq)]
enum Wanted {
    Whole,
    Part(Range<u64>),
    PastTheEnd,
}

/// The length is always sent, so a stream that fails later shows as a failed download.
pub async fn send(
    site: Shared,
    Path(id): Path<String>,
    Query(which): Query<Which>,
    headers: HeaderMap,
) -> Result<Response, Refusal> {
    let (item, file) = site.room.chosen_file(&Choice { item: id, entry: which.entry }).await?;
    let (size, save_name) = (file.size(), names::save_name(file.name()));
    let asked = headers.get(header::RANGE).and_then(|value| value.to_str().ok());
    let (status, range) = match asked.and_then(|asked| wanted(asked, size)).unwrap_or(Wanted::Whole)
    {
        Wanted::Whole => (StatusCode::OK, 0..size),
        Wanted::Part(range) => (StatusCode::PARTIAL_CONTENT, range),
        Wanted::PastTheEnd => {
            let extent = [(header::CONTENT_RANGE, format!("bytes */{size}"))];
            return Ok((StatusCode::RANGE_NOT_SATISFIABLE, extent).into_response());
        }
    };

    let counted = (site.streams.clone(), which.download.then(|| site.browser_downloads.clone()));
    if Arc::strong_count(&site.streams) - 1 > STREAMS_MAX {
        return Err(Refusal(
            StatusCode::SERVICE_UNAVAILABLE,
            Notice::new("error-too-many-streams", CROWDED),
        ));
    }
    let failure = |error: BrowseError| Refusal(StatusCode::BAD_GATEWAY, site.refusal(error).1);
    let mut pieces = item.content(&file).await.map_err(failure)?.part(range.clone()).stream();
    let first = pieces.next().await.transpose().map_err(|error| failure(error.into()))?;
    let name = utf8_percent_encode(&save_name, NON_ALPHANUMERIC);
    let described = [
        (header::CONTENT_TYPE, names::presentation(&save_name).1.to_owned()),
        (header::CONTENT_LENGTH, (range.end - range.start).to_string()),
        (header::CONTENT_DISPOSITION, format!("attachment; filename*=UTF-8''{name}")),
        (header::CONTENT_SECURITY_POLICY, FILE_POLICY.to_owned()),
        (header::ACCEPT_RANGES, "bytes".to_owned()),
        // An id and an entry always lead to the same bytes, so a browser may resume.
        (header::ETAG, "\"immutable\"".to_owned()),
    ];
    let extent = (status == StatusCode::PARTIAL_CONTENT).then(|| {
        [(header::CONTENT_RANGE, format!("bytes {}-{}/{size}", range.start, range.end - 1))]
    });
    let pieces = pieces.inspect(move |_| {
        let _until_the_body_ends = &counted;
    });
    let body = Body::from_stream(stream::iter(first.map(Ok)).chain(pieces));
    Ok((status, described, extent, body).into_response())
}

/// `None` for anything but one well-formed range, which HTTP lets us answer with the whole.
fn wanted(header: &str, size: u64) -> Option<Wanted> {
    let (unit, range) = header.split_once('=')?;
    let (first, last) =
        range.trim().split_once('-').filter(|_| unit.eq_ignore_ascii_case("bytes"))?;
    let number = |text: &str| {
        let digits = !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit());
        digits.then(|| text.parse().unwrap_or(u64::MAX))
    };
    let range = match (first, last) {
        ("", tail) => size.saturating_sub(number(tail)?)..size,
        (first, "") => number(first)?..size,
        (first, last) if number(first)? > number(last)? => return None,
        (first, last) => number(first)?..number(last)?.saturating_add(1).min(size),
    };
    Some(match range {
        _ if size == 0 => Wanted::Whole,
        range if range.is_empty() => Wanted::PastTheEnd,
        range => Wanted::Part(range),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_are_clamped_refused_or_ignored() {
        let huge = "bytes=90-99999999999999999999999";
        for (header, range) in [
            ("bytes=0-0", 0..1),
            ("bytes=-7", 93..100),
            ("Bytes=5-", 5..100),
            (huge, 90..100),
            ("bytes=-500", 0..100),
        ] {
            assert_eq!(wanted(header, 100), Some(Wanted::Part(range)));
        }
        for header in ["bytes=100-", "bytes=100-200", "bytes=-0"] {
            assert_eq!(wanted(header, 100), Some(Wanted::PastTheEnd));
        }
        for header in ["bytes=5-4", "bytes=-", "bytes=0-1,5-6", "lines=0-1", "bytes=+1-2", ""] {
            assert_eq!(wanted(header, 100), None);
        }
    }
}
