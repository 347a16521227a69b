//! Giving items to three other operators, for a server that retires or no longer keeps them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use shelf_net::roster::{Member, Operator};
use tokio::time::sleep;

use super::{
    Arrival, OPERATORS, Set,
    calls::{Kept, tell},
    circles::{CircleId, holders},
};

const RETRY_MIN: Duration = Duration::from_secs(1);
const RETRY_MAX: Duration = Duration::from_secs(10);
const HEIRS_AT_ONCE: usize = 8;

/// The operators who have one circle's items.
type Heirs = BTreeSet<Operator>;

pub(super) fn at_retirement<S: Set>(set: Arc<S>) -> impl Future<Output = ()> {
    let wait = set.spread().node.retirement.wait_for(S::OWED);
    async move {
        set.spread().node.retirement.begun().await;
        hand_over_all(set, move |left| wait.set(left)).await;
    }
}

/// Hands over every item that the set has now.
pub async fn hand_over_all<S: Set>(set: Arc<S>, report: impl Fn(usize)) {
    hand_over(set, S::REPLICAS.circles().collect(), report).await;
}

/// Returns once that is done for every circle, and reports how many items are left until then.
/// Items that arrive later are pushed as usual.
pub(super) async fn hand_over<S: Set>(set: Arc<S>, circles: Vec<CircleId>, report: impl Fn(usize)) {
    let owed = |circle: &CircleId| -> usize {
        S::REPLICAS.buckets_of(*circle).map(|it| set.owed(it).len()).sum()
    };
    let mut left = BTreeMap::from_iter(circles.into_iter().map(|it| (it, Heirs::new())));
    let mut pause = RETRY_MIN;
    loop {
        left.retain(|circle, _| owed(circle) > 0);
        if !left.is_empty() {
            try_all(&*set, &mut left).await;
        }
        report(left.keys().map(owed).sum());
        if left.is_empty() {
            return;
        }
        sleep(pause).await;
        pause = (pause * 2).min(RETRY_MAX);
    }
}

/// Goes down each circle's ranking, past its replicas if they are leaving too.
async fn try_all<S: Set>(set: &S, left: &mut BTreeMap<CircleId, Heirs>) {
    let node = &set.spread().node;
    let roster = node.directory.current();
    let Some(me) = roster.admitted(&node.id) else { return };
    let (holders, mut declined) = (holders(&roster), BTreeMap::<usize, Kept>::new());
    let is_enough =
        |heirs: &Heirs| heirs.iter().filter(|it| **it != me.operator).count() >= OPERATORS;
    loop {
        let mut shares = BTreeMap::<usize, Vec<CircleId>>::new();
        for (circle, heirs) in left.iter() {
            let mut hoped = heirs.clone();
            for place in S::REPLICAS.ranking(&holders, *circle, &node.id) {
                let is_open = holders[place].id() != node.id && !declined.contains_key(&place);
                if is_open && !is_enough(&hoped) && hoped.insert(holders[place].operator) {
                    shares.entry(place).or_default().push(*circle);
                }
            }
        }
        if shares.is_empty() {
            break;
        }
        let gifts = shares.into_iter().map(|(place, circles)| {
            let heir = holders[place];
            async move { (place, give(set, heir, &circles).await, circles) }
        });
        let outcomes: Vec<_> = stream::iter(gifts).buffered(HEIRS_AT_ONCE).collect().await;
        for (place, kept, circles) in outcomes {
            for circle in circles.into_iter().filter(|_| kept == Kept::Yes) {
                left.entry(circle).or_default().insert(holders[place].operator);
            }
            declined.extend((kept != Kept::Yes).then_some((place, kept)));
        }
    }
    declined.retain(|_, kept| *kept == Kept::No);
    left.retain(|_, heirs| {
        let may_get_more = declined.keys().any(|it| !heirs.contains(&holders[*it].operator));
        heirs.is_empty() || may_get_more && !is_enough(heirs)
    });
}

async fn give<S: Set>(set: &S, heir: Member, circles: &[CircleId]) -> Kept {
    let buckets = circles.iter().flat_map(|it| S::REPLICAS.buckets_of(*it));
    let items = Vec::from_iter(buckets.flat_map(|it| set.owed(it)));
    tell(set, &heir.contact, &items, Arrival::HandedOver).await
}
