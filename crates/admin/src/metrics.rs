//! The Prometheus endpoint of a server or steward.

use std::{
    collections::BTreeMap,
    future::pending,
    net::{IpAddr, SocketAddr},
};

use anyhow::{Context, Result, ensure};
use axum::{
    Router,
    http::{HeaderMap, StatusCode, header, uri::Authority},
    routing::get,
};
use tokio::net::TcpListener;

pub const PREFIX: &str = "lanternshelf";
const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Whether metrics may be served at `address`.
pub fn check(address: Option<SocketAddr>) -> Result<()> {
    ensure!(
        address.is_none_or(|address| address.ip().is_loopback()),
        "metrics must listen on a loopback address, since they show when the server is busy"
    );
    Ok(())
}

pub async fn listen(address: Option<SocketAddr>) -> Result<Option<TcpListener>> {
    let Some(address) = address else { return Ok(None) };
    let failed = || format!("cannot serve metrics on {address}. Choose another port");
    TcpListener::bind(address).await.map(Some).with_context(failed)
}

/// Answers each request with `text`. With no listener it only waits.
pub async fn serve(
    listener: Option<TcpListener>,
    text: impl Fn() -> String + Clone + Send + Sync + 'static,
) -> Result<()> {
    let Some(listener) = listener else { return pending().await };
    let answer = async move |headers: HeaderMap| {
        let text = names_this_machine(&headers).then(&text);
        text.map(|text| ([(header::CONTENT_TYPE, CONTENT_TYPE)], text)).ok_or(StatusCode::FORBIDDEN)
    };
    Ok(axum::serve(listener, Router::new().route("/metrics", get(answer))).await?)
}

/// Each sample by its name, less [`PREFIX`].
pub fn samples(text: &str) -> BTreeMap<String, serde_json::Number> {
    let sample = |line: &str| {
        let (name, value) = line.strip_prefix(PREFIX)?.strip_prefix('_')?.rsplit_once(' ')?;
        Some((name.to_owned(), value.parse().ok()?))
    };
    text.lines().filter_map(sample).collect()
}

/// A web page could otherwise point its own name at loopback, and watch the counters move.
fn names_this_machine(headers: &HeaderMap) -> bool {
    let named =
        headers.get(header::HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    named.is_some_and(|named| {
        let address = named.host().trim_matches(['[', ']']).parse::<IpAddr>();
        named.host() == "localhost" || address.is_ok_and(|address| address.is_loopback())
    })
}
