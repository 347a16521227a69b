//! What the fleet is short of, by the word of every holder: copies, spare copies, room or answers.

use std::fmt;

use serde::Serialize;
use shelf_net::{
    identity::ServerId,
    placement::HOLDER_HOUSES,
    room::{Slots, Vacancy},
    roster::{House, Member, Roster},
    safety::CopyCounts,
};
use shelf_server::{
    calls::usage::{Condition, SpareDuty},
    steward::{HolderAnswer, Surveyed},
};

/// A sentence names no more holders than this.
const NAMED_MAX: usize = 3;

#[derive(Default, Serialize)]
pub struct Shortfalls {
    /// The blocks that have one or two copies, and their share of all, rounded up.
    pub short_blocks: u64,
    pub short_percent: u64,
    /// Those among them that have one.
    lone_blocks: u64,
    /// Whether the fleet has too few holders to give spare copies.
    pub has_no_spares: bool,
    /// How many stripes publishes can add, as couriers work it out. Unknown until all holders
    /// that answer run version 0.9.
    pub room_stripes: Option<u32>,
    /// The house that will be full first, if it has far less room than the other.
    pub fuller_house: Option<House>,
    pub are_publishes_refused: bool,
    #[serde(skip)]
    holders: Vec<(Concern, ServerId)>,
}

/// Why one holder keeps the status from passing.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Concern {
    Silent,
    OlderVersion,
    Counting,
    Spares(SpareDuty),
}

impl Shortfalls {
    pub fn of(roster: &Roster, holders: &[Surveyed]) -> Self {
        let conditions = || holders.iter().filter_map(Surveyed::condition);
        let counts: CopyCounts = conditions().map(|it| it.copies.counts).sum();
        let concerns = holders.iter().flat_map(|it| {
            Concern::of(it.answer, holders.len()).into_iter().map(|why| (why, it.holder.id()))
        });
        let room = |it: &Surveyed| Some((it.holder, it.condition()?.room));
        let rooms = Vec::from_iter(holders.iter().filter_map(room));
        let has_older = holders.iter().any(|it| matches!(it.answer, HolderAnswer::Partial(_)));
        let is_room_known = !has_older && 2 * rooms.len() > holders.len();
        let room_stripes = is_room_known.then(|| Vacancy::of(roster, &rooms).usable);
        // A network that is being founded has no room yet, and no publishes either.
        let is_in_use = counts != CopyCounts::default();
        Self {
            short_blocks: counts.short_blocks(),
            short_percent: counts.short_percent(),
            lone_blocks: counts.with_one,
            has_no_spares: conditions().any(|it| it.spares == SpareDuty::FleetTooSmall),
            room_stripes,
            fuller_house: fuller_house(&rooms),
            are_publishes_refused: is_in_use && room_stripes == Some(0),
            holders: concerns.collect(),
        }
    }

    /// How many holders cannot say how their blocks and spare copies are.
    pub fn holders_unknown(&self) -> usize {
        let mut unknown = self.those(|it| !it.is_debt());
        unknown.dedup();
        unknown.len()
    }

    /// How many have yet to give or to restore spare copies.
    pub fn holders_owing_spares(&self) -> usize {
        self.those(Concern::is_debt).len()
    }

    /// Why `steward status` fails, with what to do.
    pub fn problems(&self) -> Vec<String> {
        let Self { short_blocks, short_percent, lone_blocks, .. } = self;
        let mut problems = Vec::new();
        if *short_blocks > 0 {
            problems.push(format!(
                "{short_percent}% of the blocks lack a copy: {short_blocks}, of which {lone_blocks} \
                 have only one. Revoke nobody until repair has made them again. If that takes over \
                 30 minutes, have the holders run `server status`, and admit more middles and \
                 couriers of other operators"
            ));
        }
        if self.are_publishes_refused {
            problems.push("Publishes are refused, because the network is full".into());
        }
        let mut concerns = Vec::new();
        for (concern, _) in &self.holders {
            if !concerns.contains(concern) {
                concerns.push(*concern);
                let named = named(&self.those(|it| it == *concern));
                problems.push(format!("{named} {concern}"));
            }
        }
        problems
    }

    fn those(&self, is_wanted: impl Fn(Concern) -> bool) -> Vec<ServerId> {
        self.holders.iter().filter(|it| is_wanted(it.0)).map(|it| it.1).collect()
    }
}

impl Concern {
    /// `present` is how many holders the steward's roster has.
    fn of(answer: HolderAnswer, present: usize) -> Vec<Self> {
        let Condition { copies, spares, .. } = match answer {
            HolderAnswer::Missing => return vec![Self::Silent],
            HolderAnswer::Partial(_) => return vec![Self::OlderVersion],
            HolderAnswer::Whole(condition) => condition,
        };
        let has_missed_a_loss = copies.holders > present && copies.exposed.blocks > 0;
        let counting = (copies.is_behind || has_missed_a_loss).then_some(Self::Counting);
        let owing = (spares > SpareDuty::FleetTooSmall).then_some(Self::Spares(spares));
        counting.into_iter().chain(owing).collect()
    }

    /// Whether spare copies are known to be short, and not just unknown.
    fn is_debt(self) -> bool {
        matches!(self, Self::Spares(duty) if duty != SpareDuty::Unknown)
    }
}

