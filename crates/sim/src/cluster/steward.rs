//! One steward of a cluster.

use std::{
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use parking_lot::Mutex;
use shelf_net::{
    identity::Identity,
    records::Saved,
    roster::{Directory, NetworkFile},
};
use shelf_server::steward::{Config, Records, Steward};

use crate::Machine;

/// A handle that lasts through the steward's restarts.
#[derive(Clone)]
pub struct SimSteward(Arc<Office>);

pub struct Office {
    pub machine: Machine,
    pub identity: Arc<Identity>,
    /// The steward's disk. Put an old file here before a restart, to roll it back.
    pub saved: Arc<Mutex<NetworkFile>>,
    is_blank: Arc<AtomicBool>,
    records: Arc<Mutex<Records>>,
    /// Its file of reporters' allowances.
    pub ledger: Arc<Mutex<Vec<u8>>>,
    running: Mutex<(Arc<Steward>, Directory)>,
}

impl Deref for SimSteward {
    type Target = Office;

    fn deref(&self) -> &Office {
        &self.0
    }
}

impl SimSteward {
    /// Starts a steward, which waits to be added if `network` does not name it.
    pub fn new(machine: Machine, identity: Arc<Identity>, network: &NetworkFile) -> Self {
        let saved = Arc::new(Mutex::new(network.clone()));
        let (is_blank, records, ledger) = Default::default();
        let running = Mutex::new(start(&machine, &identity, &saved, &is_blank, &records, &ledger));
        Self(Arc::new(Office { machine, identity, saved, is_blank, records, ledger, running }))
    }

    /// Starts the steward from its disk, killing it first if it runs.
    pub fn restart(&self) {
        *self.running.lock() = start(
            &self.machine,
            &self.identity,
            &self.saved,
            &self.is_blank,
            &self.records,
            &self.ledger,
        );
    }

    /// Starts it on a new disk, with only its key and this network file.
    pub fn restore(&self, backup: &NetworkFile) {
        self.machine.kill();
        *self.saved.lock() = backup.clone();
        self.is_blank.store(true, Ordering::Relaxed);
        *self.records.lock() = Records::default();
        self.ledger.lock().clear();
        self.restart();
    }

    pub fn steward(&self) -> Arc<Steward> {
        self.running.lock().0.clone()
    }

    pub fn directory(&self) -> Directory {
        self.running.lock().1.clone()
    }
}

fn start(
    machine: &Machine,
    identity: &Arc<Identity>,
    saved: &Arc<Mutex<NetworkFile>>,
    is_blank: &Arc<AtomicBool>,
    records: &Arc<Mutex<Records>>,
    ledger: &Arc<Mutex<Vec<u8>>>,
) -> (Arc<Steward>, Directory) {
    let (directory, disk, blank) = (saved.lock().directory(), saved.clone(), is_blank.clone());
    let save = Arc::new(move |file: &NetworkFile| {
        *disk.lock() = file.clone();
        blank.store(false, Ordering::Relaxed);
        Ok(())
    });
    let (loaded, disk) = (records.lock().clone(), records.clone());
    let save_records = Arc::new(move |records: &Records| {
        *disk.lock() = records.clone();
        Ok(())
    });
    let (identity, ledger) = (identity.clone(), Saved::open(ledger.clone()).expect("it is sound"));
    let config = Config {
        identity,
        directory: directory.clone(),
        is_blank: is_blank.load(Ordering::Relaxed),
        save,
        records: loaded,
        save_records,
        ledger,
    };
    (Arc::new(Steward::start(machine.restart(), config)), directory)
}
