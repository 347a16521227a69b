//! Spare copies, at places that nobody can work out. `docs/reference/spare-copies.md` describes them.
//!
//! A block's public holders are its *givers* ([`givers`]). When it is first saved, and then by a
//! public [`timetable`], each hands a copy to a random *keeper* and forgets whom ([`giving`],
//! [`rounds`], [`keeping`]). A keeper shows a copy only when the public holders have failed it, and
//! only after it has passed the block on to new keepers ([`showing`]).

mod bookmark;
mod calendar;
pub mod calls;
mod doubles;
mod duty;
mod givers;
mod giving;
mod handing_on;
mod inheriting;
mod keeping;
mod lead;
mod ledger;
mod losses;
mod old_disk;
mod reminding;
mod restoring;
mod revocations;
mod rounds;
mod shares;
mod showing;
mod thirds;
mod timetable;
mod watching;

use std::{
    collections::BTreeSet,
    future::ready,
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;
use prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};
use shelf_format::PARITY_COLUMNS;
use shelf_net::{
    host::Pool,
    identity::ServerId,
    placement::{COPIES, HOLDER_HOUSES},
    roster::{House, Roster},
    rpc::Router,
};
use shelf_node::Node;
use shelf_store::Store;
use tokio::{sync::mpsc::Sender, time::Instant};

pub(crate) use self::showing::{SEEK_CALL_MAX, ask_public_holders};
use self::{
    bookmark::Bookmark,
    calendar::Calendar,
    calls::{AskBearings, Bearings, Emptied, Give, Offer, Remind, Seek, Shelter},
    doubles::Doubles,
    giving::Giving,
    handing_on::Ousted,
    inheriting::Inheriting,
    keeping::Keeping,
    old_disk::DiskAge,
    reminding::Reminding,
    restoring::Restoring,
    shares::Shares,
    showing::Showing,
    watching::Watching,
};
pub use self::{
    duty::SpareDuty,
    revocations::EarlierRoster,
    timetable::{Due, ROUND},
};
use crate::{holder::Holder, repair::Repair};

/// As many as hold the columns whose loss ends a stripe.
const HOLDERS_TOO_FEW: usize = COPIES * (PARITY_COLUMNS + 1);

/// A holder's part in spare copies.
pub struct Spares {
    node: Arc<Node>,
    holder: Arc<Holder>,
    repair: Arc<Repair>,
    store: Arc<Store>,
    started: Instant,
    /// Whether the disk had a bookmark at the start.
    has_run_before: bool,
    disk_age: DiskAge,
    bookmark: Mutex<Bookmark>,
    calendar: Calendar,
    doubles: Doubles,
    earlier_roster: EarlierRoster,
    /// The holders that have lately said that they were emptied. The roster bounds it.
    emptied: Mutex<BTreeSet<ServerId>>,
    giving: Giving,
    inheriting: Inheriting,
    keeping: Keeping,
    /// The copies that wait for another keeper.
    ousted: Sender<Ousted>,
    reminding: Reminding,
    restoring: Restoring,
    shares: Shares,
    showing: Showing,
    watching: Watching,
    metrics: Metrics,
}

#[derive(Default)]
struct Metrics {
    copies: Gauge,
    given: Counter,
    shown: Counter,
    restored: Counter,
}

/// Whether a fleet has anywhere to hide a copy. In a smaller one, a raid on one stripe's public
/// holders takes nearly every server. It decides only whether to give: copies that exist are used.
fn can_hide(roster: &Roster) -> bool {
    holder_count(roster) > HOLDERS_TOO_FEW
}

fn holder_count(roster: &Roster) -> usize {
    HOLDER_HOUSES.iter().map(|it| roster.admitted_in(*it).len()).sum()
}

/// Whether the fleet may have spare copies, though it may have shrunk since they were given.
pub(crate) fn may_exist(holder: &Holder) -> bool {
    Spares::of(holder).is_some_and(|it| it.are_in_use())
}

/// Has `holder` give its spare copies of a block that has just been saved for the first time.
pub fn note_new_block(holder: &Holder, position: u64) {
    if let Some(spares) = Spares::of(holder).filter(|it| it.has_begun_giving()) {
        spares.note_arrival(position);
        spares.note_if_double(position);
        spares.queue_new_block(position);
        spares.plan_reminders(position);
    }
}

/// Notes that repair has saved a copy at `holder`. That gives no spare copy that was not due anyway.
pub(crate) fn note_repaired_block(holder: &Holder, position: u64) {
    if let Some(spares) = Spares::of(holder) {
        spares.note_arrival(position);
        spares.note_if_double(position);
        spares.note_late_arrival(position);
    }
}

/// Notes that repair has brought `holder` a copy that was missing, and did not merely move.
pub(crate) fn note_missing_block(holder: &Holder, position: u64) {
    if let Some(spares) = Spares::of(holder) {
        spares.note_missing(position);
    }
}

