//! Where a nearly full fleet has room for one stripe, learned from all its candidates at once.

use std::{collections::BTreeMap, time::Duration};

use futures::future::join_all;
use shelf_format::{BlockAddress, COLUMNS, DATA_COLUMNS, StripeName};
use shelf_net::{
    identity::ServerId,
    receipt::Stage,
    ring::DEPTH,
    roster::{House, Member, Roster},
    rpc::Peers,
};

use super::OPEN_HOUSES;
use crate::holder::calls::{Spare, Spared};

const ANSWER_MAX: Duration = Duration::from_millis(1500);

/// A server that did not answer is taken to have room, so silence makes no fleet look full.
pub struct Rooms<'a> {
    roster: &'a Roster,
    positions: [u64; COLUMNS],
    answers: BTreeMap<ServerId, (Vec<u64>, Spared)>,
}

impl<'a> Rooms<'a> {
    pub async fn ask(
        peers: &Peers,
        roster: &'a Roster,
        stripe: StripeName,
        houses: &[House],
    ) -> Self {
        let positions =
            std::array::from_fn(|it| BlockAddress { stripe, column: it as u8 }.position());
        let mut questions = BTreeMap::new();
        for position in positions {
            let allowed = |house: &House| roster.ring().candidates(position, *house).take(DEPTH);
            for member in houses.iter().flat_map(allowed) {
                questions
                    .entry(member.id())
                    .or_insert((member.contact, Vec::new()))
                    .1
                    .push(position);
            }
        }
        let answers = questions.into_values().map(|(contact, positions)| async move {
            let call = Spare(positions);
            let reply = peers.call(&contact, &call, ANSWER_MAX).await.ok()?;
            Some((contact.id, (call.0, reply)))
        });
        let answers = join_all(answers).await.into_iter().flatten().collect();
        Self { roster, positions, answers }
    }

    /// Whether `holder` said that it neither has this column nor can take it.
    pub fn rules_out(&self, holder: &Member, column: u8) -> bool {
        self.slots(holder) == 0 && !self.holds(holder, self.positions[usize::from(column)])
    }

    pub fn has_loans(&self) -> bool {
        self.answers.values().any(|(_, it)| it.has_loans)
    }

    /// Whether an upload would get its receipts, going to holders in the order that a write does.
    pub fn fit_an_upload(&self) -> bool {
        let (mut taken, mut well_placed) = (BTreeMap::new(), 0);
        for position in self.positions {
            let ranked = |house| self.roster.ring().candidates(position, house).take(DEPTH);
            let mut chosen: Vec<&Member> = Vec::new();
            let borrowed = OPEN_HOUSES.iter().rev();
            for house in OPEN_HOUSES.iter().chain(borrowed) {
                if chosen.len() == Stage::Staged.copies() {
                    break;
                }
                let is_willing = |it: &&Member| {
                    let has_room = self.slots(it) > taken.get(&it.id()).copied().unwrap_or(0);
                    chosen.iter().all(|other| other.operator != it.operator)
                        && (has_room || self.holds(it, position))
                };
                let Some(holder) = ranked(*house).find(is_willing) else { continue };
                *taken.entry(holder.id()).or_insert(0) += u8::from(!self.holds(holder, position));
                chosen.push(holder);
            }
            if chosen.len() < Stage::Staged.copies() {
                return false;
            }
            well_placed += usize::from(chosen.iter().any(|it| ranked(it.house).next() == Some(it)));
        }
        well_placed >= DATA_COLUMNS
    }

    fn slots(&self, holder: &Member) -> u8 {
        self.answers.get(&holder.id()).map_or(u8::MAX, |(_, it)| it.slots)
    }

    fn holds(&self, holder: &Member, position: u64) -> bool {
        self.answers.get(&holder.id()).is_some_and(|(asked, it)| {
            asked.iter().zip(&it.held).any(|(at, is_held)| *at == position && *is_held)
        })
    }
}
