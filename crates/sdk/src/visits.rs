//! Keeps the little that a home must know of its visits, to stay within a day's ration (R23).

use std::time::Duration;

use serde::{Deserialize, Serialize};
use shelf_client::{Client, carrier::FastRecord};
use shelf_net::host::{Pool, Task};
use shelf_runtime::files;

use crate::{
    Service,
    home::{Home, HomeError, VISITS},
};

const VERSION: u32 = 2;
/// The record itself changes sixteen times in a visit.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Saved {
    version: u32,
    #[serde(flatten)]
    record: FastRecord,
}

/// Version 1, which 0.4 and 0.5 wrote.
#[derive(Deserialize)]
struct Counted {
    linked_at: u64,
    starts: u8,
}

impl Home {
    /// `None` until the home has had a visit. A damaged record costs one more at most.
    pub fn fast_record(&self) -> Option<FastRecord> {
        let path = self.path().join(VISITS);
        if let Ok(Counted { linked_at, starts }) = files::read_toml(&path) {
            return Some(FastRecord::after(starts, Duration::from_secs(linked_at)));
        }
        let saved: Saved = files::read_toml(&path).ok()?;
        (saved.version == VERSION).then_some(saved.record)
    }

    fn save_fast_record(&self, record: FastRecord) -> Result<(), HomeError> {
        self.write_toml(VISITS, &Saved { version: VERSION, record })
    }
}

/// Saves the record whenever it changes, until the task is dropped.
pub(crate) fn keep_saved(client: Client, home: Home) -> Task {
    let (host, mut saved) =
        (client.carrier().host().clone(), home.fast_record().unwrap_or_default());
    host.clone().spawn_owned(Pool::Work, async move {
        while let Some(record) = client.carrier().fast_record() {
            if std::mem::replace(&mut saved, record) != record {
                let home = home.clone();
                let saving = host.blocking(move || home.save_fast_record(record));
                saving.await.unwrap_or_else(|error| log::warn!("the visit was not noted: {error}"));
            }
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    })
}

impl Service {
    /// For a client that is about to stop.
    pub(crate) fn save_visits(&self) -> Result<(), HomeError> {
        let record = self.client().carrier().fast_record();
        let has_linked = |record: &FastRecord| *record != FastRecord::default();
        record.filter(has_linked).map_or(Ok(()), |record| self.home().save_fast_record(record))
    }
}
