//! A steward: watches the servers, and signs a list of who is admitted and who is silent.
//!
//! It holds no blocks and carries no circuits (R4).

mod applications;
mod calendar;
mod calls;
mod catching_up;
mod detector;
mod fleet;
mod leavers;
mod orders;
mod oversight;
mod probes;
mod signer;
mod switch;
mod unordered;
mod unpaid;
mod voting;
mod withdrawals;

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

pub use applications::{
    Application, ApplyError, Correction, ListQueue, NOTE_BYTES_MAX, OPERATOR_BYTES_MAX, Progress,
    Queue, Queued, Reject,
};
pub use calendar::Calendar;
pub use catching_up::{AskMemory, Memory};
pub use detector::Distrust;
pub use fleet::{FleetUsage, Utilization};
pub use orders::{Inquiry, Order, OrderError, Orders, Report};
pub use oversight::{AmISilent, ComparePasses, ListVersions};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shelf_net::{
    host::{Host, Pool, Task},
    identity::{Identity, ServerId},
    records::Saved,
    roster::{Ballots, Directory, Member, NetworkFile, SignedList},
    rpc::Peers,
};
use tokio::time::{Instant, sleep};
pub use unpaid::Unpaid;
pub use withdrawals::Changes;

use self::{detector::FailureDetector, probes::Probes};
use crate::{
    gossip,
    mint::{Ledger, Mint},
};

const JOIN_POLL_MAX: Duration = Duration::from_secs(10);
const LEDGER_GAP: Duration = Duration::from_secs(60);
const RECOVERY_GAP: Duration = Duration::from_secs(10);

/// Stores something durably. It may block.
pub type Save<T = NetworkFile> = Arc<dyn Fn(&T) -> io::Result<()> + Send + Sync>;

/// What a steward keeps for itself. Losing it loses no decision.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Records {
    pub queue: Queue,
    pub days: Vec<FleetUsage>,
    #[serde(default)]
    pub calendar: Calendar,
    #[serde(default)]
    pub changes: Changes,
    /// Whether `changes` has the votes from before these records began.
    #[serde(default)]
    pub has_earlier_changes: bool,
    /// The front page in force, empty for none, when this steward last named one. Until a majority
    /// decide on another, the steward's own choice is a proposal and is not out of date.
    #[serde(default)]
    pub front_page_opposed: Option<Vec<u8>>,
    /// The one that it named then, empty for none.
    #[serde(default)]
    pub front_page_wanted: Option<Vec<u8>>,
    /// The servers that this steward votes to revoke, or soon may, although nobody ordered it.
    #[serde(default)]
    pub unordered: Vec<Member>,
}

/// What a steward starts from.
pub struct Config {
    pub identity: Arc<Identity>,
    /// Made from the network file and whatever `save` last stored.
    pub directory: Directory,
    /// Whether nothing that `save` stored is left, as after a restore or in a new steward.
    pub is_blank: bool,
    pub save: Save,
    /// Whatever `save_records` last stored.
    pub records: Records,
    pub save_records: Save<Records>,
    /// The allowances of reporters' passes.
    pub ledger: Saved<Ledger>,
}

/// A running steward. It stops when dropped.
pub struct Steward {
    shared: Arc<Shared>,
    _tasks: Vec<Task>,
}

struct Shared {
    host: Host,
    id: ServerId,
    identity: Arc<Identity>,
    directory: Directory,
    peers: Peers,
    /// Also held while a list is drafted, so that no two get the same version.
    save: tokio::sync::Mutex<Save>,
    detector: Mutex<FailureDetector>,
    probes: Mutex<Probes>,
    caught_up: AtomicBool,
    started_blank: bool,
    /// Until then we list no new token keys, so nobody draws from a ledger that knows nothing.
    has_compared_ledgers: AtomicBool,
    /// What the other stewards last said of themselves, while we catch up.
    memories: Mutex<BTreeMap<ServerId, Memory>>,
    records: Mutex<Records>,
    /// Also held while the records are edited.
    save_records: tokio::sync::Mutex<Save<Records>>,
    usage: Mutex<Option<FleetUsage>>,
    unpaid: Mutex<Vec<Unpaid>>,
    mint: Arc<Mint>,
}

