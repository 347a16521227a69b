//! Judges by holders' reports whether blocks lie where the ring wants them.
//!
//! The ring's bound protects only blocks that do. After a growth, a new bound or a loss, many do
//! not for hours, and a few holders may have every copy of them.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use shelf_host::CallError;

use super::{CopyCounts, FleetSize, Tenth, can_expose};
use crate::{
    placement::HOLDER_HOUSES,
    roster::{Member, Roster},
};

/// Writes that met a busy or full holder leave some blocks exposed. Parity covers far more.
const EXPOSED_PERCENT_MAX: usize = 2;
/// So many blocks lack a copy once a thirtieth of the ring is lost.
const SHORT_PERCENT_MAX: u64 = 10;
/// If all of so many blocks were lost unnoticed, that would destroy one stripe in a million.
const UNMOVED_PERCENT_MAX: usize = 5;
/// One holder in this many may be unheard without hiding much.
const UNHEARD_ONE_IN: usize = 20;

/// What one holder says of its blocks. Shares are in percent of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Exposed {
    pub blocks: u32,
    /// Out of place, and not [spread](is_spread).
    pub unmoved: u8,
    /// With under three copies, when they were last counted.
    pub short: u8,
}

/// How one holder answered.
#[derive(Clone, Copy, Debug)]
pub struct Report {
    /// As it was admitted, which is how version 0.6 gave it blocks.
    pub points: usize,
    pub reply: Result<Option<Exposed>, CallError>,
}

/// Why a tenth of the servers could destroy files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Danger {
    TooFewHolders,
    /// Some holders run version 0.6, whose ring has no bound.
    BoundUnknownToSome,
    /// The holders with the most left to move have this share of their blocks left.
    Unmoved {
        percent: usize,
    },
    LargeHoldersUnheard,
    /// Over a tenth of all blocks lack a copy.
    Short,
    Unheard {
        holders: usize,
    },
}

/// Whether a block that so many of its rightful holders have is as safe as the ring makes it.
pub fn is_spread(rightful_copies: usize) -> bool {
    rightful_copies >= 2
}

/// The first danger that the ring and the `reports` show. A tenth of the servers could be `lost` of
/// the holders that were asked.
pub fn danger(tenth: Tenth, lost: usize, reports: &[Report]) -> Option<Danger> {
    let is_bounded = tenth.bound.is_some();
    let has_old_holders = reports.iter().any(|it| it.reply == Err(CallError::Unsupported));
    let all_points: usize = reports.iter().map(|it| it.points).sum();
    let heard_points: usize = heard(reports).map(|(points, _)| points).sum();
    let unheard = reports.iter().filter(|it| it.reply.is_err()).count();
    let worst = WorstTenth::of(lost, reports);

    if tenth.has_too_few_holders {
        Some(Danger::TooFewHolders)
    } else if is_bounded && has_old_holders {
        Some(Danger::BoundUnknownToSome)
    } else if worst.exposed_percent > EXPOSED_PERCENT_MAX {
        Some(Danger::Unmoved { percent: worst.unmoved_percent })
    } else if is_bounded && 2 * heard_points < all_points {
        Some(Danger::LargeHoldersUnheard)
    } else if are_many_short(reports) {
        Some(Danger::Short)
    } else if are_many_unheard(unheard, reports.len()) {
        // Their points prove nothing: founders may have every copy of far more.
        Some(Danger::Unheard { holders: unheard })
    } else {
        None
    }
}

/// Whether nobody needs the settled ring any more: nearly all blocks lie by the ring, and no large
/// loss is under repair. `reports` are from every present holder.
pub fn has_spread(roster: &Roster, reports: &[(Member, Report)]) -> bool {
    let all = Vec::from_iter(reports.iter().map(|(_, report)| *report));
    let is_settled = |holder: &Member| !roster.is_new(&holder.id());
    let of_settled = reports.iter().filter(|(holder, _)| is_settled(holder));
    let of_settled = Vec::from_iter(of_settled.map(|(_, report)| *report));

    // The blocks that dead founders had alone are in nobody's report, however many newcomers answer.
    let holders = HOLDER_HOUSES.iter().flat_map(|house| roster.counted_in(*house));
    let settled = holders.filter(|it| is_settled(it)).count();
    let unheard = settled.saturating_sub(heard(&of_settled).count());
    let are_settled_heard = !are_many_unheard(unheard, settled) && 2 * unheard <= settled;

    // A ring with too few holders is a danger too, but not one that moving blocks would end.
    let lost = FleetSize::of(roster).tenth_with_margin();
    are_settled_heard
        && danger(Tenth::default(), lost, &all).is_none()
        && mean_unmoved_percent(&of_settled) <= UNMOVED_PERCENT_MAX
        && mean_unmoved_percent(&all) <= UNMOVED_PERCENT_MAX
}

/// The holders that have the most left to move.
struct WorstTenth {
    /// The share of their blocks that is left.
    unmoved_percent: usize,
    /// An estimate of the share that they alone have.
    exposed_percent: usize,
}

impl WorstTenth {
    fn of(lost: usize, reports: &[Report]) -> Self {
        let left = |(points, said): &(usize, Exposed)| points * usize::from(said.unmoved);
        let mut holders = Vec::from_iter(heard(reports));
        holders.sort_by_key(|it| Reverse(left(it)));
        let left_with_all: usize = holders.iter().map(left).sum();
        holders.truncate(lost);
        let left_with_worst: usize = holders.iter().map(left).sum();

        // A larger holder with less to move may be new and empty, so its points must not dilute this.
        let points_max = holders.first().map_or(0, |(points, _)| *points);
        let points: usize = holders.iter().map(|(points, _)| points_max.min(*points)).sum();
        let unmoved_percent = left_with_worst / points.max(1);
        // Such a block's other two copies lie where the rest of what is left does.
        let share = left_with_worst as f64 / left_with_all.max(1) as f64;
        Self { unmoved_percent, exposed_percent: (unmoved_percent as f64 * share * share) as usize }
    }
}

/// Each answer, after its holder's points.
fn heard(reports: &[Report]) -> impl Iterator<Item = (usize, Exposed)> {
    reports.iter().filter_map(|it| Some((it.points, it.reply.ok()??)))
}

fn are_many_unheard(unheard: usize, holders: usize) -> bool {
    can_expose(unheard) && UNHEARD_ONE_IN * unheard > holders
}

/// Whether so many blocks lack a copy that even a tenth of under three servers could destroy files.
pub fn are_many_short(reports: &[Report]) -> bool {
    let of = |(_, it): (usize, Exposed)| {
        let with_two = u64::from(it.blocks) * u64::from(it.short.min(100)) / 100;
        CopyCounts { with_one: 0, with_two, with_three: u64::from(it.blocks) - with_two }
    };
    heard(reports).map(of).sum::<CopyCounts>().short_percent() > SHORT_PERCENT_MAX
}

/// Each holder that has blocks counts the same, so that none can outweigh the rest by lying.
fn mean_unmoved_percent(reports: &[Report]) -> usize {
    let with_blocks = heard(reports).filter(|(_, it)| it.blocks > 0);
    let shares = Vec::from_iter(with_blocks.map(|(_, it)| usize::from(it.unmoved)));
    shares.iter().sum::<usize>() / shares.len().max(1)
}
