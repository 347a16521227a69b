//! What the page asks for again and again: the connection, its cost and the transfers.

use axum::Json;
use rustix::process::{Signal, getpid, kill_process};
use serde_json::{Value, json};
use shelf_net::{host::Pool, lane::Lane};
use shelf_sdk::monthly_bytes;

use super::{api::Shared, names};

/// Lets the reply leave before the client ends.
const STOP_DELAY: std::time::Duration = std::time::Duration::from_millis(200);

pub async fn state(site: Shared) -> Json<Value> {
    let status = site.service.status();
    let lane = |lane: Lane| json!({ "name": lane, "rate": lane.down_rate(), "monthlyBytes": monthly_bytes(lane) });
    Json(json!({
        "state": status.state,
        "warnings": status.warnings(),
        "lane": lane(status.lane),
        "lanes": Lane::ALL.map(lane),
        "proxied": status.socks5.is_some(),
        "hasPass": status.has_pass,
        "downloads": names::familiar(&site.downloads.lock()),
        "transfers": site.transfers.views(),
    }))
}

/// Ends the client as `client stop` does.
pub async fn stop(site: Shared) -> Json<()> {
    site.service.host().spawn(Pool::Work, async {
        tokio::time::sleep(STOP_DELAY).await;
        let _ = kill_process(getpid(), Signal::TERM);
    });
    Json(())
}