/// The end of a sentence about some holders.
impl fmt::Display for Concern {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Silent => {
                "do not answer, so their blocks may lack a copy. Repair begins once they have been \
                 silent for the grace period"
            }
            Self::OlderVersion => {
                "run a version before 0.9, and cannot say whether copies or room are short. Ask \
                 them to upgrade"
            }
            Self::Counting => {
                "have yet to count their blocks' copies since a loss. Revoke nobody until they have"
            }
            Self::Spares(SpareDuty::Restoring) => {
                "keep spare copies that may be their blocks' last, and have not restored them. Keep \
                 them running. If this lasts, have them check their disks and room"
            }
            Self::Spares(SpareDuty::NoKeepers) => {
                "can give no spare copies, because one operator runs every holder. Admit holders \
                 of other operators"
            }
            Self::Spares(SpareDuty::Giving) => {
                "have yet to give spare copies that are due. They catch up by themselves"
            }
            Self::Spares(SpareDuty::Unknown | SpareDuty::Done | SpareDuty::FleetTooSmall) => {
                "are still going through their spare copies, as after a start or a loss"
            }
        })
    }
}

/// As in "4 holders (A, B, C and more)".
fn named(holders: &[ServerId]) -> String {
    let names = Vec::from_iter(holders.iter().take(NAMED_MAX).map(|id| format!("{id:?}")));
    let more = if holders.len() > NAMED_MAX { " and more" } else { "" };
    format!("{} holders ({}{more})", holders.len(), names.join(", "))
}

/// The house with under half of the other's room. Every block needs a copy in each.
fn fuller_house(rooms: &[(Member, Slots)]) -> Option<House> {
    let room_in = |house| {
        let theirs = rooms.iter().filter(|(holder, _)| holder.house == house);
        theirs.map(|(_, slots)| u128::from(slots.usable)).sum::<u128>()
    };
    let [first, second] = HOLDER_HOUSES.map(room_in);
    let fuller = HOLDER_HOUSES[usize::from(second < first)];
    (2 * first.min(second) < first.max(second)).then_some(fuller)
}

#[cfg(test)]
mod tests {
    use shelf_net::{
        identity::{Contact, Identity},
        roster::{Network, NetworkFile},
        safety::Exposed,
    };
    use shelf_server::calls::usage::Counted;

    use super::*;

    const HOLDERS: usize = 2000;

    /// A fleet that is sound, but for what `spoil` does to one holder's answer.
    fn with_one(spoil: impl Fn(Condition) -> HolderAnswer) -> Shortfalls {
        let contact = |seed: usize| Contact {
            id: ServerId(shelf_format::signing::PublicKey([seed as u8; 32])),
            address: ([127, 0, 0, 1], 1).into(),
        };
        let steward = Contact { id: ServerId::of(&Identity::from_seed([1; 32])), ..contact(0) };
        let network = Network::new(vec![steward], std::time::Duration::from_secs(1), true);
        let copies = Counted {
            exposed: Exposed { blocks: 900, ..Exposed::default() },
            counts: CopyCounts { with_three: 900, ..CopyCounts::default() },
            holders: HOLDERS,
            is_behind: false,
        };
        let room = Slots { free: 900, usable: 900 };
        let sound = Condition { copies, spares: SpareDuty::Done, room };
        let holders = (0..HOLDERS).map(|index| Surveyed {
            holder: Member::new(contact(index), HOLDER_HOUSES[index % 2], [0; 8]),
            answer: if index == 1001 { spoil(sound) } else { HolderAnswer::Whole(sound) },
            means: None,
        });
        let roster = NetworkFile::bare(network).directory().current();
        // That roster is empty, and so has no room.
        Shortfalls {
            are_publishes_refused: false,
            ..Shortfalls::of(&roster, &Vec::from_iter(holders))
        }
    }

    fn said(edit: impl Fn(&mut Condition)) -> (String, [usize; 2]) {
        let found = with_one(|mut condition| {
            edit(&mut condition);
            HolderAnswer::Whole(condition)
        });
        (found.problems().concat(), [found.holders_unknown(), found.holders_owing_spares()])
    }

    #[test]
    fn b2422_one_holder_in_thousands_that_is_short_or_cannot_tell_is_a_problem() {
        assert_eq!(said(|_| {}), (String::new(), [0, 0]));
        assert!(said(|it| it.copies.counts.with_one = 7).0.contains("7 have only one"));
        for (text, counts) in
            [said(|it| it.copies.is_behind = true), said(|it| it.copies.holders += 1)]
        {
            assert!(text.contains("yet to count") && counts == [1, 0], "{text}");
        }
        for answer in [HolderAnswer::Missing, HolderAnswer::Partial(Exposed::default())] {
            let found = with_one(|_| answer);
            assert_eq!((found.problems().len(), found.holders_unknown()), (1, 1));
        }
    }

    #[test]
    fn b2582_the_figure_is_exact_beside_a_large_empty_newcomer() {
        // The 1,999 others have three copies of 599,700 blocks.
        let (text, _) =
            said(|it| it.copies.counts = CopyCounts { with_two: 599_700, ..Default::default() });
        assert!(text.starts_with("34% of the blocks lack a copy: 299850, of which 0 "), "{text}");
        let old = CopyCounts { with_one: 0, with_two: 2 * 33, with_three: 3 * 67 };
        let with_newcomer: CopyCounts = [old, old, old, CopyCounts::default()].into_iter().sum();
        assert_eq!(with_newcomer.short_percent(), 33);
    }

    #[test]
    fn spare_copies_that_are_owed_or_unknown_are_a_problem_and_a_small_fleet_is_none() {
        use SpareDuty::*;
        assert_eq!(said(|it| it.spares = FleetTooSmall), (String::new(), [0, 0]));
        for (duty, wanted) in
            [(Giving, [0, 1]), (NoKeepers, [0, 1]), (Restoring, [0, 1]), (Unknown, [1, 0])]
        {
            let (text, counts) = said(|it| it.spares = duty);
            assert!(text.contains("spare copies") && counts == wanted, "{text}");
        }
    }
}
