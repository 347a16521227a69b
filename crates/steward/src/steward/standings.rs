//! Decides which servers a steward's list calls new or away. All others are settled.
//!
//! Only time that this process has measured counts, and never a date. What a majority has said lives
//! in the lists, which the servers keep. So a restart or a restore can only put a change off.
//! `journal/standings.md` has the reasons.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use shelf_net::{
    identity::ServerId,
    roster::{House, List, Member, Roster, Tag},
};
use tokio::time::Instant;

/// A server that is silent for so many grace periods is away: three days by default.
const AWAY_GRACES: u32 = 864;
/// One whose place has been taken is away once its blocks should have been repaired: half an hour.
const REPLACED_GRACES: u32 = 6;

/// What a steward sees at one moment.
pub(super) struct Sight<'a> {
    pub roster: &'a Roster,
    /// Its last list.
    pub own: &'a List,
    /// The servers that are admitted, or that it has voted for.
    pub watched: Vec<ServerId>,
    /// Those that its next list calls silent, with how much of that silence it has timed.
    pub silent: BTreeMap<ServerId, Duration>,
    /// Those that do not answer, and are still listed. In a large outage that lasts many minutes.
    pub overdue: BTreeSet<ServerId>,
}

pub(super) struct Standings {
    grace: Duration,
    /// The servers that were admitted at the last look. `None` before the first.
    admitted: Option<BTreeSet<ServerId>>,
    /// By house.
    peaks: [Option<Peak>; 3],
    /// Those that we have seen settle, for as long as our list or a majority's still call them new.
    settled: BTreeSet<ServerId>,
}

/// The most servers of one house that have lately been present together.
#[derive(Clone, Copy)]
struct Peak {
    servers: usize,
    at: Instant,
}

impl Standings {
    pub fn new(grace: Duration) -> Self {
        Self { grace, admitted: None, peaks: [None; 3], settled: BTreeSet::new() }
    }

    /// Notes that blocks have spread to these new servers.
    pub fn settle(&mut self, servers: BTreeSet<ServerId>) {
        self.settled.extend(servers);
    }

    /// The tags of the new and the away servers, for our next list.
    pub fn tags(&mut self, sight: &Sight, now: Instant) -> BTreeSet<Tag> {
        let mut away = BTreeSet::new();
        for house in House::ALL {
            away.extend(self.away_in(house, sight, now));
        }
        let new = self.new_servers(sight);
        let new = new.iter().filter(|id| !away.contains(id)).map(Tag::of_new);
        new.chain(away.iter().map(Tag::of_away)).collect()
    }

    /// An outage must not shrink the fleet that the tenth is taken from (B2004), and turnover must
    /// not inflate it (B3011). So a house counts as many servers as have lately run together.
    fn away_in(&mut self, house: House, sight: &Sight, now: Instant) -> Vec<ServerId> {
        let Sight { roster, silent, .. } = sight;
        let mut surplus =
            roster.counted_in(house).len().saturating_sub(self.peak(house, sight, now));
        // Those that wait are replacements too. They could not join while the dead hold up a step.
        surplus += roster.waiting().len();
        let mut away = Vec::new();
        let mut replaceable = Vec::new();
        for (id, silence) in silent {
            if roster.admitted(id).is_none_or(|it| it.house != house) {
                continue;
            }
            if roster.is_away(id) {
                away.push(*id);
            } else if *silence >= self.grace * AWAY_GRACES {
                away.push(*id);
                surplus = surplus.saturating_sub(1);
            } else if *silence >= self.grace * REPLACED_GRACES {
                replaceable.push(*id);
            }
        }
        // By id, so that all stewards pick the same.
        away.extend(replaceable.into_iter().take(surplus));
        away
    }

    fn peak(&mut self, house: House, sight: &Sight, now: Instant) -> usize {
        let Sight { roster, silent, overdue, .. } = sight;
        let answers = |id: &ServerId| !silent.contains_key(id) && !overdue.contains(id);
        let present = roster.house(house).iter().map(Member::id).filter(answers).count();
        let last = self.peaks[house.index()].filter(|it| now - it.at < self.grace * AWAY_GRACES);
        let peak = match last {
            Some(last) if present < last.servers => last,
            Some(_) => Peak { servers: present, at: now },
            // For all that we know, they have just run together.
            None => Peak { servers: roster.counted_in(house).len(), at: now },
        };
        self.peaks[house.index()] = Some(peak);
        peak.servers
    }

    fn new_servers(&mut self, sight: &Sight) -> Vec<ServerId> {
        let Sight { roster, own, watched, silent, .. } = sight;
        // We follow a majority, or one steward's word could settle those whose admission we missed.
        let is_called_new =
            |id: &ServerId| own.silent.contains(&Tag::of_new(id)) || roster.is_new(id);
        self.settled.retain(is_called_new);

        let admitted =
            House::ALL.iter().flat_map(|house| roster.admitted_in(*house)).map(Member::id);
        let admitted = BTreeSet::from_iter(admitted);
        let admitted_before = self.admitted.as_ref().unwrap_or(&admitted);
        let mut new = Vec::new();
        for id in watched {
            let is_joining = !admitted_before.contains(id);
            let is_back = own.silent.contains(&Tag::of_away(id)) && !silent.contains_key(id);
            if is_joining || is_back {
                self.settled.remove(id);
                new.push(*id);
            } else if is_called_new(id) && !self.settled.contains(id) {
                new.push(*id);
            }
        }
        self.admitted = Some(admitted);
        new
    }
}
