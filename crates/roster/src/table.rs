//! What the stewards decide: one row for each subject, which only a higher row replaces.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shelf_format::PassKey;

use crate::{House, Member, POINTS_MAX, are_rates_sound, identity::ServerId, wire};

/// The most servers that are admitted at one time.
pub const SERVERS_MAX: usize = 8192;
/// The most reporters' passes, stopped ones included. Their table fits one call.
pub const PASSES_MAX: usize = 100_000;
/// The longest front page address, web address or token key.
const FIELD_BYTES_MAX: usize = 256;
/// A revocation sets these bits of its version, and so outranks any change made at the same time.
const ENDED: u32 = 1023;

pub type Hash = [u8; 32];

/// Which of the two tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Shelf {
    /// The one that every node holds.
    Roster,
    /// Reporters' allowances, which stay with the stewards.
    Grants,
}

/// What a row is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    Server(ServerId),
    Pass(PassKey),
    FrontPage,
    /// A steward, and a period.
    Keys(ServerId, u32),
    Grant(PassKey),
}

/// What a row says. Of two with one version, the later in this order wins.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fact {
    Server(Arc<Listing>),
    Revoked(ServerId),
    /// A pass with no limit.
    Pass(PassKey),
    Retired(PassKey),
    /// The address of the feed that clients follow unless told not to.
    FrontPage(Option<Bytes>),
    Keys(Arc<TokenKeys>),
    Grant(PassKey, Grant),
}

/// All that is recorded about an admitted server.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Listing {
    pub member: Member,
    /// An approved address, which becomes the server's own once it answers there.
    pub moving_to: Option<SocketAddr>,
    /// Where browsers reach a guard.
    pub web_address: Option<String>,
}

/// One steward's public keys for the tokens of one period.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokenKeys {
    pub steward: ServerId,
    pub period: u32,
    pub draw_key: [u8; 32],
    pub tokens: Bytes,
    pub permits: PassKey,
}

/// What a reporter's pass is granted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Grant {
    /// This many tokens in each period.
    Tokens(u32),
    /// No more tokens, for good.
    Stopped,
}

/// One decision. Of two about one subject, the greater stands.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Row {
    pub version: u32,
    pub fact: Fact,
}

/// The highest row about each subject. Tables merge in any order to the same result.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Table(pub(crate) BTreeMap<Subject, Row>);

impl Shelf {
    pub const ALL: [Self; 2] = [Self::Roster, Self::Grants];
}

impl Subject {
    pub fn shelf(&self) -> Shelf {
        if matches!(self, Self::Grant(_)) { Shelf::Grants } else { Shelf::Roster }
    }
}

impl From<Member> for Listing {
    fn from(member: Member) -> Self {
        Self { member, moving_to: None, web_address: None }
    }
}

impl Listing {
    /// The server as it will be after its move.
    pub fn after_move(&self) -> Member {
        let mut member = self.member;
        member.contact.address = self.moving_to.unwrap_or(member.contact.address);
        member
    }

    /// All of it, as it will be after the move.
    pub fn moved(&self) -> Self {
        Self { member: self.after_move(), moving_to: None, ..self.clone() }
    }
}

impl Fact {
    pub fn server(listing: impl Into<Listing>) -> Self {
        Self::Server(Arc::new(listing.into()))
    }

    pub fn subject(&self) -> Subject {
        match self {
            Self::Server(listing) => Subject::Server(listing.member.id()),
            Self::Revoked(id) => Subject::Server(*id),
            Self::Pass(key) | Self::Retired(key) => Subject::Pass(*key),
            Self::FrontPage(_) => Subject::FrontPage,
            Self::Keys(keys) => Subject::Keys(keys.steward, keys.period),
            Self::Grant(key, _) => Subject::Grant(*key),
        }
    }

    pub fn listing(&self) -> Option<&Listing> {
        if let Self::Server(listing) = self { Some(listing) } else { None }
    }

    /// Whether every field is in its range.
    pub fn is_sound(&self) -> bool {
        match self {
            Self::Server(listing) => {
                let Listing { member, web_address, .. } = &**listing;
                let is_short = |it: &String| it.len() <= FIELD_BYTES_MAX;
                (1..=POINTS_MAX).contains(&member.points)
                    && are_rates_sound(member.bandwidth, member.port)
                    && web_address
                        .as_ref()
                        .is_none_or(|it| member.house == House::Guard && is_short(it))
                    && member
                        .other_address
                        .is_none_or(|it| it.is_ipv4() != member.contact.address.is_ipv4())
            }
            Self::FrontPage(Some(address)) => (1..=FIELD_BYTES_MAX).contains(&address.len()),
            Self::Keys(keys) => keys.tokens.len() <= FIELD_BYTES_MAX,
            _ => true,
        }
    }
}

impl Row {
    /// The version that nothing follows.
    pub const FINAL: u32 = u32::MAX;

    /// The row that puts `fact` in place of `old`.
    pub fn after(old: Option<&Self>, fact: Fact) -> Self {
        let next = old.map_or(1, |old| old.version.saturating_add(1));
        let version = match fact {
            Fact::Revoked(_) => next | ENDED,
            Fact::Retired(_) | Fact::Keys(_) | Fact::Grant(_, Grant::Stopped) => Self::FINAL,
            _ => next,
        };
        Self { version, fact }
    }
}

impl Table {
    pub fn get(&self, subject: &Subject) -> Option<&Row> {
        self.0.get(subject)
    }

    /// In the order of their subjects.
    pub fn rows(&self) -> impl ExactSizeIterator<Item = &Row> {
        self.0.values()
    }

    /// The admitted servers, sorted by id.
    pub fn listings(&self) -> impl Iterator<Item = &Listing> {
        self.rows().filter_map(|row| row.fact.listing())
    }

    pub fn listing(&self, id: &ServerId) -> Option<&Listing> {
        self.get(&Subject::Server(*id))?.fact.listing()
    }

    /// The row that would put `fact` in this table.
    pub fn next(&self, fact: Fact) -> Row {
        Row::after(self.get(&fact.subject()), fact)
    }

    /// Whether it has this row, or a higher one about its subject.
    pub fn has(&self, row: &Row) -> bool {
        self.get(&row.fact.subject()).is_some_and(|own| own >= row)
    }

    /// Whether no row would go back if this took the place of `other`.
    pub fn includes(&self, other: &Self) -> bool {
        other.rows().all(|row| self.has(row))
    }

    /// The sum of the versions, which grows with each decision.
    pub fn height(&self) -> u64 {
        self.rows().map(|row| u64::from(row.version)).sum()
    }

    pub fn hash(&self) -> Hash {
        blake3::derive_key("lanternshelf 6 table", &wire::encode(&Vec::from_iter(self.rows())))
    }
}

impl Extend<Row> for Table {
    fn extend<I: IntoIterator<Item = Row>>(&mut self, rows: I) {
        for row in rows {
            if !self.has(&row) {
                self.0.insert(row.fact.subject(), row);
            }
        }
    }
}

impl FromIterator<Row> for Table {
    fn from_iter<I: IntoIterator<Item = Row>>(rows: I) -> Self {
        let mut table = Self::default();
        table.extend(rows);
        table
    }
}
