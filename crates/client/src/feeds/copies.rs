//! Fetching a file that a feed lists: which of its copies, and when to try again.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use shelf_format::FileKey;
use shelf_net::{identity::ServerId, time::Instant};

use super::download::{Download, Failed, Slice};
use crate::transfer::Prefetched;

const WAIT_FIRST: Duration = Duration::from_secs(1);
const WAIT_MAX: Duration = Duration::from_secs(3600);
const AVOID_FOR: Duration = Duration::from_secs(20);
/// This many couriers get a try with no wait, since those before them may have lied.
const COURIERS: usize = 3;

/// The tries at one page or story.
pub(super) struct Copies {
    count: usize,
    failures: usize,
    /// The first few couriers at which a round of all copies failed.
    couriers: Vec<ServerId>,
    retry_at: Option<Instant>,
    /// What has arrived of the current copy.
    held: Option<Arc<Prefetched>>,
    /// With a number that tells its slices from those of earlier downloads.
    download: Option<(u64, Box<Download>)>,
    is_whole: bool,
}

/// What came of asking for something.
pub(super) enum Reply {
    Answered(Bytes),
    Refused,
    /// The circuit ended or stalled.
    Lost,
}

impl Copies {
    pub(super) fn new(keys: &[FileKey]) -> Self {
        Self {
            count: keys.len(),
            failures: 0,
            couriers: Vec::new(),
            retry_at: None,
            held: None,
            download: None,
            is_whole: false,
        }
    }

    /// For a file whose copy number `copy` is all in `held`.
    pub(super) fn whole(keys: &[FileKey], copy: usize, held: Arc<Prefetched>) -> Self {
        Self { failures: copy, held: Some(held), is_whole: true, ..Self::new(keys) }
    }

    /// The one copy so far has turned out to be the first of `keys`.
    pub(super) fn add_keys(&mut self, keys: &[FileKey]) {
        if keys.len() > 1 {
            (self.count, self.failures, self.retry_at) = (keys.len(), 0, None);
        }
    }

    /// The copy that has arrived, or else the one to try.
    pub(super) fn current(&self) -> usize {
        self.failures % self.count
    }

    /// The file, if all of it has arrived.
    pub(super) fn arrived(&self) -> Option<&Arc<Prefetched>> {
        self.held.as_ref().filter(|_| self.is_whole)
    }

    pub(super) fn download(&self) -> Option<&Download> {
        self.download.as_ref().map(|(_, download)| &**download)
    }

    /// Whether the download of this number is still running.
    pub(super) fn runs(&self, serial: u64) -> bool {
        self.download.as_ref().is_some_and(|(current, _)| *current == serial)
    }

    /// Whether every copy has failed at several couriers.
    pub(super) fn has_failed(&self) -> bool {
        !self.is_whole && self.failures >= COURIERS * self.count
    }

    /// Whether it has failed, and is not being tried now.
    pub(super) fn is_failing(&self) -> bool {
        self.has_failed() && self.download.is_none()
    }

    pub(super) fn allows(&self, courier: &ServerId, now: Instant) -> bool {
        let is_new = self.couriers.len() < COURIERS && !self.couriers.contains(courier);
        !self.is_whole && (is_new || self.retry_at.is_none_or(|at| at <= now))
    }

    /// Frees the memory. The failures are remembered.
    pub(super) fn release(&mut self) {
        (self.held, self.download, self.is_whole) = (None, None, false);
    }

    /// Starts the download of the current copy, which `new` makes for the memory `held`.
    pub(super) fn start(
        &mut self,
        serial: u64,
        held: Arc<Prefetched>,
        new: impl FnOnce(Arc<Prefetched>) -> Result<Download, Failed>,
        courier: ServerId,
    ) {
        self.held = Some(held.clone());
        match new(held) {
            Ok(download) if download.is_whole() => self.is_whole = true,
            Ok(download) => self.download = Some((serial, Box::new(download))),
            Err(Failed) => self.fail(courier),
        }
    }

    /// The next slice to ask for, with the number of its download.
    pub(super) fn take(&mut self, bytes_max: u32) -> Option<(u64, Slice)> {
        let (serial, download) = self.download.as_mut()?;
        Some((*serial, download.take(bytes_max)?))
    }

    /// Takes the reply for a slice. Gives the download if that completes it.
    pub(super) fn settle(
        &mut self,
        (serial, slice): (u64, Slice),
        reply: Reply,
        courier: ServerId,
    ) -> Option<Box<Download>> {
        let (_, download) = self.download.as_mut().filter(|(current, _)| *current == serial)?;
        let outcome = match reply {
            Reply::Answered(bytes) => download.arrived(slice, bytes),
            Reply::Refused => download.refused(slice),
            Reply::Lost => {
                download.give_back(slice);
                Ok(())
            }
        };
        match outcome {
            Ok(()) => {}
            Err(Failed) if download.has_advanced() => self.avoid(courier),
            Err(Failed) => self.fail(courier),
        }
        let (_, download) = self.download.take_if(|(_, download)| download.is_whole())?;
        self.is_whole = true;
        Some(download)
    }

    /// The copy was arriving, so the courier is likelier at fault. Others go on with it at once.
    fn avoid(&mut self, courier: ServerId) {
        (self.download, self.couriers) = (None, vec![courier]);
        self.retry_at = Some(Instant::now() + AVOID_FOR);
    }

    /// Moves on to the next copy. After the last it waits, twice as long each round.
    pub(super) fn fail(&mut self, courier: ServerId) {
        (self.download, self.is_whole) = (None, false);
        self.held.take_if(|_| self.count > 1);
        self.failures += 1;
        if self.current() == 0 {
            let doublings = (self.failures / self.count - 1).min(16);
            self.retry_at = Some(Instant::now() + WAIT_MAX.min(WAIT_FIRST * (1 << doublings)));
            if self.couriers.len() < COURIERS && !self.couriers.contains(&courier) {
                self.couriers.push(courier);
            }
        }
    }
}
