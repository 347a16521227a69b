//! What the parts of one server share.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64},
    },
    time::Duration,
};

use prometheus_client::metrics::gauge::Gauge;
use shelf_net::{
    host::Host,
    identity::{Identity, ServerId},
    roster::{Directory, House, Member},
    rpc::Peers,
};

use crate::{
    calls::request::Request,
    displaced::Displaced,
    plan::Plan,
    read_limit::ReadLimit,
    retirement::Retirement,
    savings::{Allowance, PURSE_TIME, Savings},
    throttle::Throttle,
};

/// What a holder gives to lanes. The rest is for calls, those of repair included.
const LANE_PERCENT: u64 = 70;
/// A guard makes hardly any calls. The rest is for opening links, and for TCP and IP headers.
const GUARD_LANE_PERCENT: u64 = 90;
const OPENING_PERCENT: u64 = 5;
const REPAIR_PERCENT: u64 = 25;
/// What repair may take of a port that is otherwise idle.
const REPAIR_PERCENT_MAX: u64 = 70;
/// Once repair needs this much of a port, visits get none of it.
const VISITS_END_PERCENT: u64 = 50;
/// What repair leaves to other calls, however few there are.
const READ_PERCENT: u64 = 10;
const SPARE_COPY_PERCENT: u64 = 100 - LANE_PERCENT - REPAIR_PERCENT;
/// A plan with a port may keep so many blocks that giving their spare copies takes up to 11% of it.
const SPARE_COPY_PERCENT_MAX: u64 = 3 * SPARE_COPY_PERCENT;
/// What lanes and calls may take together. The rest covers the bursts that the throttle allows.
const SHARED_PERMILLE: u64 = 975;
/// What packets' headers leave of a port.
const PORT_PERCENT: u64 = 90;
/// A burst goes no further above the bandwidth, so a few seconds of one never empty a purse.
const BURST_TIMES_MAX: u64 = 1000;

pub struct Node {
    pub host: Host,
    pub identity: Arc<Identity>,
    pub id: ServerId,
    pub directory: Directory,
    pub peers: Peers,
    pub limits: Limits,
    /// Running and spare circuits through this server.
    pub circuits: Gauge,
    /// Whether it is a courier that can call too few holders to take circuits.
    pub is_cut_off: AtomicBool,
    pub lane_rates: LaneRates,
    /// What a guard reckons that a holder with the usual points must send for repair each second.
    pub usual_repair_need: AtomicU64,
    pub spare_reads: Arc<ReadLimit>,
    /// Holds all calls, outgoing and answered, to [`Limits::call_rate`].
    pub throttle: Throttle,
    /// Only with a monthly plan and a faster port.
    pub savings: Option<Savings>,
    pub displaced: Displaced,
    pub retirement: Retirement,
    /// Reads the volunteer's latest request to the stewards. It may block.
    pub request: parking_lot::Mutex<Option<ReadRequest>>,
}

pub(crate) type ReadRequest = Arc<dyn Fn() -> Option<Request> + Send + Sync>;

/// What a server's links send, in bytes a second. None of it follows demand (R7).
#[derive(Clone, Default)]
pub struct LaneRates {
    pub allotted: Gauge,
    /// To visits.
    pub lent: Gauge,
    /// What links between relays send beyond what their circuits were granted. It may be negative.
    pub padding: Gauge,
    /// What a monthly plan pays for links beyond those three.
    pub excess: Gauge,
}

/// What the volunteer allows. Rates are bytes sent each second, and `None` is no limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// Everything together: cover, reads, publishes and repair.
    pub bandwidth: Option<u64>,
    /// What is billed, if `bandwidth` comes from a monthly plan.
    pub plan: Option<Plan>,
    /// The line's speed, if `bandwidth` comes from a monthly plan. See [`crate::savings`].
    pub port: Option<u64>,
    pub repair_rate: Option<u64>,
    /// Clients that a guard admits. It takes a third more of those whose own guard has failed.
    pub clients_max: usize,
    /// Memory for a courier's cache.
    pub cache_bytes: usize,
}

impl Node {
    pub fn new(
        host: Host,
        identity: Arc<Identity>,
        directory: Directory,
        limits: Limits,
    ) -> Arc<Self> {
        let id = ServerId::of(&identity);
        let lane_rates = LaneRates::default();
        let booked = lane_rates.clone();
        let savings = Savings::new(limits);
        let purses = savings.clone();
        let call_rate = move || {
            let paid_for = purses.as_ref().map_or(u64::MAX, |it| it.allowance().calls);
            limits.at_port().call_rate(booked.total()).map(|rate| rate.min(paid_for))
        };
        let throttle = match call_rate() {
            Some(_) => Throttle::following(move || call_rate().unwrap_or(u64::MAX)),
            None => Throttle::new(None),
        };
        let peers = Peers::new(throttle.host(&host), id);
        Arc::new(Self {
            host,
            identity,
            id,
            directory,
            peers,
            limits,
            circuits: Gauge::default(),
            is_cut_off: AtomicBool::new(false),
            lane_rates,
            usual_repair_need: AtomicU64::new(0),
            spare_reads: Arc::new(ReadLimit::for_visits()),
            throttle,
            savings,
            displaced: Displaced::default(),
            request: Default::default(),
            retirement: Retirement::default(),
        })
    }

