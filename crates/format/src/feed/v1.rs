//! The layouts that versions 0.3 to 0.5 stored.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{FeedSecret, Keys, Link, encode_as, notice::Form};
use crate::signing::{PublicKey, Signature};

/// Its signature and its digest stay as they were.
#[derive(Clone, Serialize, Deserialize)]
pub struct Notice {
    key: PublicKey,
    round: u64,
    draw: [u8; 8],
    edition: u64,
    closed: Option<u64>,
    salt: [u8; 16],
    sealed: Bytes,
    signature: Signature,
}

#[derive(Deserialize)]
pub struct Entry {
    _id: [u8; 16],
    title: String,
    keys: Keys,
    size: u64,
    replaces: Option<u64>,
    edition: u64,
}

#[derive(Deserialize)]
pub(super) struct Page {
    name: String,
    first: u64,
    entries: Vec<Entry>,
    earlier: Option<Link>,
    mirrored: Option<Link>,
}

#[derive(Deserialize)]
pub(super) struct Pointer {
    newest: Option<Link>,
    mirrored: Option<Link>,
}

impl Notice {
    /// What those versions would have signed, to set up their disks in tests.
    pub fn new(
        secret: &FeedSecret,
        (round, edition): (u64, u64),
        closed: Option<u64>,
        pointer: &super::Pointer,
    ) -> Self {
        let (text, draw) = (encode_as(1, &(&pointer.newest, &pointer.mirrored)), [0; 8]);
        let salt = secret.salt(&(round, &*text));
        let notice = secret.sealed(round, edition, closed, salt, &text, Form::First { draw });
        let super::Notice { key, sealed, signature, .. } = secret.signed(notice);
        Self { key, round, draw, edition, closed, salt, sealed, signature }
    }
}

impl From<Notice> for super::Notice {
    fn from(old: Notice) -> Self {
        let Notice { key, round, draw, edition, closed, salt, sealed, signature } = old;
        Self { key, round, edition, closed, salt, sealed, form: Form::First { draw }, signature }
    }
}

impl From<Entry> for super::Entry {
    fn from(Entry { title, keys, size, replaces, edition, .. }: Entry) -> Self {
        Self { replaces, edition, ..Self::new(title, keys, size) }
    }
}

impl From<Page> for super::Page {
    fn from(Page { name, first, entries, earlier, mirrored }: Page) -> Self {
        let entries = entries.into_iter().map(Into::into).collect();
        Self { name, first, entries, earlier, mirrored, merged: Vec::new() }
    }
}

impl From<Pointer> for super::Pointer {
    fn from(Pointer { newest, mirrored }: Pointer) -> Self {
        Self { newest, mirrored, merged: Vec::new() }
    }
}