impl Steward {
    pub fn start(host: Host, config: Config) -> Self {
        let Config { identity, directory, is_blank, save, records, save_records, ledger } = config;
        let id = ServerId::of(&identity);
        let peers = Peers::new(host.clone(), id);
        let shared = Arc::new(Shared {
            detector: Mutex::new(FailureDetector::new(directory.network().grace, Instant::now())),
            save: tokio::sync::Mutex::new(save),
            probes: Mutex::default(),
            caught_up: AtomicBool::new(false),
            started_blank: is_blank,
            has_compared_ledgers: AtomicBool::new(false),
            memories: Mutex::default(),
            records: Mutex::new(records),
            save_records: tokio::sync::Mutex::new(save_records),
            usage: Mutex::default(),
            unpaid: Mutex::default(),
            mint: Mint::new(
                host.clone(),
                identity.clone(),
                directory.clone(),
                peers.clone(),
                ledger,
            ),
            peers,
            host,
            id,
            identity,
            directory,
        });
        let _tasks = vec![
            shared.host.spawn_owned(Pool::Work, shared.clone().keep_watch()),
            shared.host.spawn_owned(Pool::Work, shared.clone().keep_list()),
            shared.host.spawn_owned(Pool::Work, shared.clone().listen()),
            shared.host.spawn_owned(Pool::Work, shared.clone().keep_voting()),
            shared.host.spawn_owned(Pool::Work, shared.clone().survey_fleet()),
            shared.host.spawn_owned(Pool::Work, shared.clone().survey_unpaid()),
            shared.host.spawn_owned(Pool::Work, shared.clone().watch_council()),
            shared.host.spawn_owned(Pool::Work, shared.clone().publish_token_keys()),
            shared.host.spawn_owned(Pool::Work, shared.clone().ask_memories()),
            shared.host.spawn_owned(Pool::Work, shared.clone().compare_ledgers()),
        ];
        Self { shared, _tasks }
    }

    /// Returns once the changed list is saved.
    pub async fn order(&self, order: Order) -> Result<(), OrderError> {
        self.shared.order(vec![order]).await?.remove(0)
    }

    /// The applications that wait for this steward.
    pub fn queue(&self) -> Vec<Queued> {
        self.shared.queue()
    }

    /// Its part in rationed passes.
    pub fn mint(&self) -> &Mint {
        &self.shared.mint
    }

    /// How the steward is doing.
    pub fn report(&self) -> Report {
        self.shared.report()
    }
}

impl Drop for Steward {
    /// The probes hold the shared state that holds them.
    fn drop(&mut self) {
        drop(std::mem::take(&mut *self.shared.probes.lock()));
    }
}

impl Shared {
    fn own_list(&self) -> Option<SignedList> {
        self.directory.list_of(&self.id)
    }

    fn report(&self) -> Report {
        let stewards_heard = self.stewards_heard();
        let (detector, records) = (self.detector.lock(), self.records.lock());
        Report {
            caught_up: self.caught_up.load(Ordering::Acquire),
            distrust: detector.distrust(),
            overdue: detector.overdue().collect(),
            stewards_heard,
            applications: records.queue.undecided().count(),
            usage: *self.usage.lock(),
            unpaid: self.unpaid.lock().clone(),
            days: records.days.clone(),
        }
    }

    fn queue(&self) -> Vec<Queued> {
        self.records.lock().queue.waiting().to_vec()
    }

    /// Applies `edit` and drops settled applications. The result counts only once it is saved.
    async fn edit_records<T>(&self, edit: impl FnOnce(&mut Records) -> T) -> io::Result<T> {
        let save = self.save_records.lock().await;
        let mut records = self.records.lock().clone();
        let (now, own) = (self.host.unix_time(), self.own_list());
        if !records.has_earlier_changes && self.caught_up.load(Ordering::Acquire) {
            own.iter().for_each(|own| {
                records.changes.note_votes(own, &Ballots::of(&self.directory), now)
            });
            records.has_earlier_changes = true;
        }
        let outcome = edit(&mut records);
        records.queue.prune(&self.directory, own.as_ref(), now);
        records.changes.prune(|| Ballots::of(&self.directory), now);
        if let Some(own) = own {
            records.calendar.note(now.max(self.directory.signed_at()), own.version());
        }
        if records != *self.records.lock() {
            let save = save.clone();
            let saved = self.host.blocking(move || save(&records).map(|()| records)).await;
            let saved = saved.inspect_err(|error| log::error!("cannot save the queue: {error}"))?;
            *self.records.lock() = saved;
        }
        Ok(outcome)
    }

