//! The notice, which leads from an address to a feed's newest page and carries its newest titles.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shelf_crypto::{Gcm, ONLY_NONCE};
use zeroize::Zeroizing;

use super::{
    Address, Entry, FeedId, FeedSecret, NAME_BYTES_MAX, Page, Pointer, VERSION, address::half,
    decode, encode, encode_as, lineage::Lineage, page::is_sound, v1,
};
use crate::{
    hashing::Label,
    layout::OpenError,
    signing::{PublicKey, Signature},
};

/// The longest encoded notice. One with a single headline takes about 650 bytes.
pub const NOTICE_BYTES_MAX: usize = 3936;

pub(super) const POINTER_BYTES_MAX: usize = 3424 - TAG_BYTES;
const TAG_BYTES: usize = 16;
const SHARE_BYTES: usize = 320;
/// Room for the longest name and title, or for about six usual titles.
const HEADLINE_BYTES_MAX: usize = 1408;
/// Headlines are padded to a multiple of this, to blur a title's length.
const HEADLINE_STEP_BYTES: usize = 32;
/// A notice repeats the titles of this many seconds before its release time.
const HEADLINE_SECONDS: u64 = 12 * 3600;
const NOTICE_LABEL: &str = "lanternshelf 1 feed notice";
const PROPOSAL_LABEL: &str = "lanternshelf 4 feed proposal";

/// A feed's signature on a request to the servers that order its posts.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    key: PublicKey,
    signature: Signature,
}

/// One state of a feed. Anyone can check its signature, and only the address decrypts it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    pub key: PublicKey,
    /// Above that of every notice that its poster had read, and at least its release time.
    pub round: u64,
    /// When servers may show it, in seconds since 1970.
    pub edition: u64,
    /// Set if the feed is closed: the number of the last entry that its owner stands by.
    pub closed: Option<u64>,
    pub(super) salt: [u8; 16],
    /// The [`Pointer`].
    pub(super) sealed: Bytes,
    pub(super) form: Form,
    pub(super) signature: Signature,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Form {
    First { draw: [u8; 8] },
    Second { lineage: Lineage, headlines: Bytes },
}

/// As much of an open notice as checks and decrypts its headlines.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Brief {
    key: PublicKey,
    pub edition: u64,
    body: [u8; 16],
    headlines: Bytes,
    signature: Signature,
}

/// The last entries of a notice's page, each with only its first key.
#[derive(Serialize, Deserialize)]
pub struct Headlines {
    /// The feed's name. Any text at all.
    pub name: String,
    /// The number of the first of `entries`.
    pub first: u64,
    pub entries: Vec<Entry>,
    /// They lack no key, and the page adds only entries with lower numbers.
    pub is_whole: bool,
    /// How many entries the page has before these, and their [trace]. It is stored after the rest,
    /// where version 0.6 has padding.
    #[serde(skip)]
    before: Option<(u8, [u8; 4])>,
}

impl FeedSecret {
    /// Signs the statement of a proposal.
    pub fn author(&self, statement: &[u8]) -> Author {
        Author { key: self.key.public(), signature: self.key.sign(PROPOSAL_LABEL, statement) }
    }

    /// Signs the state that follows `parents`. `pointer` must lead to all that theirs do, and `page`
    /// is its newest.
    pub fn notice(
        &self,
        parents: &[Notice],
        release_time: u64,
        pointer: &Pointer,
        page: Option<&Page>,
    ) -> Notice {
        let round =
            parents.iter().map(|it| it.round.saturating_add(1)).fold(release_time, u64::max);
        let (text, lineage) = (encode(&pointer.fitted()), Lineage::after(parents));
        let form = |headlines| Form::Second { lineage: lineage.clone(), headlines };
        let bare = self.sealed(round, release_time, None, [0; 16], &text, form(Bytes::new()));
        // Their length takes another byte.
        let room = NOTICE_BYTES_MAX.saturating_sub(bare.encoded_bytes() + 1 + TAG_BYTES);
        let room = room.min(HEADLINE_BYTES_MAX);
        let titles = page.and_then(|it| Headlines::text(it, pointer, release_time, room));
        let salt = self.salt(&(round, &*text, titles.as_deref()));
        let bare = self.sealed(round, release_time, None, salt, &text, form(Bytes::new()));
        let headlines = titles.map(|it| seal(&self.address(), &bare.body(), &it));
        self.signed(Notice { form: form(headlines.unwrap_or_default()), ..bare })
    }

    /// Signs a closing after entry `number`. Any machine makes one content of one `pointer`.
    pub fn closing(&self, release_time: u64, number: u64, pointer: &Pointer) -> Notice {
        let text = encode(&pointer.fitted());
        let notice = self.sealed(0, release_time, None, self.salt(&&*text), &text, Form::closing());
        self.closing_like(release_time, number, &notice)
    }

    /// Makes `closing` one that seats refuse if the feed has a post that is not among `seen`.
    pub fn only_after(&self, seen: &[Notice], closing: Notice) -> Notice {
        let form = Form::Second { lineage: Lineage::only_after(seen), headlines: Bytes::new() };
        self.signed(Notice { form, ..closing })
    }

