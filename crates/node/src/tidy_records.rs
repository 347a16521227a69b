//! Erases, in the background, what a disk of records shows of their history (R14).

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use shelf_net::host::{Host, Pool};
use shelf_store::Records;
use tokio::time::{Instant, sleep};

const PAUSE: Duration = Duration::from_secs(60);

/// Call it once the records that are outdated have been forgotten.
pub fn start(host: &Host, records: &Arc<Mutex<Records>>) {
    let (own_host, records) = (host.clone(), records.clone());
    host.spawn(Pool::Work, async move {
        let mut pause = PAUSE;
        loop {
            sleep(pause).await;
            let (records, began) = (records.clone(), Instant::now());
            let has_more = own_host.blocking(move || records.lock().tidy()).await;
            // It leaves half of the disk's time to writes, which raise the alarm if the disk fails.
            pause = if has_more.unwrap_or(false) { began.elapsed().min(PAUSE) } else { PAUSE };
        }
    });
}
