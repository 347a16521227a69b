//! Takes notices from other holders, and says what this one has to [spread](shelf_node::spread).

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use shelf_format::feed::Notice;
use shelf_net::{
    notices::{ReleaseTimes, holders, subject},
    roster::{Member, Operator, PassState},
    token::was_permit_key,
};
use shelf_node::{
    expiring::Expiring,
    spread::{Arrival, Bucket, Digest, Replicas, Set, Spread},
};

use super::{Notices, PINS_MAX, Stamped, board::View, holding::Held, voting::is_free_closing};

/// Notices that the disk has no room for stay in memory. This is more than the largest file takes,
/// so a small holder knows every feed that the large ones have let in.
pub(super) const BOARD_BYTES_MAX: usize = 64 << 20;
/// A holder that is catching up passes on only notices that are newer than this.
const NEWS_WINDOW: Duration = Duration::from_secs(20 * 60);
/// The notices that all holders together take on one operator's word, between their starts.
const HEARSAY_MAX: usize = 4096;
/// Room for all that a new server is offered while it catches up.
const OFFERS_MAX: usize = 1 << 17;
const OFFERS_KEPT_FOR: Duration = Duration::from_secs(3600);

/// Who has offered the notices whose stamps cannot be checked.
pub(super) struct Words {
    first_offers: Expiring<Digest, Operator>,
    /// How many have been taken on each operator's word alone.
    taken: BTreeMap<Operator, usize>,
}

pub(super) enum Finding {
    Genuine,
    /// It may be taken later.
    Unknown,
    False,
}

impl Words {
    pub fn new() -> Self {
        Self { first_offers: Expiring::new(OFFERS_MAX, OFFERS_KEPT_FOR), taken: BTreeMap::new() }
    }

    /// Whether a second operator has now offered a notice, or `operator` may vouch for one more.
    fn believe(&mut self, digest: Digest, operator: Operator, budget: usize) -> bool {
        if self.first_offers.get(&digest).is_some_and(|first| *first != operator) {
            return true;
        }
        self.first_offers.insert(digest, operator);
        let taken = self.taken.entry(operator).or_default();
        (*taken < budget).then(|| *taken += 1).is_some()
    }
}

impl Set for Notices {
    const KINDS: [u8; 3] = [120, 121, 122];
    const REPLICAS: Replicas = Replicas::All;
    /// A bucket of the fullest board has about 220.
    const ITEMS_MAX: usize = 256;
    const PUSH_INTERVAL: Duration = Duration::from_millis(100);
    const OWED: &str = "notices wait for three other operators' disks";
    type Item = Stamped;

    fn spread(&self) -> &Spread<Self> {
        &self.spread
    }

    fn digest(&self, bucket: Bucket) -> Digest {
        self.board.lock().digest(bucket, View::Spread)
    }

    fn items(&self, bucket: Bucket) -> Vec<(Digest, Stamped)> {
        self.listed(bucket, |it| it.is_spread)
    }

    fn owed(&self, bucket: Bucket) -> Vec<Stamped> {
        self.listed(bucket, Held::is_live).into_iter().map(|(_, it)| it).collect()
    }

    async fn take_in(
        self: &Arc<Self>,
        from: Member,
        items: Vec<Stamped>,
        arrival: Arrival,
    ) -> bool {
        let feeds = BTreeSet::from_iter(items.iter().map(|it| it.notice.feed()));
        // Whoever takes over from a holder takes over what that has signed for. One pin stays free.
        let (is_owed, now) = (arrival == Arrival::HandedOver, self.now());
        let (new, held): (Vec<_>, _) =
            items.into_iter().partition(|it| self.board.lock().wants(it, is_owed, now));
        let this = self.clone();
        let check = move |it: Stamped| (this.check(&it, &from, this.shares(&it.notice.feed())), it);
        let check = move || Vec::from_iter(new.into_iter().map(check));
        let (checked, mut is_all) = (self.node.host.blocking(check).await, true);

        let is_news = arrival == Arrival::Pushed || self.is_caught_up();
        let held = held.into_iter().filter(|_| is_owed).map(|it| (None, it));
        for (finding, stamped) in checked.into_iter().map(|(it, new)| (Some(it), new)).chain(held) {
            let (mut board, notice) = (self.board.lock(), stamped.notice.clone());
            let holding = board.holding(&notice.feed());
            let is_pin = is_owed
                && notice.closed.is_none()
                && holding.notices(|it| it.is_pin).count() < PINS_MAX - 1;
            let is_false = matches!(finding, Some(Finding::False));
            match finding {
                Some(Finding::Genuine) if board.has_room_for(&notice.feed()) => {
                    let is_recent = notice.edition.saturating_add(NEWS_WINDOW.as_secs()) >= now;
                    self.take(&mut board, stamped, is_pin, is_news || is_recent);
                }
                Some(Finding::False) => {}
                Some(_) => is_all = false,
                None => _ = board.change(notice.feed(), now, |it| it.pin(&notice, PINS_MAX - 1)),
            }
            is_all &= !is_owed || is_false || board.holding(&notice.feed()).keeps(&notice);
        }
        let is_saved = self.save(&feeds).await.is_ok();
        self.refused.inc_by((!is_saved).into());
        is_all && is_saved
    }
}

impl Notices {
    pub(super) fn listed(
        &self,
        bucket: Bucket,
        chosen: impl Fn(&Held) -> bool,
    ) -> Vec<(Digest, Stamped)> {
        let board = self.board.lock();
        let held = board.bucket(bucket).flat_map(|it| &it.0).filter(|it| chosen(it));
        held.map(|it| (it.digest, it.stamped.clone())).collect()
    }

    /// `shares` is the room that its feed has paid for.
    pub(super) fn check(&self, stamped: &Stamped, from: &Member, shares: u8) -> Finding {
        let (Stamped { notice, stamp }, directory) = (stamped, &self.node.directory);
        if !notice.is_signed() || !stamp.covers(&subject(notice)) {
            return Finding::False;
        }
        let (roster, release_times) =
            (directory.current(), ReleaseTimes::of(&directory.network(), notice.feed()));
        let is_stamped =
            matches!(roster.pass(&stamp.pass), PassState::Current | PassState::Retired)
                || was_permit_key(&roster, &stamp.pass);
        // Stewards before 0.6 forgot old permit keys, and a closing of their time has no pass's stamp.
        let may_be_old = |it: &Notice| it.is_first_version() || it.closed.is_some();
        let budget = usize::from(may_be_old(notice)) * HEARSAY_MAX / holders(&roster).len().max(1);
        let is_taken = notice.edition <= release_times.horizon(self.now())
            && (is_stamped
                || is_free_closing(notice, shares)
                || self.words.lock().believe(stamped.digest(), from.operator, budget));
        if is_taken { Finding::Genuine } else { Finding::Unknown }
    }
}