    /// Signs a closing with the very content of `other`.
    pub fn closing_like(&self, release_time: u64, number: u64, other: &Notice) -> Notice {
        let (closed, form) = (Some(number), Form::closing());
        self.signed(Notice { round: 0, edition: release_time, closed, form, ..other.clone() })
    }

    /// Two texts never share a salt, and so never a cipher key.
    pub(super) fn salt(&self, texts: &impl Serialize) -> [u8; 16] {
        half(Label::NoticeSalt, &encode(&(self.key.expose_seed(), texts)))
    }

    /// A notice that is not signed yet.
    pub(super) fn sealed(
        &self,
        round: u64,
        release_time: u64,
        closed: Option<u64>,
        salt: [u8; 16],
        pointer: &[u8],
        form: Form,
    ) -> Notice {
        let (sealed, signature) = (seal(&self.address(), &salt, pointer), Signature([[0; 32]; 2]));
        Notice {
            key: self.key.public(),
            round,
            edition: release_time,
            closed,
            salt,
            sealed,
            form,
            signature,
        }
    }

    pub(super) fn signed(&self, notice: Notice) -> Notice {
        Notice { signature: self.key.sign(NOTICE_LABEL, &notice.statement()), ..notice }
    }
}

impl Author {
    /// The feed that it is for.
    pub fn feed(&self) -> FeedId {
        FeedId::of(&self.key)
    }

    /// Whether the feed's owner signed `statement`.
    pub fn signed(&self, statement: &[u8]) -> bool {
        self.key.signed(PROPOSAL_LABEL, statement, &self.signature)
    }
}

impl Brief {
    /// The feed that it is for.
    pub fn feed(&self) -> FeedId {
        FeedId::of(&self.key)
    }

    /// That of its notice.
    pub fn state_hash(&self) -> [u8; 32] {
        Label::Notice.hash(&[&self.statement()])
    }

    /// Its headlines, if the owner of `address` signed them.
    pub fn open(&self, address: &Address) -> Option<Headlines> {
        let is_signed = || self.key.signed(NOTICE_LABEL, &self.statement(), &self.signature);
        (self.feed() == address.id() && is_signed()).then(|| self.decrypt(address))?
    }

    fn decrypt(&self, address: &Address) -> Option<Headlines> {
        let text = unseal(address, &self.body, &self.headlines)?;
        let (mut found, rest): (Headlines, _) =
            postcard::take_from_bytes(text.strip_prefix(&[VERSION])?).ok()?;
        found.before = postcard::from_bytes(rest).unwrap_or_default();
        found.entries.iter_mut().for_each(|it| it.date(self.edition));
        (found.name.len() <= NAME_BYTES_MAX && is_sound(found.first, &found.entries))
            .then_some(found)
    }

    fn statement(&self) -> Zeroizing<Vec<u8>> {
        encode(&(self.key, self.edition, None::<u64>, self.body, &self.headlines))
    }
}

impl Form {
    fn closing() -> Self {
        Self::Second { lineage: Lineage::default(), headlines: Bytes::new() }
    }
}

impl Notice {
    /// The feed that it is for.
    pub fn feed(&self) -> FeedId {
        FeedId::of(&self.key)
    }

    /// Whether the feed's owner made it, and it is no longer than a notice may be.
    pub fn is_signed(&self) -> bool {
        /// Its key, numbers, signature and longest lineage.
        const FIXED_BYTES: usize = 360;
        let bytes_max = self.sealed.len() + HEADLINE_BYTES_MAX + TAG_BYTES + FIXED_BYTES;
        self.sealed.len() <= POINTER_BYTES_MAX + TAG_BYTES
            && self.encoded_bytes() <= bytes_max.min(NOTICE_BYTES_MAX)
            && self.key.signed(NOTICE_LABEL, &self.statement(), &self.signature)
    }

    /// How many tokens pay for the room that its pointer takes. One covers a page with two copies.
    pub fn shares(&self) -> u8 {
        self.sealed.len().min(NOTICE_BYTES_MAX).div_ceil(SHARE_BYTES).max(1) as u8
    }

    /// Names the notice. It covers everything but the signature.
    pub fn digest(&self) -> [u8; 32] {
        match &self.form {
            Form::First { .. } => Label::Notice.hash(&[&self.statement()]),
            // The statement's hash of the rest is too short to bind the secret's holder.
            Form::Second { .. } => Label::Notice.hash(&[&self.statement(), &self.rest()]),
        }
    }

    /// Checks the notice against `address`, and decrypts its pointer.
    pub fn open(&self, address: &Address) -> Result<Pointer, OpenError> {
        if self.feed() != address.id() || !self.is_signed() {
            return Err(OpenError::Wrong);
        }
        let text = unseal(address, &self.salt, &self.sealed).ok_or(OpenError::Malformed);
        match text.and_then(|text| decode::<v1::Pointer, _>(&text)) {
            _ if self.closed == Some(0) => Ok(Pointer::default()),
            // Nothing can replace a closing, so one with a thief's noise in it must still close.
            Err(_) if self.closed.is_some() => Ok(Pointer::default()),
            opened => opened,
        }
    }

