//! Proposing a front page without ending the one that is in force.
//!
//! A list has one vote for the front page. A steward whose vote the present page needs keeps it
//! there, and names its proposal with a mark among its passes, which older versions ignore.

use bytes::Bytes;
use shelf_format::{PassKey, signing::PublicKey};

use super::{
    Ballots, Draft, DraftError, PassState, SignedList,
    list::{List, Notes, PASSES_MAX},
    tally::most_common,
};
use crate::identity::ServerId;

const MARK_START: &[u8] = b"front page";

/// A steward's wish for another front page. An empty address stands for none.
#[derive(Clone, Copy)]
pub struct FrontPageProposal<'a> {
    /// The page that was in force when it was made.
    pub opposed: &'a [u8],
    pub wanted: &'a [u8],
    /// The slots of the stewards who have shown their lists since ours had this proposal.
    pub heard: &'a [usize],
}

impl SignedList {
    /// Whether this steward wants `page` as the front page. An empty address stands for none.
    pub fn backs_front_page(&self, page: &[u8]) -> bool {
        self.list.notes.backs(page)
    }
}

impl Draft {
    /// Takes over the front page that a majority want, unless it is the one that `proposal` opposes.
    pub fn follow_front_page(
        &mut self,
        ballots: &Ballots,
        me: &ServerId,
        proposal: Option<FrontPageProposal>,
    ) -> Result<(), DraftError> {
        let (slot, majority) = (ballots.network.steward(me), ballots.network.majority());
        let others = ballots.lists.iter().filter(|it| Some(it.steward()) != slot);
        let (other_lists, others) = (others.clone(), others.map(|it| &it.list.notes));
        let own = self.list.notes.clone();
        let wanted = proposal.map_or(own.vote(), |it| it.wanted);
        let is_wanted = |page: &&[u8]| {
            others.clone().filter(|it| it.backs(page)).count() + usize::from(*page == wanted)
                >= majority
        };
        let votes = ballots.lists.iter().map(|it| it.list.notes.vote());
        let decided =
            votes.clone().chain([wanted]).find(is_wanted).or(most_common(votes, majority));
        match (decided, proposal) {
            (Some(page), None) => self.vote_for(page, None),
            (Some(page), Some(it)) if page != it.opposed => self.vote_for(page, None),
            (_, Some(FrontPageProposal { opposed, wanted, heard })) => {
                // A steward that has proposed a page, or may have unheard, could leave as we do.
                let stays = |it: &&SignedList| {
                    own.vote() != opposed
                        || heard.contains(&it.steward()) && it.list.notes.proposal().is_none()
                };
                let voters = other_lists.filter(|it| it.list.notes.vote() == opposed);
                let is_needed = voters.filter(stays).count() < majority;
                match is_needed && !opposed.is_empty() && opposed != wanted {
                    true => self.vote_for(opposed, Some(mark(wanted))),
                    false => self.vote_for(wanted, None),
                }
            }
            (None, None) => Ok(()),
        }
    }

    fn vote_for(&mut self, page: &[u8], proposal: Option<PassKey>) -> Result<(), DraftError> {
        if self.list.notes.proposal() != proposal {
            if self.list.notes.proposal().is_none() && self.list.notes.passes.len() == PASSES_MAX {
                return Err(DraftError::Full);
            }
            self.edit_notes(|notes| {
                notes.passes.retain(|it| !is_mark(it));
                let at = notes.real_passes().len();
                notes.passes.splice(at..at, proposal.map(|key| (key, PassState::Unknown)));
            });
        }
        self.set_front_page((!page.is_empty()).then(|| Bytes::copy_from_slice(page)))
    }
}

impl Notes {
    fn vote(&self) -> &[u8] {
        self.front_page.as_deref().unwrap_or_default()
    }

    fn proposal(&self) -> Option<PassKey> {
        self.passes.iter().find(|it| is_mark(it)).map(|it| it.0)
    }

    fn backs(&self, page: &[u8]) -> bool {
        self.proposal().map_or(self.vote() == page, |it| it == mark(page))
    }
}

/// The page that has a vote and that a majority want, since a steward that is down cannot turn its
/// proposal into a vote. Failing that, the one that a majority vote for.
pub(super) fn tally(lists: &[&List], majority: usize) -> Option<Bytes> {
    let votes = lists.iter().filter_map(|it| it.notes.front_page.as_ref());
    let is_wanted =
        |page: &&Bytes| lists.iter().filter(|it| it.notes.backs(page)).count() >= majority;
    votes.clone().find(is_wanted).or_else(|| most_common(votes, majority)).cloned()
}

fn mark(page: &[u8]) -> PassKey {
    let mut key = blake3::derive_key("lanternshelf 5 front page", page);
    key[..MARK_START.len()].copy_from_slice(MARK_START);
    PassKey(PublicKey(key))
}

fn is_mark((key, state): &(PassKey, PassState)) -> bool {
    *state == PassState::Unknown && key.0.0.starts_with(MARK_START)
}
