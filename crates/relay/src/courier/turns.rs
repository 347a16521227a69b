//! Turns at work that other servers ask for, shared so that no operator can keep out another.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use shelf_net::{errand::Refusal, roster::Operator};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit},
    time::timeout,
};

/// These go to whoever asks first, so one busy operator can use them all.
const COMMON: usize = 32;
/// Each operator also has so many of its own,
const OWN: usize = 4;
/// while all operators together use no more than this.
const OWN_IN_ALL: usize = 256;

/// The router bounds how many calls wait for one.
pub struct Turns {
    common: Semaphore,
    /// Only admitted servers may call, so the roster bounds it.
    own: Mutex<BTreeMap<Operator, Arc<Semaphore>>>,
    own_in_all: Semaphore,
}

/// It lasts until it is dropped.
pub struct Turn<'a> {
    _own: Option<OwnedSemaphorePermit>,
    _shared: SemaphorePermit<'a>,
}

impl Turns {
    pub fn new() -> Self {
        let (common, own_in_all) = (Semaphore::new(COMMON), Semaphore::new(OWN_IN_ALL));
        Self { common, own: Mutex::default(), own_in_all }
    }

    pub async fn take(&self, asker: Operator, wait_max: Duration) -> Result<Turn<'_>, Refusal> {
        let new = || Arc::new(Semaphore::new(OWN));
        let own = self.own.lock().entry(asker).or_insert_with(new).clone();
        let own = async {
            let own = own.acquire_owned().await.ok()?;
            Some(Turn { _own: Some(own), _shared: self.own_in_all.acquire().await.ok()? })
        };
        let common =
            async { Some(Turn { _own: None, _shared: self.common.acquire().await.ok()? }) };
        let either = async {
            tokio::select! {
                biased;
                turn = own => turn,
                turn = common => turn,
            }
        };
        timeout(wait_max, either).await.ok().flatten().ok_or(Refusal::Busy)
    }
}
