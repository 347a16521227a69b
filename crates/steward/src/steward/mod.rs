//! A steward: votes on who belongs, signs the table of decisions, and says who is silent.
//!
//! It holds no blocks and carries no circuits (R4).

mod agenda;
mod applications;
mod calls;
mod carrying;
mod catching_up;
mod deciding;
mod desk;
mod detector;
mod exchange;
mod fleet;
mod grants;
mod lapses;
mod leavers;
mod lost_blocks;
mod observing;
mod orders;
mod oversight;
mod probes;
mod requests;
mod settling;
mod signer;
mod standings;
mod steps;
mod survey;
mod unpaid;
mod voting;
mod withdrawal;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use shelf_net::{
    host::{Host, Pool, Task},
    identity::{Contact, Identity, ServerId},
    records::Saved,
    roster::{Directory, NetworkFile, Shelf, TokenKeys},
    rpc::Peers,
    wire,
};
pub use shelf_node::calls::request::{AskRequest, Request};
use shelf_node::{
    calls::repair::{Charge, Missing},
    gossip,
};
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

pub use self::{
    agenda::{Agenda, Decision, ListVotes},
    applications::{
        Application, ApplyError, Correction, ListQueue, NOTE_BYTES_MAX, OPERATOR_BYTES_MAX,
        Progress, Queue, QueueRecord, Queued, Reject,
    },
    catching_up::{AskMemory, Memory},
    desk::{Desk, Journal},
    detector::Distrust,
    exchange::{Page, ReadJournal},
    fleet::{FleetUsage, Utilization},
    grants::{
        ALLOWANCE_BYTES_MAX, ListGrants, SetGrants, StopPass, StopState, grant_of_bytes, stop_key,
    },
    orders::{Inquiry, Order, OrderError, Orders, Report},
    oversight::{AmISilent, AskDate, AskFitness, Fitness, ListVersions},
    survey::{HolderAnswer, SurveyHolders, Surveyed},
    unpaid::Unpaid,
    withdrawal::{AskOutlook, Outlook},
};
use self::{carrying::Legacy, detector::FailureDetector, probes::Probes, standings::Standings};
use crate::mint::{Ledger, Mint};

const JOIN_POLL_MAX: Duration = Duration::from_secs(10);

/// Stores something durably. It may block.
pub type Save<T = NetworkFile> = Arc<dyn Fn(&T) -> io::Result<()> + Send + Sync>;

/// What a steward keeps for itself. Losing it loses no decision.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Records {
    pub days: Vec<FleetUsage>,
    /// When our list first had each silent server, in seconds since 1970.
    pub silent_since: BTreeMap<ServerId, u64>,
    /// When we first saw each move that is approved.
    pub moving_since: BTreeMap<ServerId, u64>,
    /// The address that each of those dates is for.
    pub moving_to: BTreeMap<ServerId, SocketAddr>,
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
    pub journal: Saved<Journal>,
    /// The servers that it had voted to revoke by itself before 0.6. Such votes do not carry over.
    pub unordered: Vec<ServerId>,
    pub queue: Saved<Queue>,
    /// The keys that sign tokens, and what they have signed.
    pub ledger: Saved<Ledger>,
    /// Whether newcomers wait while the fleet could not safely grow further.
    pub grows_in_steps: bool,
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
    desk: Arc<Desk>,
    /// Held while a list is drafted, so that no two get the same version.
    drafting: tokio::sync::Mutex<()>,
    /// When our person last backed a change of stewards.
    backed_at: Mutex<Option<Instant>>,
    /// Whether files from before 0.6 hold votes that the journal lacks.
    needs_old_files: AtomicBool,
    detector: Mutex<FailureDetector>,
    standings: Mutex<Standings>,
    /// `None` if every newcomer joins at once.
    steps: Option<Mutex<steps::Steps>>,
    probes: Mutex<Probes>,
    missing: Mutex<Arc<Missing>>,
    loss_reports: Mutex<lost_blocks::LossReports>,
    /// The revisions of the directory and the desk that the detector has followed.
    followed: Mutex<Option<(u64, u64)>>,
    /// Our list has changed.
    has_news: Notify,
    /// Retired holders that are switched off.
    leaving: Mutex<BTreeSet<ServerId>>,
    /// The mint's public keys, to be put in the table.
    own_keys: Mutex<Vec<Arc<TokenKeys>>>,
    queue: tokio::sync::Mutex<Saved<Queue>>,
    /// The numbers of the applications that the table or our vote grants.
    granted: Mutex<BTreeSet<u64>>,
    started_blank: bool,
    /// What the other stewards last said of themselves, while we catch up.
    memories: Mutex<BTreeMap<ServerId, Memory>>,
    records: Mutex<Records>,
    /// Also held while the records are edited.
    save_records: tokio::sync::Mutex<Save<Records>>,
    usage: Mutex<Option<FleetUsage>>,
    unpaid: Mutex<Vec<Unpaid>>,
    /// What each holder last said that it has charged.
    charges: Mutex<BTreeMap<ServerId, Vec<Charge>>>,
    mint: Arc<Mint>,
}

