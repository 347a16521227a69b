//! Takes in the records that a disk would not give at the start, once it does.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use shelf_net::host::{Host, Pool};
use shelf_store::Records;
use tokio::time::sleep;

const RETRY_PAUSE: Duration = Duration::from_secs(30);

/// Calls `take_in` with each batch of such records, until every page has been read.
pub fn watch<F: Future<Output = ()> + Send>(
    host: &Host,
    records: &Arc<Mutex<Records>>,
    take_in: impl Fn(Vec<Bytes>) -> F + Send + 'static,
) {
    if records.lock().is_read() {
        return;
    }
    let (own, records) = (host.clone(), records.clone());
    host.spawn(Pool::Work, async move {
        loop {
            sleep(RETRY_PAUSE).await;
            let records = records.clone();
            let read = move || {
                let mut records = records.lock();
                (records.read_rest().unwrap_or_default(), records.is_read())
            };
            let (found, is_read) = own.blocking(read).await;
            if !found.is_empty() {
                let taken = take_in(found);
                taken.await;
            }
            if is_read {
                return;
            }
        }
    });
}
