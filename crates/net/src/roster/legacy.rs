//! Lists of format version 1, which had no bandwidths, alternate addresses or notes but passes.
//!
//! A signature covers a list's version 1 form, followed by the rest if there is any. So an old
//! list is a new one that says nothing new, and its signature still holds.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use shelf_format::{pass::PassKey, signing::Signature};

use super::{
    BANDWIDTH_USUAL, House, Member, Operator, PassState, SignedList, Standing,
    list::{Entry, List, Notes},
};
use crate::{identity::Contact, wire};

#[derive(Serialize, Deserialize)]
struct ListV1 {
    version: u64,
    signed_at: u64,
    entries: Vec<EntryV1>,
    passes: Vec<(PassKey, PassState)>,
    notes_changed: u64,
}

#[derive(Serialize, Deserialize)]
struct EntryV1 {
    contact: Contact,
    house: House,
    points: u16,
    operator: Operator,
    salt: [u8; 8],
    described: u64,
    standing: Standing,
    changed: u64,
}

/// Reads a list from a version 1 file. Its signature is not yet checked.
pub(super) fn decode(bytes: &[u8]) -> Result<SignedList, wire::Malformed> {
    let (steward, old, signature): (u8, ListV1, Signature) = wire::decode(bytes)?;
    let ListV1 { version, signed_at, entries, passes, notes_changed } = old;
    let entries = entries.into_iter().map(|old| {
        let EntryV1 { contact, house, points, operator, salt, described, standing, changed } = old;
        let member = Member { contact, house, points, operator, salt, bandwidth: BANDWIDTH_USUAL };
        Entry { member, alternate: None, described, standing, changed }
    });
    let notes = Notes { passes, ..Notes::default() };
    let list = List { version, signed_at, entries: entries.collect(), notes, notes_changed };
    Ok(SignedList { steward, list: Arc::new(list), signature })
}

/// The bytes that a steward signs.
pub(super) fn message(network_id: &[u8; 32], list: &List) -> Vec<u8> {
    let List { version, signed_at, notes_changed, ref entries, ref notes } = *list;
    let Notes { passes, front_page, issuer, vote } = notes;
    let (old, added): (Vec<_>, Vec<_>) = (entries.iter())
        .map(|&Entry { member, alternate, described, standing, changed }| {
            let Member { contact, house, points, operator, salt, bandwidth } = member;
            let old =
                EntryV1 { contact, house, points, operator, salt, described, standing, changed };
            (old, (bandwidth, alternate))
        })
        .unzip();
    let old = ListV1 { version, signed_at, entries: old, passes: passes.clone(), notes_changed };
    let mut message = wire::encode(&(network_id, old));
    if added.iter().any(|added| *added != (BANDWIDTH_USUAL, None))
        || *notes != (Notes { passes: passes.clone(), ..Notes::default() })
    {
        message.extend(wire::encode(&(added, front_page, issuer, vote)));
    }
    message
}
