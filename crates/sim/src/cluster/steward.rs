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
    /// The roster that it has saved.
    pub saved: Arc<Mutex<NetworkFile>>,
    is_blank: Arc<AtomicBool>,
    /// Off unless a test asks for it, since a growth all at once is harder on every other part.
    grows_in_steps: AtomicBool,
    records: Arc<Mutex<Records>>,
    /// Its file of token keys, and of what they have signed.
    pub ledger: Arc<Mutex<Vec<u8>>>,
    /// Its file of votes and tables.
    pub journal: Arc<Mutex<Vec<u8>>>,
    queue: Arc<Mutex<Vec<u8>>>,
    running: Mutex<Option<(Arc<Steward>, Directory)>>,
}

/// A copy of a steward's whole folder.
#[derive(Clone)]
pub struct StewardBackup(NetworkFile, Records, [Vec<u8>; 3]);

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
        let (is_blank, grows_in_steps, records, ledger, journal, queue, running) =
            Default::default();
        let office = Office {
            machine,
            identity,
            saved,
            is_blank,
            grows_in_steps,
            records,
            ledger,
            journal,
            queue,
            running,
        };
        let steward = Self(Arc::new(office));
        steward.restart();
        steward
    }

    /// Starts the steward from its disk, killing it first if it runs.
    pub fn restart(&self) {
        let (directory, disk, blank) =
            (self.saved.lock().directory(), self.saved.clone(), self.is_blank.clone());
        let save = Arc::new(move |file: &NetworkFile| {
            *disk.lock() = file.clone();
            blank.store(false, Ordering::Relaxed);
            Ok(())
        });
        let (records, disk) = (self.records.lock().clone(), self.records.clone());
        let save_records = Arc::new(move |records: &Records| {
            *disk.lock() = records.clone();
            Ok(())
        });
        let config = Config {
            identity: self.identity.clone(),
            directory: directory.clone(),
            is_blank: self.is_blank.load(Ordering::Relaxed),
            save,
            records,
            save_records,
            journal: Saved::open(self.journal.clone()).expect("it is sound"),
            unordered: Vec::new(),
            queue: Saved::open(self.queue.clone()).expect("it is sound"),
            ledger: Saved::open(self.ledger.clone()).expect("it is sound"),
            grows_in_steps: self.grows_in_steps.load(Ordering::Relaxed),
        };
        let steward = Arc::new(Steward::start(self.machine.restart(), config));
        *self.running.lock() = Some((steward, directory));
    }

    /// Restarts it to let newcomers in by steps, as `steward run` does by default.
    pub fn grow_in_steps(&self) {
        self.grows_in_steps.store(true, Ordering::Relaxed);
        self.restart();
    }

    /// Starts it on a new disk, with only its key and this network file.
    pub fn restore(&self, backup: &NetworkFile) {
        self.start_from(
            StewardBackup(backup.clone(), Records::default(), Default::default()),
            true,
        );
    }

    pub fn backup(&self) -> StewardBackup {
        StewardBackup(
            self.saved.lock().clone(),
            self.records.lock().clone(),
            self.files().map(|it| it.lock().clone()),
        )
    }

    /// Starts it with its whole folder as it once was.
    pub fn roll_back(&self, backup: StewardBackup) {
        self.start_from(backup, false);
    }

    pub fn steward(&self) -> Arc<Steward> {
        self.running.lock().clone().expect("it was started").0
    }

    pub fn directory(&self) -> Directory {
        self.running.lock().clone().expect("it was started").1
    }

    fn files(&self) -> [&Mutex<Vec<u8>>; 3] {
        [&self.ledger, &self.journal, &self.queue]
    }

    fn start_from(&self, StewardBackup(saved, records, files): StewardBackup, is_blank: bool) {
        self.machine.kill();
        (*self.saved.lock(), *self.records.lock()) = (saved, records);
        self.is_blank.store(is_blank, Ordering::Relaxed);
        self.files().into_iter().zip(files).for_each(|(file, bytes)| *file.lock() = bytes);
        self.restart();
    }
}