    /// Runs `work` until it ends, or until the roster no longer has `peer` as a server or steward.
    pub async fn while_admitted(&self, peer: &ServerId, work: impl Future) {
        let revoked = async {
            let mut generation = self.directory.generation();
            while self.directory.knows(peer) {
                generation = self.directory.changed(generation).await;
            }
        };
        tokio::select! {
            biased;
            () = revoked => {}
            _ = work => {}
        }
    }

    /// What its savings pay for now, if it has any.
    pub fn allowance(&self) -> Option<Allowance> {
        self.savings.as_ref().map(Savings::allowance)
    }

    /// This server's house, while the roster lists it.
    pub fn house(&self) -> Option<House> {
        self.directory.current().member(&self.id).map(|member| member.house)
    }
}

impl LaneRates {
    pub fn total(&self) -> u64 {
        let Self { allotted, lent, padding, excess } = self;
        (allotted.get() + lent.get() + padding.get() + excess.get()).max(0) as u64
    }
}

impl Limits {
    /// The rates that the roster lists for `member`.
    pub fn listed(member: &Member) -> Self {
        Self { bandwidth: Some(member.bandwidth), port: member.port, ..Self::default() }
    }

    /// The limits during a burst. With no port they are the same.
    pub fn at_port(&self) -> Self {
        let bandwidth = self.bandwidth.map(|steady| {
            let usable = self.port.unwrap_or(0) / 100 * PORT_PERCENT;
            usable.clamp(steady, steady.saturating_mul(BURST_TIMES_MAX))
        });
        Self { bandwidth, port: None, ..*self }
    }

    /// For padded links. It is a fixed share, since their rate must never follow demand (R7).
    pub fn lane_budget(&self, house: House) -> Option<u64> {
        self.share(if house == House::Guard { GUARD_LANE_PERCENT } else { LANE_PERCENT })
    }

    /// For what a guard's links send beyond their steady rate while they open.
    pub fn opening_budget(&self) -> Option<u64> {
        self.share(OPENING_PERCENT)
    }

    /// What full lanes leave to calls between servers and their bursts, repair included.
    pub fn call_budget(&self) -> Option<u64> {
        self.share(100 - LANE_PERCENT)
    }

    /// What calls have while lanes take `lane_rate`. A read takes three bytes from holders for each
    /// that it brings, so busy readers need more than [`Self::call_budget`].
    pub fn call_rate(&self, lane_rate: u64) -> Option<u64> {
        let shared = self.bandwidth? / 1000 * SHARED_PERMILLE;
        // The room for bursts stays free even beside full lanes, or the port would be passed.
        let lane_rate = lane_rate.min(self.share(LANE_PERCENT)?);
        Some(shared.saturating_sub(lane_rate))
    }

    /// The part of [`Self::call_budget`] that repair may always take.
    pub fn repair_budget(&self) -> Option<u64> {
        self.share(REPAIR_PERCENT).into_iter().chain(self.repair_rate).min()
    }

    /// What repair may take of `bandwidth` beside these lanes: its `need` if the mean of the
    /// other calls can still grow by a quarter, and more if their peak can double.
    pub fn repair_rate_beside(
        &self,
        lane_rate: u64,
        [mean, peak]: [u64; 2],
        need: u64,
    ) -> Option<u64> {
        let all = self.call_rate(lane_rate)?;
        let left = all.saturating_sub(2 * peak + self.spare_copy_budget()?);
        let needed = need.min(all.saturating_sub(self.share(READ_PERCENT)?.max(mean / 4 * 5)));
        self.repair_budget().max(Some(left.max(needed).min(self.repair_rate_max()?)))
    }

    /// What repair may take if nothing else is sent.
    pub fn repair_rate_max(&self) -> Option<u64> {
        self.share(REPAIR_PERCENT_MAX).into_iter().chain(self.repair_rate).min()
    }

    /// What repair can keep up for `time`, if its purse is `percent` full.
    pub fn repair_rate_from_savings(&self, percent: u64, time: Duration) -> Option<u64> {
        self.port?;
        let saved = self.share(percent)? * PURSE_TIME.as_secs();
        let rate = self.repair_budget()? + saved / time.as_secs().max(1);
        Some(rate.min(self.at_port().repair_rate_max()?))
    }

    /// What visits leave of a holder's lane budget, so that repair has its `need`. A third more is
    /// for the reads, which repair's own quarter usually carries.
    pub fn kept_for_repair(&self, need: u64) -> u64 {
        if self.share(VISITS_END_PERCENT).is_some_and(|most| need > most) {
            return u64::MAX;
        }
        self.share(REPAIR_PERCENT).map_or(0, |own| (need.saturating_sub(own) / 3).saturating_mul(4))
    }

    /// The part of [`Self::call_budget`] that repair leaves, and spare copies may take.
    pub fn spare_copy_budget(&self) -> Option<u64> {
        self.share(SPARE_COPY_PERCENT)
    }

    /// What spare copies may take while repair rests.
    pub fn spare_copy_rate_max(&self) -> Option<u64> {
        self.share(if self.port.is_some() { SPARE_COPY_PERCENT_MAX } else { SPARE_COPY_PERCENT })
    }

    fn share(&self, percent: u64) -> Option<u64> {
        self.bandwidth.map(|bandwidth| bandwidth.saturating_mul(percent) / 100)
    }
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            bandwidth: None,
            plan: None,
            port: None,
            repair_rate: None,
            clients_max: 25_000,
            cache_bytes: 256 << 20,
        }
    }
}
