//! Which notices include which, and so which of any set are a feed's state.
//!
//! The result does not depend on the order in which notices arrive, or on repeats.

use std::{cmp::Reverse, collections::BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Notice, notice::Form};

/// The most branches of an open feed that are shown.
pub const LATEST_MAX: usize = 4;
/// The most closings with different contents that are kept. So many can have pushed out the owner's,
/// so they stand by nothing.
pub const CLOSINGS_MAX: usize = 8;

/// A notice names between this many and twice as many of its ancestors.
const GENERATION: usize = 16;
const OLDER_MAX: usize = GENERATION + 2 * LATEST_MAX;

/// Higher for a closing than for any post, for a stricter closing, and for a later round.
pub type Rank = (Option<Reverse<u64>>, u64);

/// The start of a digest. Only the feed's own notices can collide.
type Name = [u8; 4];

/// Each ancestor of a notice is named here, or has a round of at most `floor`.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Lineage {
    recent: BTreeSet<Name>,
    older: BTreeSet<Name>,
    /// No round among `older` is higher. One round for each name would date every post on a disk.
    older_round: u64,
    floor: u64,
}

impl Lineage {
    pub(super) fn after(parents: &[Notice]) -> Self {
        let floor = parents.iter().map(Notice::floor).max().unwrap_or(0);
        let mut this = Self { floor, ..Self::default() };
        for parent in parents.iter().filter(|it| it.round > floor).filter_map(Notice::lineage) {
            this.recent.extend(&parent.recent);
            this.older.extend(&parent.older);
            this.older_round = this.older_round.max(parent.older_round);
        }
        let highest = parents.iter().map(|it| it.round).max().unwrap_or(0);
        // The second turn is needed only where long branches meet.
        while this.older.len() > OLDER_MAX
            || !this.recent.is_empty() && this.recent.len() + parents.len() > GENERATION
        {
            this.floor = this.floor.max(this.older_round);
            (this.older, this.older_round) = (std::mem::take(&mut this.recent), highest - 1);
        }
        this.recent.extend(parents.iter().map(Notice::name));
        this
    }

    /// For a closing. One that names nothing holds for any state, so zeros stand for an empty feed.
    pub(super) fn only_after(seen: &[Notice]) -> Self {
        let mut this = Self::after(seen);
        this.recent.extend(seen.is_empty().then(Name::default));
        this
    }

    fn names(&self, notice: &Notice) -> bool {
        let name = notice.name();
        self.recent.contains(&name) || self.older.contains(&name)
    }
}

impl Notice {
    pub fn rank(&self) -> Rank {
        (self.closed.map(Reverse), if self.closed.is_some() { 0 } else { self.round })
    }

    /// Whether it is `other`, or surely says all that `other` does: it names that post, or closes the
    /// feed with the same content after no later entry, or withdraws every entry.
    pub fn includes(&self, other: &Self) -> bool {
        match (self.closed, other.closed, self.lineage()) {
            (Some(number), Some(_), _) => {
                (number == 0 || self.is_alike(other)) && self.order() >= other.order()
            }
            (None, None, Some(lineage)) if self.round > other.round => lineage.names(other),
            // Those of version 1 form one line.
            (None, None, None) => other.is_first_version() && self.order() >= other.order(),
            _ => self == other,
        }
    }

    /// Whether this closing was made [only for a state](super::FeedSecret::only_after) that lacks `post`.
    pub fn has_missed(&self, post: &Self) -> bool {
        let lacks =
            |it: &Lineage| !it.recent.is_empty() && post.round > it.floor && !it.names(post);
        post.closed.is_none() && self.lineage().is_some_and(lacks)
    }

    /// Whether both hold the very same pointer.
    pub fn is_alike(&self, other: &Self) -> bool {
        (self.salt, &self.sealed) == (other.salt, &other.sealed)
    }

    /// Whether it was made by version 0.5 or earlier.
    pub fn is_first_version(&self) -> bool {
        self.lineage().is_none()
    }

    /// A notice comes after all that it includes. Of equal closings, the first to appear stays.
    fn order(&self) -> impl Ord + use<> {
        let (draw, release_time) = match self.form {
            _ if self.closed.is_some() => ([0; 8], !self.edition),
            Form::First { draw } => (draw, self.edition),
            Form::Second { .. } => ([0; 8], self.edition),
        };
        (self.rank(), draw, release_time, self.salt, self.digest())
    }

    pub(super) fn lineage(&self) -> Option<&Lineage> {
        if let Form::Second { lineage, .. } = &self.form { Some(lineage) } else { None }
    }

    fn floor(&self) -> u64 {
        self.lineage().map_or(self.round, |it| it.floor)
    }

    fn name(&self) -> Name {
        *self.digest().first_chunk().expect("a digest has 32 bytes")
    }
}

/// The state of a feed with these notices, highest first: its closings, or else its newest branches.
/// A branch that is below a floor cannot be told from an ancestor, and is left out.
pub fn latest_notices<'a>(notices: impl IntoIterator<Item = &'a Notice>) -> Vec<&'a Notice> {
    let (all, mut latest) = (highest_first(notices), Vec::<&Notice>::new());
    let is_closed = all.first().is_some_and(|it| it.closed.is_some());
    for notice in all.into_iter().filter(|it| it.closed.is_some() == is_closed) {
        let hides = |kept: &&Notice| {
            let is_below = !is_closed && !kept.is_first_version() && kept.floor() >= notice.round;
            is_below || kept.includes(notice)
        };
        if latest.len() < [LATEST_MAX, CLOSINGS_MAX][usize::from(is_closed)]
            && !latest.iter().any(hides)
        {
            latest.push(notice);
        }
    }
    latest
}

/// What a post must merge: the latest notices, and as many more that no other notice includes.
pub fn parents<'a>(notices: impl IntoIterator<Item = &'a Notice>) -> Vec<&'a Notice> {
    let all = highest_first(notices);
    let mut parents = latest_notices(all.iter().copied());
    for (at, notice) in all.iter().enumerate() {
        if parents.len() < 2 * LATEST_MAX
            && all[0].closed.is_none()
            && !parents.contains(notice)
            && !all[..at].iter().any(|it| it.includes(notice))
        {
            parents.push(notice);
        }
    }
    parents
}

fn highest_first<'a>(notices: impl IntoIterator<Item = &'a Notice>) -> Vec<&'a Notice> {
    let mut all = Vec::from_iter(notices);
    all.sort_by_cached_key(|it| Reverse(it.order()));
    all.dedup();
    all
}
