//! `network.toml`, which carries a network to clients and servers.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use data_encoding::{BASE64, HEXLOWER_PERMISSIVE};
use serde::{Deserialize, Serialize};
use shelf_format::pass::PassKey;

use super::{
    BadNetwork, Chain, Directory, Draft, DraftError, Member, Network, PassState, SignedList,
    legacy, list::List, network::CAPACITY_USUAL,
};
use crate::{
    identity::{Contact, Identity},
    wire,
};

pub(super) const FILE_VERSION: u32 = 2;
const LINE_CHARS: usize = 96;

/// A network with a snapshot of its lists, so that a newcomer has a roster from the start.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NetworkFile {
    pub network: Network,
    pub lists: Vec<SignedList>,
}

#[derive(Deserialize)]
struct Versioned {
    version: u32,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Text {
    version: u32,
    id: String,
    grace_seconds: u64,
    private: bool,
    usual_capacity_bytes: Option<u64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    amendments: Vec<String>,
    inherited: Option<String>,
    #[serde(default)]
    snapshot: Vec<String>,
    /// The founders.
    steward: Vec<StewardText>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct StewardText {
    id: String,
    address: SocketAddr,
}

impl NetworkFile {
    /// Reads either format version, and checks every signature.
    pub fn parse(text: &str) -> Result<Self, BadNetwork> {
        let syntax = |error: toml::de::Error| {
            let message: String = error.message().chars().take(120).flat_map(printable).collect();
            let before = error.span().and_then(|span| text.get(..span.start));
            let line = before.map(|it| format!("line {}: ", it.split('\n').count()));
            BadNetwork::Syntax(line.unwrap_or_default() + &message)
        };
        let Versioned { version } = toml::from_str(text).map_err(syntax)?;
        if !(1..=FILE_VERSION).contains(&version) {
            return Err(BadNetwork::Version(version));
        }
        let text: Text = toml::from_str(text).map_err(syntax)?;
        let id = HEXLOWER_PERMISSIVE.decode(text.id.trim().as_bytes()).ok();
        let stewards = text.steward.iter().map(|steward| {
            let id = steward.id.parse().map_err(|_| BadNetwork::Damaged("list of stewards"))?;
            Ok(Contact { id, address: steward.address })
        });
        let mut network = Network {
            id: id.and_then(|id| id.try_into().ok()).ok_or(BadNetwork::Damaged("network id"))?,
            stewards: stewards.collect::<Result<_, _>>()?,
            grace: Duration::from_secs(text.grace_seconds),
            private: text.private,
            usual_capacity: text.usual_capacity_bytes.unwrap_or(CAPACITY_USUAL),
            chain: Chain::default(),
        };
        network.check()?;
        for amendment in &text.amendments {
            let amendment = unwrap(amendment, wire::decode);
            network.amend(amendment.ok_or(BadNetwork::Damaged("chain of stewards"))?)?;
        }
        if let Some(list) = &text.inherited {
            let list = unwrap(list, wire::decode).filter(List::is_sound);
            let list = list.ok_or(BadNetwork::Damaged("roster snapshot"))?;
            network.chain.inherited = Some(Arc::new(list));
        }
        let lists = text.snapshot.iter().map(|list| {
            let list = unwrap(list, if version == 1 { legacy::decode } else { wire::decode })?;
            list.check(&network).is_ok().then_some(list)
        });
        let lists = lists.collect::<Option<_>>().ok_or(BadNetwork::Damaged("roster snapshot"))?;
        Ok(Self { network, lists })
    }

    /// The file, in the newest format version.
    pub fn to_toml(&self) -> String {
        let Network { id, stewards, grace, private, usual_capacity, chain } = &self.network;
        let steward = |steward: &Contact| StewardText {
            id: steward.id.to_string(),
            address: steward.address,
        };
        let text = Text {
            version: FILE_VERSION,
            id: HEXLOWER_PERMISSIVE.encode(id),
            grace_seconds: grace.as_secs(),
            private: *private,
            usual_capacity_bytes: Some(*usual_capacity),
            amendments: chain.amendments.iter().map(wrap).collect(),
            inherited: chain.inherited.as_ref().map(wrap),
            snapshot: self.lists.iter().map(wrap).collect(),
            steward: self.network.founders().iter().map(steward).collect(),
        };
        let body = toml::to_string(&text).expect("strings and small numbers always encode");
        let mut head = String::from("# A Lanternshelf network. ");
        head += "Public, but take it only from a source you trust.\n";
        if !chain.amendments.is_empty() {
            head += "# Each [[steward]] is a founder. After the amendments, the stewards are:\n";
            head.extend(stewards.iter().map(|steward| format!("#   {steward}\n")));
        }
        head + &body
    }

    /// Adds what a node has `saved` to the file that it was given.
    ///
    /// The node keeps every change of stewards that it has seen, whatever the given file says.
    pub fn merged_with(mut self, saved: Self) -> Self {
        if saved.network.id != self.network.id {
            return self;
        }
        let is_level = self.network.amendments() == saved.network.amendments();
        if !self.network.extends(&saved.network) {
            (self.network.stewards, self.network.chain) =
                (saved.network.stewards, saved.network.chain);
        } else if is_level && saved.network.chain.inherited.is_some() {
            self.network.chain.inherited = saved.network.chain.inherited;
        }
        Directory::new(self.network, saved.lists.into_iter().chain(self.lists)).to_file()
    }

    /// The file without the unsigned roster that stands in for a new steward's list. It then has
    /// the network's lasting fingerprint.
    pub fn signed_only(mut self) -> Self {
        self.network.chain.inherited = None;
        self
    }

    /// A directory that starts from this file.
    pub fn directory(&self) -> Directory {
        Directory::new(self.network.clone(), self.lists.clone())
    }
}

fn wrap(value: &impl Serialize) -> String {
    wire::encode(value).chunks(LINE_CHARS / 4 * 3).map(|line| BASE64.encode(line) + "\n").collect()
}

fn unwrap<T>(text: &str, decode: fn(&[u8]) -> Result<T, wire::Malformed>) -> Option<T> {
    let text: String = text.split_whitespace().collect();
    decode(&BASE64.decode(text.as_bytes()).ok()?).ok()
}

fn printable(c: char) -> Option<char> {
    (c == ' ' || c.is_ascii_graphic()).then_some(c)
}

/// Founds a network whose stewards' keys are all at hand. `now` is the time since 1970.
pub fn found<'a>(
    network: Network,
    stewards: impl IntoIterator<Item = &'a Identity>,
    members: &[Member],
    pass: PassKey,
    now: Duration,
) -> Result<NetworkFile, DraftError> {
    let mut draft = Draft::first(now);
    draft.switch_over()?;
    found_from(draft, network, stewards, members, pass)
}

/// As [`found`], with lists that begin as `draft`.
pub fn found_from<'a>(
    mut draft: Draft,
    network: Network,
    stewards: impl IntoIterator<Item = &'a Identity>,
    members: &[Member],
    pass: PassKey,
) -> Result<NetworkFile, DraftError> {
    members.iter().try_for_each(|member| draft.admit(*member))?;
    draft.set_pass(pass, PassState::Current)?;
    let lists = stewards.into_iter().map(|steward| draft.clone().sign(&network, steward));
    Ok(NetworkFile { lists: lists.collect::<Result<_, _>>()?, network })
}
