//! The votes to revoke that a steward casts with no order, and takes back if the server returns.
//!
//! A list does not say who decided a vote, so the steward notes the server before it votes. An
//! order to revoke the server ends the note.

use std::time::Duration;

use shelf_net::roster::{Ballots, Draft, Member};

use super::{Records, Shared};

/// A server that has been silent for nearly a month is noted this much ahead of the vote.
const LEAD: Duration = Duration::from_secs(24 * 3600);

impl Shared {
    /// Notes that we are about to vote against `member`, unless our list already does.
    pub(super) fn note_unordered(&self, records: &mut Records, member: Member) {
        if !records.unordered.iter().any(|it| it.id() == member.id() && it.salt == member.salt)
            && self.own_list().is_some_and(|own| !own.is_against(&member))
        {
            records.unordered.push(member);
        }
    }

    /// Notes the long silent, and forgets the servers that are back or are out for good.
    pub(super) fn review_unordered(&self, records: &mut Records) {
        let Some(own) = self.own_list() else { return };
        if !records.unordered.is_empty() {
            let (ballots, probes) = (Ballots::of(&self.directory), self.probes.lock());
            records.unordered.retain(|it| {
                ballots.has_admission(it) && (own.is_against(it) || !probes.is_level_with(&it.id()))
            });
        }
        let month_ago = records.calendar.month_ago(self.host.unix_time() + LEAD);
        for member in own.silent_before(month_ago).filter_map(|id| own.member(&id)) {
            self.note_unordered(records, *member);
        }
    }

    /// The noted servers that answer again.
    pub(super) fn returned(&self) -> Vec<Member> {
        let mut noted = self.records.lock().unordered.clone();
        noted.retain(|it| self.probes.lock().is_level_with(&it.id()));
        noted
    }

    pub(super) fn take_back_unordered(&self, draft: &mut Draft, ballots: &Ballots) {
        for member in self.returned() {
            draft.take_back_revocation(&member, ballots, &self.id);
        }
    }
}
