//! Spare copies, at places that nobody can work out. `docs/reference/storage.md` describes them.
//!
//! Each public holder of a block is a *giver*, and hands one copy to a *keeper* of its own choice
//! ([`giving`], [`mending`], [`keeping`]). A keeper shows a copy only when the public holders have
//! failed it, and only after it has passed the block on to new keepers ([`showing`]).

pub mod calls;
mod giving;
mod keeping;
mod ledger;
mod mending;
mod showing;

use std::{
    future::ready,
    sync::{Arc, Weak},
    time::Duration,
};

use prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};
use shelf_format::PARITY_COLUMNS;
use shelf_net::{
    host::Pool,
    placement::{COPIES, HOLDER_HOUSES},
    roster::{House, Roster},
    rpc::Router,
};
use shelf_store::Store;
use tokio::time::Instant;

pub(crate) use self::showing::{SEEK_CALL_MAX, ask_public_holders};
use self::{
    calls::{Give, Offer, Seek, Shelter, Wanted},
    giving::Giving,
    keeping::Keeping,
    mending::Mending,
    showing::Showing,
};
use crate::{Node, holder::Holder, repair::Repair};

/// How long a keeper has a copy that nobody renews.
pub const LEASE: Duration = Duration::from_secs(3 * 24 * 3600);

/// A holder's part in spare copies.
pub(crate) struct Spares {
    node: Arc<Node>,
    holder: Arc<Holder>,
    repair: Arc<Repair>,
    store: Arc<Store>,
    started: Instant,
    giving: Giving,
    keeping: Keeping,
    mending: Mending,
    showing: Showing,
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
/// holders takes nearly every server.
pub(crate) fn can_hide(roster: &Roster) -> bool {
    let holders: usize = HOLDER_HOUSES.iter().map(|it| roster.admitted_in(*it).len()).sum();
    holders > COPIES * (PARITY_COLUMNS + 1)
}

impl Spares {
    /// Adds the calls and metrics, and starts the tasks, which run as long as the host does.
    pub fn start(
        node: &Arc<Node>,
        holder: Arc<Holder>,
        repair: Arc<Repair>,
        router: &mut Router,
        registry: &mut Registry,
    ) {
        let (giving, inboxes) = Giving::new(node);
        let spares = Arc::new(Self {
            node: node.clone(),
            store: holder.store().clone(),
            holder,
            repair,
            started: Instant::now(),
            giving,
            keeping: Keeping::default(),
            mending: Mending::default(),
            showing: Showing::new(),
            metrics: Metrics::new(registry),
        });
        node.spares.get_or_init(|| Arc::downgrade(&spares));
        let own = spares.clone();
        router.route::<Offer>(move |peer, call| ready(own.consider(&peer, &call)));
        let own = spares.clone();
        router.route::<Give>(move |peer, call| ready(own.keep(&peer, call)));
        let own = spares.clone();
        router.route::<Wanted>(move |_, Wanted(stripe)| {
            own.want_stripe(stripe);
            ready(())
        });
        let own = spares.clone();
        router.route_unless_busy::<Seek, _>(move |peer, call| own.clone().seek(peer, call));
        let own = spares.clone();
        router.route::<Shelter>(move |peer, Shelter(block)| {
            own.shelter(peer, block);
            ready(())
        });
        node.host.spawn(Pool::Work, async move {
            spares.until_of_use().await;
            tokio::join!(biased; spares.run_keeper(), spares.run_giver(inboxes), spares.restore_orphans());
        });
    }

    /// The spare copies of `node`, unless it is only a courier that a tool has made.
    pub fn of(node: &Node) -> Option<Arc<Self>> {
        node.spares.get().and_then(Weak::upgrade).filter(|_| can_hide(&node.directory.current()))
    }

    async fn until_of_use(&self) {
        let directory = &self.node.directory;
        let mut generation = directory.generation();
        while !self.is_holder() || !can_hide(&directory.current()) {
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