impl Spares {
    /// Adds the calls and metrics, and starts the tasks, which run as long as the host does.
    pub fn start(
        node: &Arc<Node>,
        holder: Arc<Holder>,
        repair: Arc<Repair>,
        earlier_roster: EarlierRoster,
        router: &mut Router,
        registry: &mut Registry,
    ) {
        let (giving, new_blocks) = Giving::new(node);
        let (ousted, ousted_inbox) = handing_on::queue();
        let bookmark = Bookmark::decode(holder.store().spare_note());
        let was_blank = bookmark.is_none() && holder.store().is_empty();
        // It still lists the holders that were revoked while this server was down.
        let first = node.directory.fork();
        let spares = Arc::new(Self {
            node: node.clone(),
            store: holder.store().clone(),
            disk_age: DiskAge::new(was_blank, first.current()),
            holder,
            repair,
            started: Instant::now(),
            has_run_before: bookmark.is_some(),
            bookmark: Mutex::new(bookmark.unwrap_or_default()),
            calendar: Calendar::new(node.host.rng()),
            doubles: Doubles::default(),
            earlier_roster,
            emptied: Mutex::default(),
            giving,
            inheriting: Inheriting::default(),
            keeping: Keeping::new(),
            ousted,
            reminding: Reminding::new(),
            restoring: Restoring::default(),
            shares: Shares::default(),
            showing: Showing::new(),
            watching: Watching::default(),
            metrics: Metrics::new(registry),
        });
        spares.holder.spares.get_or_init(|| Arc::downgrade(&spares));
        let own = spares.clone();
        router.route_unless_busy::<Offer, _>(move |peer, call| ready(own.consider(&peer, &call)));
        let own = spares.clone();
        router.route_unless_busy::<Give, _>(move |peer, call| ready(own.keep(&peer, call)));
        let own = spares.clone();
        router.route::<AskBearings>(move |_, _| {
            let given_to = own.given_before_changes();
            ready(Bearings::new(own.node.host.unix_time(), &own.bookmark.lock(), given_to))
        });
        let own = spares.clone();
        router.route::<Emptied>(move |peer, Emptied| {
            own.note_emptied(peer);
            ready(())
        });
        let own = spares.clone();
        router.route::<Remind>(move |peer, call| ready(own.heed(&peer, call)));
        let own = spares.clone();
        router.route_unless_busy::<Seek, _>(move |peer, call| own.clone().seek(peer, call));
        let own = spares.clone();
        router.route::<Shelter>(move |peer, Shelter(block)| {
            own.shelter(peer, block);
            ready(())
        });
        node.host.spawn(Pool::Work, async move {
            spares.until(|| spares.is_holder()).await;
            tokio::join!(
                biased;
                spares.run_keeper(),
                spares.run_rounds(),
                spares.watch_keepers(),
                spares.give_new_blocks(new_blocks),
                spares.give_reminders(),
                spares.find_orphans(first.current()),
                spares.note_revocations(first),
                spares.restore_orphans(),
                spares.hand_on_ousted(ousted_inbox),
                spares.move_doubles(),
                spares.watch_turns(),
            );
        });
    }

    /// The spare copies of `holder`, unless a test runs it alone.
    pub fn of(holder: &Holder) -> Option<Arc<Self>> {
        holder.spares.get().and_then(Weak::upgrade)
    }

    /// A holder begins once the fleet is large enough, and goes on if it shrinks.
    fn has_begun_giving(&self) -> bool {
        self.bookmark.lock().given_to != Due::default() || can_hide(&self.node.directory.current())
    }

    fn are_in_use(&self) -> bool {
        self.has_begun_giving() || self.store.spare_len() > 0
    }

    /// Waits for a roster under which `is_ready`.
    async fn until(&self, is_ready: impl Fn() -> bool) {
        let directory = &self.node.directory;
        let mut generation = directory.generation();
        while !is_ready() {
            generation = directory.changed(generation).await;
        }
    }

    fn is_holder(&self) -> bool {
        let roster = self.node.directory.current();
        roster.admitted(&self.node.id).is_some_and(|it| it.house != House::Guard)
    }

    fn grace(&self) -> Duration {
        self.node.directory.network().grace.max(Duration::from_secs(1))
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Store) -> T + Send + 'static,
    ) -> T {
        let store = self.store.clone();
        self.node.host.blocking(move || work(&store)).await
    }
}

impl Metrics {
    fn new(registry: &mut Registry) -> Self {
        let (metrics, registry) = (Self::default(), registry.sub_registry_with_prefix("spare"));
        registry.register("copies", "Spare copies kept in free slots", metrics.copies.clone());
        for (name, help, counter) in [
            ("given_blocks", "Spare copies sent to keepers", &metrics.given),
            ("shown_blocks", "Spare copies read for a courier", &metrics.shown),
            ("restored_blocks", "Spare copies that became a last saved copy", &metrics.restored),
        ] {
            registry.register(name, help, counter.clone());
        }
        metrics
    }
}
