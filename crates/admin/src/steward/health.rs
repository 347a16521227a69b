//! Whether every steward runs and can serve every reporter. One that cannot marks their tokens.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
};

use anyhow::Result;
use shelf_net::{
    identity::{Contact, ServerId},
    roster::Directory,
    rpc::CallError,
};
use shelf_server::{
    mint::AskSlots,
    steward::{AmISilent, AskMemory, ComparePasses, Memory},
};

use super::remote::Remote;

/// What is wrong with one steward.
#[derive(Clone, Copy)]
pub enum Trouble {
    Down,
    /// It is this steward, and the others cannot reach it at this address.
    Unreachable(SocketAddr),
    /// It has no saved lists, and has heard from nobody who remembers them.
    Blank,
    CatchingUp,
    /// It has lost its ledger, and signs no tokens for now.
    Suspended,
    /// This many passes that another steward serves. `None` if it has none at all and, being
    /// of version 0.3, cannot be asked.
    LacksPasses(Option<usize>),
}

/// Asks every steward, this one included.
pub fn troubles(remote: &Remote, directory: &Directory) -> Result<BTreeMap<ServerId, Trouble>> {
    let stewards = &directory.network().stewards;
    let memories: BTreeMap<_, _> =
        remote.call_stewards(stewards, &AskMemory)?.into_iter().collect();
    let has_answered =
        |it: &&Contact| matches!(memories[&it.id], Ok(_) | Err(CallError::Unsupported));
    let (up, down): (Vec<&Contact>, Vec<_>) = stewards.iter().partition(has_answered);
    let up: Vec<_> = up.into_iter().copied().collect();
    let replies = remote.call_stewards(&up, &ComparePasses)?;
    let ledgers = remote.call_stewards(&up, &AskSlots { after: None, items_max: 0 })?;
    let is_suspended = |id: &ServerId| {
        ledgers.iter().any(|(of, page)| of == id && matches!(page, Ok(Some(it)) if it.is_suspended))
    };
    let lists = replies.iter().filter_map(|(_, reply)| reply.as_ref().ok()?.as_ref());
    let served: BTreeSet<_> = lists.flatten().filter(|(_, is_stopped)| !is_stopped).collect();
    let has_keys = |id| directory.list_of(id).is_some_and(|list| !list.issuer().is_empty());
    let troubles = replies.iter().filter_map(|(id, reply)| {
        let trouble = match reply {
            _ if memories[id] == Ok(Memory::Blank) => Some(Trouble::Blank),
            _ if memories[id] == Ok(Memory::Saved) => Some(Trouble::CatchingUp),
            // It has yet to hear that we are a steward.
            Ok(None) | Err(CallError::Unsupported) if memories[id].is_ok() => {
                Some(Trouble::CatchingUp)
            }
            Ok(Some(passes)) => {
                let known: BTreeSet<_> = passes.iter().map(|(pass, _)| pass).collect();
                let lacking = served.iter().filter(|(pass, _)| !known.contains(pass)).count();
                let lacks = (lacking > 0).then_some(Trouble::LacksPasses(Some(lacking)));
                lacks.or(is_suspended(id).then_some(Trouble::Suspended))
            }
            Ok(None) | Err(CallError::Unsupported) => {
                (!served.is_empty() && !has_keys(id)).then_some(Trouble::LacksPasses(None))
            }
            Err(_) => Some(Trouble::Down),
        };
        Some((*id, trouble?))
    });
    let down = down.iter().map(|it| (it.id, Trouble::Down));
    Ok(troubles.chain(down).chain(own_trouble(remote, &up)?).collect())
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
                 majority of the stewards"
            ),
            Self::Suspended => format!(
                "Steward {id:?} has lost its record of this period's tokens, and signs none until it \
                 has copied the others' or the period ends. Check that the other stewards run"
            ),
            Self::LacksPasses(count) => format!(
                "Steward {id:?} lacks {}the reporters' passes. Send it another's `steward pass \
                 list`, for `steward pass accept --from FILE`",
                count.map(|count| format!("{count} of ")).unwrap_or_default()
            ),
        }
    }
}
