//! The Prometheus endpoint of a server or steward.

use std::{
    collections::{BTreeMap, VecDeque},
    future::pending,
    net::{IpAddr, SocketAddr},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use axum::{
    Router,
    http::{HeaderMap, StatusCode, header, uri::Authority},
    routing::get,
};
use hyper::server::conn::http1;
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use prometheus_client::{metrics::gauge::ConstGauge, registry::Registry};
use tokio::{
    net::TcpListener,
    task::JoinHandle,
    time::{sleep, timeout},
};

pub const PREFIX: &str = "lanternshelf";
const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// One more ends the oldest, so that idle connections cannot keep a scrape out.
const CONNECTIONS_MAX: usize = 32;
const REQUEST_BYTES_MAX: usize = 16 << 10;
/// A connection carries one request, and ends after this long whatever it has sent or read.
const CONNECTION_LIFE: Duration = Duration::from_secs(10);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// When this process started. A rule counts its changes, since a scrape can miss a short gap.
#[derive(Clone, Copy)]
pub struct StartTime(i64);

impl StartTime {
    pub fn now() -> Self {
        Self(UNIX_EPOCH.elapsed().map_or(0, |it| it.as_secs() as i64))
    }

    pub fn register(self, registry: &mut Registry) {
        let help = "When the process started, since 1970";
        registry.register("start_time_seconds", help, ConstGauge::new(self.0));
    }
}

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
    let routes = TowerToHyperService::new(Router::new().route("/metrics", get(answer)));
    let mut open = VecDeque::<JoinHandle<_>>::new();
    loop {
        let Ok((socket, _)) = listener.accept().await else {
            sleep(ACCEPT_RETRY).await;
            continue;
        };
        open.retain(|it| !it.is_finished());
        if open.len() == CONNECTIONS_MAX {
            open.pop_front().inspect(JoinHandle::abort);
        }
        let connection = http1::Builder::new()
            .keep_alive(false)
            .max_buf_size(REQUEST_BYTES_MAX)
            .serve_connection(TokioIo::new(socket), routes.clone());
        open.push_back(tokio::spawn(timeout(CONNECTION_LIFE, connection)));
    }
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