impl Steward {
    pub fn start(host: Host, config: Config) -> Self {
        let Config { identity, directory, is_blank, journal, ledger, .. } = config;
        let legacy = Legacy {
            known: Some(directory.known()).filter(|it| !is_blank && it.old_lists().count() > 0),
            grants: ledger.state().old_grants().collect(),
            unordered: config.unordered,
        };
        let needs_old_files = legacy.known.is_some() && !journal.state().has_carried;
        let desk = Desk::new(host.clone(), identity.clone(), directory.clone(), journal);
        let grants = desk.book(Shelf::Grants, |book| book.settled().clone());
        let id = ServerId::of(&identity);
        let peers = Peers::new(host.clone(), id);
        let shared = Arc::new(Shared {
            detector: Mutex::new(FailureDetector::new(directory.network().grace, Instant::now())),
            drafting: tokio::sync::Mutex::default(),
            backed_at: Mutex::default(),
            needs_old_files: needs_old_files.into(),
            standings: Mutex::new(Standings::new(directory.network().grace)),
            steps: config.grows_in_steps.then(Mutex::default),
            probes: Mutex::default(),
            missing: Mutex::default(),
            loss_reports: Mutex::default(),
            followed: Mutex::default(),
            has_news: Notify::new(),
            leaving: Mutex::default(),
            own_keys: Mutex::default(),
            queue: tokio::sync::Mutex::new(config.queue),
            granted: Mutex::default(),
            started_blank: is_blank,
            memories: Mutex::default(),
            records: Mutex::new(config.records),
            save_records: tokio::sync::Mutex::new(config.save_records),
            usage: Mutex::default(),
            unpaid: Mutex::default(),
            charges: Mutex::default(),
            mint: Mint::new(
                host.clone(),
                identity.clone(),
                directory.clone(),
                peers.clone(),
                desk.clone(),
                ledger,
            ),
            desk,
            peers,
            host,
            id,
            identity,
            directory,
        });
        shared.keep_directory(config.save);
        let mut tasks = vec![
            shared.host.spawn_owned(Pool::Work, shared.clone().keep_watch()),
            shared.host.spawn_owned(Pool::Work, shared.clone().keep_list()),
            shared.host.spawn_owned(Pool::Work, shared.clone().listen()),
            shared.host.spawn_owned(Pool::Work, shared.clone().keep_voting()),
            shared.host.spawn_owned(Pool::Work, shared.clone().survey_fleet()),
            shared.host.spawn_owned(Pool::Work, shared.clone().await_seat()),
            shared.host.spawn_owned(Pool::Work, shared.clone().survey_unpaid()),
            shared.host.spawn_owned(Pool::Work, shared.clone().carry_over(legacy)),
            shared.host.spawn_owned(Pool::Work, shared.clone().spread_news()),
            shared.host.spawn_owned(Pool::Work, shared.clone().keep_observing()),
            shared
                .host
                .spawn_owned(Pool::Work, shared.desk.clone().keep_reading(shared.peers.clone())),
            shared.host.spawn_owned(Pool::Work, shared.clone().publish_token_keys()),
            shared.host.spawn_owned(Pool::Work, shared.clone().ask_memories()),
            shared.host.spawn_owned(Pool::Work, shared.clone().compare_ledgers()),
            shared.host.spawn_owned(Pool::Work, shared.desk.clone().keep_grants(grants)),
            shared.host.spawn_owned(Pool::Work, shared.clone().keep_settling()),
        ];
        if shared.steps.is_some() {
            tasks.push(shared.host.spawn_owned(Pool::Work, shared.clone().hurry_while_empty()));
        }
        Self { shared, _tasks: tasks }
    }

    /// Returns once the vote is saved.
    pub async fn order(&self, order: Order) -> Result<(), OrderError> {
        self.shared.order(vec![order]).await?.remove(0)
    }

    /// The applications that wait for this steward.
    pub async fn queue(&self) -> Vec<Queued> {
        self.shared.queue.lock().await.state().waiting().to_vec()
    }

    /// Carries out [`Orders`].
    pub async fn orders(
        &self,
        orders: Vec<Order>,
    ) -> Result<Vec<Result<(), OrderError>>, OrderError> {
        self.shared.order(orders).await
    }

    /// Its books: the votes that wait, and reporters' grants.
    pub fn desk(&self) -> &Arc<Desk> {
        &self.shared.desk
    }

    /// Answers [`AskOutlook`].
    pub async fn outlook(&self, after: usize) -> Outlook {
        self.shared.outlook(after).await
    }

    /// Answers [`SurveyHolders`].
    pub async fn survey_holders(&self) -> Vec<Surveyed> {
        self.shared.survey_holders().await
    }

    /// How the steward is doing.
    pub async fn report(&self) -> Report {
        self.shared.report().await
    }
}

impl Drop for Steward {
    /// The probes hold the shared state that holds them.
    fn drop(&mut self) {
        drop(std::mem::take(&mut *self.shared.probes.lock()));
    }
}