    /// The headlines of a notice that has been [opened](Self::open), if it has any.
    pub fn headlines(&self, address: &Address) -> Option<Headlines> {
        self.brief()?.decrypt(address)
    }

    /// Its short form, if it is open and has headlines.
    pub fn brief(&self) -> Option<Brief> {
        let Self { key, edition, signature, .. } = *self;
        let Form::Second { headlines, .. } = &self.form else { return None };
        let brief =
            || Brief { key, edition, body: self.body(), headlines: headlines.clone(), signature };
        (self.closed.is_none() && !headlines.is_empty()).then(brief)
    }

    /// Names the notice to those who may have only its [`Brief`].
    pub fn state_hash(&self) -> [u8; 32] {
        Label::Notice.hash(&[&self.statement()])
    }

    /// In version 2, headlines can be checked and decrypted with only the [`Self::body`] of the rest.
    fn statement(&self) -> Zeroizing<Vec<u8>> {
        let Self { key, round, edition, closed, salt, sealed, .. } = self;
        match &self.form {
            Form::First { draw } => {
                encode_as(1, &(key, round, draw, edition, closed, salt, sealed))
            }
            Form::Second { headlines, .. } => {
                encode(&(key, edition, closed, self.body(), headlines))
            }
        }
    }

    fn body(&self) -> [u8; 16] {
        half(Label::NoticeBody, &self.rest())
    }

    fn rest(&self) -> Zeroizing<Vec<u8>> {
        encode(&(self.round, self.lineage(), self.salt, &self.sealed))
    }

    fn encoded_bytes(&self) -> usize {
        encode(self).len() - 1
    }
}

impl Headlines {
    /// The number of the last entry.
    pub fn last(&self) -> u64 {
        self.first + self.entries.len() as u64 - 1
    }

    /// Whether they go on from the entries that `known` gives by number, and not from another branch's.
    pub fn follow<'a>(&self, known: impl Fn(u64) -> Option<&'a Entry>) -> bool {
        let Some((count, expected)) = self.before else {
            return self.first == 1
                || known(self.first).is_some_and(|it| it.is_like(&self.entries[0]));
        };
        let before = (self.first.saturating_sub(count.into())..self.first).map(known);
        before.collect::<Option<Vec<_>>>().is_some_and(|it| trace(it) == expected)
    }

    /// The padded text of as many of the page's last entries as are recent and fit in `room`.
    fn text(
        page: &Page,
        pointer: &Pointer,
        release_time: u64,
        room: usize,
    ) -> Option<Zeroizing<Vec<u8>>> {
        let is_old =
            |it: &Entry| (1..release_time.saturating_sub(HEADLINE_SECONDS)).contains(&it.edition);
        let old = page.entries.iter().rposition(is_old).map_or(0, |at| at + 1);
        let short = |it: &Entry| Entry { keys: it.keys[0].clone().into(), ..it.clone() };
        (old.min(page.entries.len() - 1)..page.entries.len()).find_map(|from| {
            let entries = page.entries[from..].iter().map(short).collect();
            let first = page.first + from as u64;
            let is_whole = page.entries[from..].iter().all(|it| it.keys.len() == 1)
                && page.merged.is_empty()
                && pointer.merged.is_empty()
                // The page that merged a branch is the next one's earlier page.
                && page.earlier.as_ref().is_none_or(|it| it.number < first);
            let before = (is_whole && from > 0).then(|| (from as u8, trace(&page.entries[..from])));
            let this = Self { name: page.name.clone(), first, entries, is_whole, before };
            let mut text = if before.is_some() { encode(&(this, before)) } else { encode(&this) };
            let padded = text.len().next_multiple_of(HEADLINE_STEP_BYTES);
            text.resize(padded, 0);
            (padded <= room).then_some(text)
        })
    }
}

impl fmt::Debug for Author {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Author")
    }
}

impl fmt::Debug for Notice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Notice")
    }
}

/// Tells one run of entries from another.
fn trace<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> [u8; 4] {
    let short_hashes = Vec::from_iter(entries.into_iter().map(Entry::short_hash));
    *Label::EntryMark
        .hash(&[short_hashes.as_flattened()])
        .first_chunk()
        .expect("a hash has 32 bytes")
}

fn seal(address: &Address, salt: &[u8; 16], text: &[u8]) -> Bytes {
    let mut sealed = text.to_vec();
    cipher(address, salt).seal(ONLY_NONCE, &[], &mut sealed);
    sealed.into()
}

fn unseal(address: &Address, salt: &[u8; 16], sealed: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
    let mut text = Zeroizing::new(sealed.to_vec());
    let bytes = cipher(address, salt).open(ONLY_NONCE, &[], &mut text)?.len();
    text.truncate(bytes);
    Some(text)
}

fn cipher(address: &Address, salt: &[u8; 16]) -> Gcm {
    Gcm::new(&Zeroizing::new(Label::NoticeKey.hash(&[&address.to_bytes(), salt])))
}
