//! Takes in the records that a disk would not give at the start, once it does.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use shelf_net::host::Pool;
use shelf_store::Records;
use tokio::time::sleep;

use crate::spread::{self, Set};

/// Ends a status's line about records that the disk has not given since the start.
pub const UNREAD_RECORDS: &str = "pages of `notices` or `spent` cannot be read from the disk";
const RETRY_PAUSE: Duration = Duration::from_secs(30);

/// Calls `take_in` with each batch of such records, until every page has been read. A retirement
/// lasts until then, and until they too are handed over.
pub fn watch<S: Set, F: Future<Output = ()> + Send>(
    set: &Arc<S>,
    records: &Arc<Mutex<Records>>,
    take_in: impl Fn(Vec<Bytes>) -> F + Send + 'static,
) {
    let (node, mut unread) = (set.spread().node.clone(), records.lock().unread_pages());
    if unread == 0 {
        return;
    }
    let wait = node.retirement.wait_for(UNREAD_RECORDS);
    wait.set(unread);
    let (set, records) = (set.clone(), records.clone());
    node.host.clone().spawn(Pool::Work, async move {
        while unread > 0 {
            sleep(RETRY_PAUSE).await;
            let records = records.clone();
            let read = move || {
                let mut records = records.lock();
                (records.read_rest().unwrap_or_default(), records.unread_pages())
            };
            let found;
            (found, unread) = node.host.blocking(read).await;
            if !found.is_empty() {
                let taken = take_in(found);
                taken.await;
                if node.retirement.has_begun() {
                    spread::hand_over_all(set.clone(), |_| {}).await;
                }
            }
            wait.set(unread);
        }
    });
}