impl Shared {
    /// Every server that is admitted or that we have voted for, with any address that it may move to.
    fn watched(&self) -> BTreeMap<ServerId, (Contact, Option<SocketAddr>)> {
        let (table, votes) = (self.desk.table(), self.desk.own_votes(Shelf::Roster));
        let in_force = self.directory.table();
        let voted = votes.iter().filter_map(|it| it.row.fact.listing());
        let all = voted.chain(in_force.listings()).chain(table.listings());
        all.map(|it| (it.member.id(), (it.member.contact, it.moving_to))).collect()
    }

    async fn report(&self) -> Report {
        let queue = self.queue.lock().await;
        let applications = queue
            .state()
            .waiting()
            .iter()
            .filter(|it| !self.granted.lock().contains(&it.number))
            .count();
        let stewards_heard = self.stewards_heard();
        let (detector, records) = (self.detector.lock(), self.records.lock());
        Report {
            caught_up: self.desk.caught_up.load(Ordering::Acquire),
            distrust: detector.distrust(),
            overdue: detector.overdue().collect(),
            stewards_heard,
            applications,
            usage: *self.usage.lock(),
            unpaid: self.unpaid.lock().clone(),
            days: records.days.clone(),
        }
    }

    /// Applies `edit`. The result counts only once it is saved.
    async fn edit_records(&self, edit: impl FnOnce(&mut Records)) -> io::Result<()> {
        let save = self.save_records.lock().await;
        let mut records = self.records.lock().clone();
        edit(&mut records);
        if self.needs_old_files.load(Ordering::Acquire) {
            return Err(io::ErrorKind::ResourceBusy.into());
        }
        if records != *self.records.lock() {
            let save = save.clone();
            let saved = self.host.blocking(move || save(&records).map(|()| records)).await;
            *self.records.lock() =
                saved.inspect_err(|error| log::debug!("cannot save the records: {error}"))?;
        }
        Ok(())
    }

    /// Follows the roster from outside while the chain does not name us, as before we are added.
    async fn await_seat(self: Arc<Self>) {
        let mut rng = self.host.rng();
        loop {
            if self.desk.signer().is_none() {
                gossip::catch_up(&self.directory, &self.peers, &mut rng).await;
            }
            sleep((self.directory.network().grace / 4).min(JOIN_POLL_MAX)).await;
        }
    }

    /// Tells every server of a new snapshot or list at once, and then lets more news gather.
    async fn spread_news(self: Arc<Self>) {
        let mut generation = self.directory.generation();
        loop {
            tokio::select! {
                biased;
                next = self.directory.changed(generation) => generation = next,
                () = self.has_news.notified() => {}
            }
            self.probes.lock().wake_all();
            let gap = self.probes.lock().news_gap();
            sleep(gap).await;
        }
    }

    /// Keeps the mint's public keys ready to be voted for.
    async fn publish_token_keys(self: Arc<Self>) {
        let mut was_failing = false;
        loop {
            let is_ready = self.mint.has_compared();
            let renewed = self.mint.renew_keys().await;
            if let (Err(error), false) = (&renewed, was_failing) {
                log::error!("cannot make the keys for reporters' tokens: {error}");
            }
            was_failing = renewed.is_err();
            if let (Ok(Some(keys)), true) = (renewed, is_ready) {
                let (draw_key, periods): (_, Vec<_>) = wire::decode(&keys).unwrap_or_default();
                let row = |(period, tokens, permits)| {
                    Arc::new(TokenKeys { steward: self.id, period, draw_key, tokens, permits })
                };
                *self.own_keys.lock() = periods.into_iter().map(row).collect();
            }
            sleep(detector::TICK).await;
        }
    }

    /// Keeps the ledger level with the other stewards'.
    async fn compare_ledgers(self: Arc<Self>) {
        loop {
            if self.desk.caught_up.load(Ordering::Acquire) && self.desk.signer().is_some() {
                self.mint.catch_up(&self.stewards_heard()).await;
            }
            sleep(detector::TICK).await;
        }
    }

    fn stewards_heard(&self) -> Vec<ServerId> {
        let (stewards, probes) = (&self.directory.network().stewards, self.probes.lock());
        stewards.iter().map(|steward| steward.id).filter(|id| probes.is_level_with(id)).collect()
    }

    /// Never waits for the disk, so a late tick means that the whole process was held up.
    async fn keep_watch(self: Arc<Self>) {
        let (mut followed, mut last_distrust) = (None, None);
        loop {
            let revision = (self.directory.revision(), *self.desk.revision.borrow());
            if followed.replace(revision) != Some(revision) {
                self.follow_detector(&self.own_list());
                self.probes.lock().follow(&self);
            } else if !self.desk.caught_up.load(Ordering::Acquire) && self.has_caught_up() {
                log::info!("caught up with the network");
                self.desk.caught_up.store(true, Ordering::Release);
            }
            self.detector.lock().tick(Instant::now());
            self.note_missing();
            let distrust = self.detector.lock().distrust();
            match distrust {
                _ if std::mem::replace(&mut last_distrust, distrust) == distrust => {}
                Some(distrust) => log::warn!("dropping nobody: {distrust}"),
                None => log::info!("watching the servers again"),
            }
            sleep(detector::TICK).await;
        }
    }
}