    /// Follows the lists from outside while the chain does not name us, as before we are added.
    /// Once it does, looks out for stewards that cannot read our proposals.
    async fn watch_council(self: Arc<Self>) {
        let mut rng = self.host.rng();
        loop {
            let network = self.directory.network();
            if network.steward(&self.id).is_none() {
                gossip::catch_up(&self.directory, &self.peers, &mut rng).await;
            } else {
                self.revoke_for_older_stewards().await;
            }
            sleep((network.grace / 4).min(JOIN_POLL_MAX)).await;
        }
    }

    /// Keeps the mint's public keys in our list.
    async fn publish_token_keys(self: Arc<Self>) {
        let mut was_failing = false;
        loop {
            let is_ready = self.has_compared_ledgers.load(Ordering::Acquire);
            let renewed = self.mint.renew_keys().await;
            if let (Err(error), false) = (&renewed, was_failing) {
                log::error!("cannot make the keys for reporters' tokens: {error}");
            }
            was_failing = renewed.is_err();
            if let (Ok(Some(keys)), true) = (renewed, is_ready)
                && self.own_list().is_some_and(|list| *list.issuer() != keys)
            {
                // If it fails, it is tried again.
                let _ = self.amend(|draft| draft.set_issuer(keys)).await;
            }
            sleep(detector::TICK).await;
        }
    }

    /// Keeps the ledger level with the other stewards'.
    async fn compare_ledgers(self: Arc<Self>) {
        loop {
            let mut pause = detector::TICK;
            if self.caught_up.load(Ordering::Acquire) && self.mint.check_ledger().await {
                let is_level = self.mint.compare_ledgers().await && self.mint.copy_slots().await;
                self.has_compared_ledgers.store(true, Ordering::Release);
                pause = if is_level { LEDGER_GAP } else { RECOVERY_GAP };
            }
            sleep(pause.min(self.directory.network().grace)).await;
        }
    }

    fn stewards_heard(&self) -> Vec<ServerId> {
        let (stewards, probes) = (&self.directory.network().stewards, self.probes.lock());
        stewards.iter().map(|steward| steward.id).filter(|id| probes.is_level_with(id)).collect()
    }

    fn silent_stewards(&self) -> Vec<ServerId> {
        let (stewards, probes) = (&self.directory.network().stewards, self.probes.lock());
        stewards.iter().map(|steward| steward.id).filter(|id| probes.is_silent(id)).collect()
    }

    /// Never waits for the disk, so a late tick means that the whole process was held up.
    async fn keep_watch(self: Arc<Self>) {
        let (mut followed, mut last_distrust) = (None, None);
        loop {
            let revision = self.directory.revision();
            if followed.replace(revision) != Some(revision) {
                let own = self.own_list();
                self.follow(own.as_ref());
                self.probes.lock().follow(&self, own.as_ref());
            } else if !self.caught_up.load(Ordering::Acquire) && self.has_caught_up() {
                log::info!("caught up with the network");
                self.caught_up.store(true, Ordering::Release);
            }
            self.mint.set_silent_stewards(self.silent_stewards());
            self.detector.lock().tick(Instant::now());
            let distrust = self.detector.lock().distrust();
            match distrust {
                _ if std::mem::replace(&mut last_distrust, distrust) == distrust => {}
                Some(distrust) => log::warn!("dropping nobody: {distrust}"),
                None => log::info!("watching the servers again"),
            }
            sleep(detector::TICK).await;
        }
    }

    fn follow(&self, own: Option<&SignedList>) {
        let listed = own.into_iter().flat_map(SignedList::members);
        self.detector.lock().follow(listed.map(|(member, standing)| (member.id(), standing)));
    }
}
