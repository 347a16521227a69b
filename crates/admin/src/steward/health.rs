//! Whether every steward runs and can serve every reporter. One that cannot marks their tokens.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use anyhow::Result;
use shelf_net::{
    identity::{Contact, ServerId},
    roster::{Directory, Poll},
    rpc::CallError,
};
use shelf_server::{
    mint::AskBundles,
    steward::{AmISilent, AskDate, AskFitness, AskMemory, Fitness, Memory},
};

use super::remote::Remote;

/// A day could stop its tokens. This leaves time to mend a clock that drifts.
const CLOCK_ERROR_MAX: Duration = Duration::from_secs(3600);

/// What is wrong with one steward.
#[derive(Clone, Copy)]
pub enum Trouble {
    Down,
    /// It is this steward, and the others cannot reach it at this address.
    Unreachable(SocketAddr),
    /// It has no saved roster, and has heard from nobody who remembers it.
    Blank,
    CatchingUp,
    /// It has lost its ledger, and signs no tokens for now.
    Suspended,
    CannotSave,
    LacksTables,
    LacksDraws,
    /// It is pledged to a change of stewards that is not finished.
    Pledged,
    /// Most stewards that answer have another date.
    WrongDate,
}

/// Asks every steward, this one included.
pub fn troubles(remote: &Remote, directory: &Directory) -> Result<BTreeMap<ServerId, Trouble>> {
    let stewards = &directory.network().stewards;
    let memories: BTreeMap<_, _> =
        remote.call_stewards(stewards, &AskMemory)?.into_iter().collect();
    let up = Vec::from_iter(stewards.iter().filter(|it| memories[&it.id].is_ok()).copied());
    let ledgers =
        BTreeMap::from_iter(remote.call_stewards(&up, &AskBundles { after: None, items_max: 0 })?);
    let fitness = BTreeMap::from_iter(remote.call_stewards(&up, &AskFitness)?);
    let unfit = |id: &ServerId| match fitness[id] {
        Ok(Some(Fitness::CannotSave)) => Some(Trouble::CannotSave),
        _ if Poll::new(&directory.known()).pledge_of(id).is_some() => Some(Trouble::Pledged),
        Ok(Some(Fitness::LacksTables)) => Some(Trouble::LacksTables),
        Ok(Some(Fitness::LacksDraws)) => Some(Trouble::LacksDraws),
        // Version 0.6 does not say.
        Ok(_) | Err(CallError::Unsupported) => None,
        Err(_) => Some(Trouble::Down),
    };
    let trouble = |id: &ServerId| match (memories[id], ledgers.get(id)) {
        (Err(_), _) => Some(Trouble::Down),
        (Ok(Memory::Blank), _) => Some(Trouble::Blank),
        (Ok(Memory::CaughtUp), Some(Ok(Some(page)))) => match unfit(id) {
            None | Some(Trouble::LacksDraws) if page.is_suspended => Some(Trouble::Suspended),
            trouble => trouble,
        },
        // It may have yet to hear that we are a steward.
        _ => Some(Trouble::CatchingUp),
    };
    let troubles = stewards.iter().filter_map(|it| Some((it.id, trouble(&it.id)?)));
    let dates = remote.call_stewards(&up, &AskDate)?.into_iter();
    let dates = Vec::from_iter(dates.filter_map(|(id, date)| Some((id, date.ok()?))));
    // Such a steward may seem to have other troubles too, and this is their cause.
    let misdated = misdated(&dates).map(|id| (id, Trouble::WrongDate));
    Ok(troubles.chain(misdated).chain(own_trouble(remote, &up)?).collect())
}

/// Those whose date is not that of most.
fn misdated<T: Copy>(dates: &[(T, Duration)]) -> impl Iterator<Item = T> {
    let agreeing = |date: Duration| {
        dates.iter().filter(|other| other.1.abs_diff(date) <= CLOCK_ERROR_MAX).count()
    };
    dates.iter().filter(move |it| 2 * agreeing(it.1) <= dates.len()).map(|it| it.0)
}

/// Some routers refuse tries from inside, and another steward's word may be a moment old. So it
/// takes both to call this steward unreachable.
fn own_trouble(remote: &Remote, up: &[Contact]) -> Result<Option<(ServerId, Trouble)>> {
    let (own, others): (Vec<Contact>, Vec<_>) = up.iter().partition(|it| it.id == remote.id());
    let Some(card) = own.first() else { return Ok(None) };
    let replies = remote.call_stewards(&others, &AmISilent)?;
    let has_said = |word| replies.iter().any(|(_, reply)| *reply == Ok(word));
    let is_unreachable = has_said(true) && !has_said(false) && !remote.answers_at(card)?;
    Ok(is_unreachable.then_some((card.id, Trouble::Unreachable(card.address))))
}

impl Trouble {
    /// A sentence about the steward `id`, with what to do.
    pub fn explain(self, id: &ServerId) -> String {
        match self {
            Self::Down => format!(
                "Steward {id:?} does not answer. If it has moved or lost its key, see `steward \
                 change --help`"
            ),
            Self::Unreachable(address) => format!(
                "This steward runs, but the others cannot reach it at {address}. Check `listen` in \
                 steward.toml, which a backup may have put back, and the firewall"
            ),
            Self::Blank => format!(
                "Steward {id:?} has no saved lists, as after a restore, and signs nothing until it \
                 has them back. A running server calls it within two minutes. Only if the network \
                 has never had a server: stop it, and repeat its `steward found`"
            ),
            Self::CatchingUp => format!(
                "Steward {id:?} is catching up. It must hear from most of the servers, or from a \
                 majority of the stewards, or after an upgrade from 0.5 from all of them"
            ),
            Self::CannotSave => format!(
                "Steward {id:?} cannot write to its disk, so it takes in no decision and signs no \
                 tokens. Free some room there, and check its log"
            ),
            Self::LacksTables => format!(
                "Steward {id:?} lacks the decisions from before the last change of stewards. Check \
                 that the other stewards run"
            ),
            Self::LacksDraws => format!(
                "Steward {id:?} signs no tokens until more stewards have told it what was drawn and \
                 stopped. Check that they run, and after a change the former one too"
            ),
            Self::Pledged => format!(
                "Steward {id:?} has agreed to a change of stewards, and signs no decision until \
                 that is finished. A majority of the present stewards must back it, and a majority \
                 of the next must run. Restore one that is lost from its backup"
            ),
            Self::WrongDate => format!(
                "Steward {id:?} has a clock that is over an hour from another's. A steward with a \
                 wrong date may sign no tokens. Check the date on its machine"
            ),
            Self::Suspended => format!(
                "Steward {id:?} has lost its record of this period's tokens, and signs none until it \
                 has copied the others' or the period ends. Check that the other stewards run"
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn b5340_a_steward_whose_date_is_not_that_of_most_is_named() {
        let named = |minutes: &[u64]| {
            let dates = minutes.iter().map(|it| Duration::from_secs(60 * it)).enumerate();
            Vec::from_iter(misdated(&Vec::from_iter(dates)))
        };
        assert!(named(&[100]).is_empty() && named(&[100, 110, 130]).is_empty());
        assert_eq!([named(&[100, 9000, 101]), named(&[100, 9000])], [vec![1], vec![0, 1]]);
    }
}
