//! `network.toml`, which carries a network to clients and servers.

use std::{net::SocketAddr, time::Duration};

use data_encoding::{BASE64, HEXLOWER_PERMISSIVE};
use serde::{Deserialize, Serialize};
use shelf_format::pass::PassKey;

use super::{
    Amendment, BadNetwork, BadUpdate, CAPACITY_USUAL, Chain, Directory, FILE_VERSION, Fact, Known,
    Member, Network, legacy,
};
use crate::{
    identity::{Contact, Identity},
    wire,
};

/// A file with no site and no port is written in this format, which 0.6 and 0.7 read too.
const VERSION_OF_0_7: u32 = 3;
const LINE_CHARS: usize = 96;
const DAMAGED: BadNetwork = BadNetwork::Snapshot(BadUpdate::Damaged);

/// A network with its latest snapshot and lists, so that a newcomer has a roster from the start.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NetworkFile {
    pub network: Network,
    known: Known,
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
    site: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    amendments: Vec<String>,
    table: Option<String>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    lists: Vec<String>,
    /// Format version 2 could have an unsigned list here, which is passed over.
    #[serde(default, skip_serializing, rename = "inherited")]
    _inherited: Option<String>,
    /// The lists from before 0.6, until there is a table.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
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
    /// The file of a network that has decided nothing yet.
    pub fn bare(network: Network) -> Self {
        Self::of(&Known::new(network))
    }

    pub fn of(known: &Known) -> Self {
        Self { network: Network::clone(known.network()), known: known.lasting() }
    }

    /// Reads any format version, and checks every signature.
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
            Ok::<_, BadNetwork>(Contact { id, address: steward.address })
        });
        let mut network = Network {
            id: id.and_then(|id| id.try_into().ok()).ok_or(BadNetwork::Damaged("network id"))?,
            stewards: stewards.collect::<Result<_, _>>()?,
            grace: Duration::from_secs(text.grace_seconds),
            private: text.private,
            usual_capacity: text.usual_capacity_bytes.unwrap_or(CAPACITY_USUAL),
            site: text.site.map(|it| it.parse()).transpose().map_err(|_| BadNetwork::Site)?,
            chain: Chain::default(),
        };
        network.check()?;
        for amendment in &text.amendments {
            let amendment = unwrap(
                amendment,
                if version < 3 { Amendment::from_old_file } else { wire::decode },
            );
            network.amend(amendment.ok_or(BadNetwork::Damaged("chain of stewards"))?)?;
        }
        let table: Option<super::Delta> =
            text.table.map(|it| unwrap(&it, wire::decode).ok_or(DAMAGED)).transpose()?;
        let read_old = if version == 1 { legacy::SignedList::from_version_1 } else { wire::decode };
        let lists = text.lists.iter().map(|it| unwrap(it, wire::decode)).collect::<Option<_>>();
        let old = text.snapshot.iter().map(|it| unwrap(it, read_old)).collect::<Option<_>>();
        let (lists, old) = lists.zip(old).ok_or(DAMAGED)?;
        Ok(Self::of(
            &Known::from_parts(network, table.as_ref(), lists, old)
                .map_err(BadNetwork::Snapshot)?,
        ))
    }

    /// The file's text.
    pub fn to_toml(&self) -> String {
        let Network { id, stewards, grace, private, usual_capacity, site, chain: _ } =
            &self.network;
        let steward = |steward: &Contact| StewardText {
            id: steward.id.to_string(),
            address: steward.address,
        };
        let has_ports = self.known.table().listings().any(|it| it.member.port.is_some());
        let text = Text {
            version: if has_ports || site.is_some() { FILE_VERSION } else { VERSION_OF_0_7 },
            id: HEXLOWER_PERMISSIVE.encode(id),
            grace_seconds: grace.as_secs(),
            private: *private,
            usual_capacity_bytes: Some(*usual_capacity),
            site: site.as_ref().map(|it| it.page()),
            amendments: self.network.amendments_since(0).map(|it| wrap(it.1)).collect(),
            table: self.known.snapshot().map(|it| wrap(&it.since(0))),
            lists: self.known.lists().map(wrap).collect(),
            _inherited: None,
            snapshot: self.known.old_lists().map(wrap).collect(),
            steward: self.network.founders().iter().map(steward).collect(),
        };
        let body = toml::to_string(&text).expect("strings and small numbers always encode");
        let mut head = String::from("# A Lanternshelf network. ");
        head += "Public, but take it only from a source you trust.\n";
        if self.network.amendments() > 0 {
            head += "# Each [[steward]] is a founder. After the amendments, the stewards are:\n";
            head.extend(stewards.iter().map(|steward| format!("#   {steward}\n")));
        }
        head + &body
    }

    /// Adds what a node has `saved` to the file that it was given.
    ///
    /// The node keeps every change of stewards that it has seen, whatever the given file says.
    pub fn merged_with(self, saved: Self) -> Self {
        if saved.network.id != self.network.id {
            return self;
        }
        Self::of(&saved.known.merged_with(self.known.under(self.network)))
    }

    /// A directory that starts from this file.
    pub fn directory(&self) -> Directory {
        Directory::new(self.known.clone().under(self.network.clone()))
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
) -> Result<NetworkFile, BadUpdate> {
    let (directory, stewards) = (NetworkFile::bare(network).directory(), Vec::from_iter(stewards));
    let facts = members.iter().map(|it| Fact::server(*it)).chain([Fact::Pass(pass)]);
    directory.decide(stewards.iter().copied(), facts)?;
    for steward in stewards {
        directory.set_silent(steward, [], now)?;
    }
    Ok(directory.to_file())
}
