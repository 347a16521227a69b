//! Whether every steward runs and can serve every reporter. One that cannot marks their tokens.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use shelf_net::{identity::ServerId, roster::Directory, rpc::CallError};
use shelf_server::steward::ComparePasses;

use super::remote::Remote;

/// What is wrong with one steward.
#[derive(Clone, Copy)]
pub enum Trouble {
    Down,
    /// This many passes that another steward serves. `None` if it has none at all and, being
    /// of version 0.3, cannot be asked.
    LacksPasses(Option<usize>),
}

/// Asks every steward, this one included.
pub fn troubles(remote: &Remote, directory: &Directory) -> Result<BTreeMap<ServerId, Trouble>> {
    let replies = remote.call_stewards(&directory.network().stewards, &ComparePasses)?;
    let lists = replies.iter().filter_map(|(_, reply)| reply.as_ref().ok()?.as_ref());
    let served: BTreeSet<_> = lists.flatten().filter(|(_, is_stopped)| !is_stopped).collect();
    let has_keys = |id| directory.list_of(id).is_some_and(|list| !list.issuer().is_empty());
    let troubles = replies.iter().filter_map(|(id, reply)| {
        let trouble = match reply {
            Ok(Some(passes)) => {
                let known: BTreeSet<_> = passes.iter().map(|(pass, _)| pass).collect();
                let lacking = served.iter().filter(|(pass, _)| !known.contains(pass)).count();
                (lacking > 0).then_some(Trouble::LacksPasses(Some(lacking)))
            }
            Ok(None) | Err(CallError::Unsupported) => {
                (!served.is_empty() && !has_keys(id)).then_some(Trouble::LacksPasses(None))
            }
            Err(_) => Some(Trouble::Down),
        };
        Some((*id, trouble?))
    });
    Ok(troubles.collect())
}

impl Trouble {
    /// A sentence about the steward `id`, with what to do.
    pub fn explain(self, id: &ServerId) -> String {
        match self {
            Self::Down => format!(
                "Steward {id:?} does not answer. If it has moved or lost its key, see `steward \
                 change --help`"
            ),
            Self::LacksPasses(count) => format!(
                "Steward {id:?} lacks {}the reporters' passes. Send it another's `steward pass \
                 list`, for `steward pass accept --from FILE`",
                count.map(|count| format!("{count} of ")).unwrap_or_default()
            ),
        }
    }
}
