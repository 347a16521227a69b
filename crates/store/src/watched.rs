//! Keeps track of the calls that a disk has not answered, so that one which hangs can be seen.

use std::{collections::BTreeSet, io, sync::Arc};

use parking_lot::Mutex;

use crate::Disk;

pub struct Watched {
    disk: Arc<dyn Disk>,
    calls: Mutex<Calls>,
}

#[derive(Default)]
struct Calls {
    made: u64,
    unanswered: BTreeSet<u64>,
}

impl Watched {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, calls: Mutex::default() }
    }

    pub fn oldest_call(&self) -> Option<u64> {
        self.calls.lock().unanswered.first().copied()
    }

    fn call<T>(&self, call: impl FnOnce(&dyn Disk) -> T) -> T {
        let number = {
            let calls = &mut *self.calls.lock();
            calls.made += 1;
            calls.unanswered.insert(calls.made);
            calls.made
        };
        let answer = call(&*self.disk);
        self.calls.lock().unanswered.remove(&number);
        answer
    }
}

impl Disk for Watched {
    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.call(|disk| disk.read_at(offset, bytes))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.call(|disk| disk.write_at(offset, bytes))
    }

    fn sync(&self) -> io::Result<()> {
        self.call(|disk| disk.sync())
    }

    fn len(&self) -> u64 {
        self.disk.len()
    }

    fn end_with(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.call(|disk| disk.end_with(offset, bytes))
    }

    fn expect_random_access(&self) {
        self.disk.expect_random_access();
    }

    fn read_device(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.call(|disk| disk.read_device(offset, bytes))
    }

    fn is_read_only(&self) -> bool {
        self.disk.is_read_only()
    }
}
