//! The commands with which a steward votes on servers and the front page.

use anyhow::{Result, bail, ensure};
use bytesize::ByteSize;
use clap::Args;
use shelf_format::{feed::Address, pass::PassKey};
use shelf_net::{
    identity::{Contact, ServerId},
    placement::HOLDER_HOUSES,
    roster::{Fact, House, Listing, Member, Operator, Reason, Subject, Table, Zone},
};
use shelf_server::steward::{Agenda, Order, Orders};

use super::remote::Remote;
use crate::volunteer::{exact_rate, parse_rate};

/// With fewer ring points, a share is often off by a fifth or more.
const POINTS_FEW: u16 = 25;

#[derive(Args)]
pub struct Admit {
    /// The server's card, ID@ADDRESS:PORT, as `server init` printed it
    card: Contact,
    /// guard, middle or courier. All of an operator's servers go in one house
    #[arg(long)]
    house: House,
    /// A label for whoever runs it. Its hash is public, so do not use a real name
    #[arg(long)]
    operator: String,
    /// The server's disk allowance, such as 250GiB, which sets its share of the blocks. A guard needs none
    #[arg(long)]
    capacity: Option<ByteSize>,
    /// What the server can send, which sets its share of the clients and circuits
    #[arg(long, value_name = "RATE", value_parser = parse_rate, default_value = "1Gbit/s")]
    bandwidth: u64,
    /// How fast its line is [default: its bandwidth]
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    port_speed: Option<u64>,
    /// The company that hosts it [default: as listed, or a zone of its own]
    #[arg(long, value_name = "NAME")]
    zone: Option<Zone>,
}

pub fn admit(remote: &Remote, admit: &Admit) -> Result<()> {
    let Admit { card, house, operator, capacity, bandwidth, port_speed, zone } = admit;
    ensure!(!operator.trim().is_empty(), "--operator needs a label");
    ensure!(
        !card.address.ip().is_unspecified() && card.address.port() != 0,
        "nobody can dial {}. Put the server's own address after the @",
        card.address
    );
    let holds_blocks = HOLDER_HOUSES.contains(house);
    ensure!(capacity.is_some() || !holds_blocks, "a {house} holds blocks, so it needs --capacity");
    let capacity = capacity.unwrap_or(ByteSize::mib(1));
    ensure!(capacity >= ByteSize::mib(1), "--capacity needs a unit, as in 250GiB");
    let directory = remote.directory()?;
    let usual = ByteSize(directory.network().usual_capacity);
    let points = Member::points_for(capacity.as_u64(), usual.as_u64());
    if holds_blocks && points < POINTS_FEW {
        eprintln!(
            "note: {capacity} is far under this network's usual {usual}, so its share of the blocks is \
             rough. If most servers are this small, found the network with --usual-capacity."
        );
    }
    let base = base(&directory.table(), *card, *house).member;
    let member = Member {
        points,
        operator: Operator::named(operator),
        bandwidth: *bandwidth,
        port: port_speed.filter(|it| it != bandwidth),
        zone: zone.or(base.zone),
        ..base
    };
    remote.order(Order::Admit(member))?;
    let (agenda, signer) = (remote.agenda()?, directory.network().steward(&remote.id()));
    let votes = Vec::from_iter(
        agenda.votes.iter().filter(|it| it.row.fact.subject() == Subject::Server(card.id)),
    );
    let own = votes
        .iter()
        .find(|it| Some(it.steward.into()) == signer && it.reason != Reason::Observed)
        .map(|it| &it.row);
    let Some(row) = own.or(agenda.table.get(&Subject::Server(card.id))) else {
        bail!(
            "it is decided, but too few stewards answer to put it in force. See `steward status`"
        );
    };
    if own.is_some() && votes.iter().any(|it| it.row != *row) {
        eprintln!("note: another steward lists this server with other details. Compare commands.");
    }
    show_votes(remote, &agenda, "Admitted", &row.fact)?;
    if row.fact.listing().is_some_and(|it| it.moving_to.is_some()) {
        eprintln!("The server keeps its old address until it answers at the new one.");
    }
    Ok(())
}

/// A server to fill in: as the table has it, or else with a new salt.
pub fn base(table: &Table, contact: Contact, house: House) -> Listing {
    let new = || Member::new(contact, house, shelf_runtime::random());
    let listing = table.listing(&contact.id).cloned().unwrap_or_else(|| new().into());
    Listing { member: Member { contact, house, ..listing.member }, ..listing }
}

pub fn revoke(remote: &Remote, ids: &[ServerId]) -> Result<()> {
    decide(remote, "Revoked", ids.iter().map(|id| (id.to_string(), Order::Revoke(*id))).collect())
}

/// Gives many orders at once, each with a name for messages, and says how many are in force.
pub fn decide(remote: &Remote, verb: &str, decisions: Vec<(String, Order)>) -> Result<()> {
    let orders = Orders(decisions.iter().map(|(_, order)| order.clone()).collect());
    let outcomes = remote.ask(&orders)?;
    let (table, network) = (remote.agenda()?.table, remote.network());
    let (mut done, mut waiting) = (0, 0);
    for ((name, order), outcome) in decisions.iter().zip(outcomes) {
        if let Err(error) = outcome {
            eprintln!("{name}: {error}");
            continue;
        }
        let is_listed =
            |new: &Listing| table.listing(&new.member.id()).is_some_and(|it| is_same(it, new));
        let is_in_force = match order {
            Order::Admit(member) => {
                table.listing(&member.id()).is_some_and(|it| it.after_move() == *member)
            }
            Order::Approve(listing) => is_listed(listing),
            Order::Second(vote) => {
                vote.row.fact.listing().map_or(table.has(&vote.row), |it| is_listed(&it.moved()))
            }
            Order::Revoke(id) => table.listing(id).is_none(),
            _ => true,
        };
        (done, waiting) = (done + 1, waiting + usize::from(!is_in_force));
    }
    let (all, needed) = (network.stewards.len(), network.majority());
    match waiting {
        _ if done == 0 => {}
        0 => eprintln!("{verb} {done}. All are in force."),
        _ => eprintln!(
            "{verb} {done}, of which {waiting} are not in force yet. Each takes {needed} of {all} \
             stewards, and a move also waits for its server. Another steward can run \
             `lanternshelf steward second {:?}`.",
            remote.id()
        ),
    }
    ensure!(done == decisions.len(), "{} were refused", decisions.len() - done);
    Ok(())
}

/// Names the feed that clients follow by default, or none.
pub fn front_page(remote: &Remote, address: Option<&str>) -> Result<()> {
    let address = address.map(Address::find).transpose()?.map(|it| it.to_bytes().to_vec());
    remote.order(Order::FrontPage(address.clone()))?;
    show_votes(remote, &remote.agenda()?, "Backed", &Fact::FrontPage(address.map(Into::into)))
}

/// A front page's address as people write it. It is public, being in the roster.
pub fn front_page_name(bytes: &[u8]) -> String {
    let address = bytes.try_into().map(Address::from_bytes);
    address.map_or("an address that this program cannot read".into(), |it| {
        it.expose_text().to_string()
    })
}

/// About the disk allowance that a server was admitted with. Every very small disk gets one point.
pub fn capacity_of(member: &Member, usual_capacity: u64) -> String {
    let listed = member.capacity(usual_capacity);
    match member.points {
        1 => format!("under {}", ByteSize(2 * listed)),
        _ => ByteSize(listed).to_string(),
    }
}

/// Whether `new` would change nothing of `old`.
pub fn is_same(old: &Listing, new: &Listing) -> bool {
    let member = Member { salt: old.member.salt, ..new.member };
    Listing { member, moving_to: old.moving_to, ..new.clone() } == *old
}

/// The end of a line about a server.
pub fn in_zone(zone: Option<Zone>) -> String {
    zone.map_or_else(String::new, |it| format!(", zone {it}"))
}

/// More of that line.
pub fn further_details(listing: &Listing) -> String {
    let port = listing.member.port.map(|it| format!(", port speed {}", exact_rate(it)));
    let other = listing.member.other_address.map(|it| format!(", also at {it}"));
    let web = listing.web_address.as_ref().map(|it| format!(", web address {it:?}"));
    [port, other, web].into_iter().flatten().collect()
}

/// In words, how `new` differs from `old`.
pub fn differences(old: &Listing, new: &Listing, usual_capacity: u64) -> String {
    let fields = |Listing { member: it, web_address, .. }: &Listing| {
        [
            ("house", it.house.to_string()),
            ("operator", it.operator.to_string()),
            ("address", it.contact.address.to_string()),
            ("other address", it.other_address.map_or("(none)".into(), |it| it.to_string())),
            ("web address", web_address.as_ref().map_or("(none)".into(), |it| format!("{it:?}"))),
            ("capacity", capacity_of(it, usual_capacity)),
            ("bandwidth", exact_rate(it.bandwidth)),
            ("port speed", it.port.map_or("(none)".into(), exact_rate)),
            ("zone", it.zone.map_or("(none)".into(), String::from)),
        ]
    };
    let changed = fields(old).into_iter().zip(fields(new)).filter(|(old, new)| old != new);
    let changed: Vec<_> =
        changed.map(|((name, old), (_, new))| format!("{name} {old} to {new}")).collect();
    if changed.is_empty() { "the same details".into() } else { changed.join(", ") }
}

/// A pass's public half, written like a server's id.
pub fn pass_id(key: &PassKey) -> String {
    ServerId(key.0).to_string()
}

/// Says how many stewards agree, and whether that is enough.
pub fn show_votes(remote: &Remote, agenda: &Agenda, verb: &str, fact: &Fact) -> Result<()> {
    let network = remote.network();
    let (all, needed) = (network.stewards.len(), network.majority());
    match agenda.backers(fact) {
        Some(votes) => eprintln!(
            "{verb} by {votes} of {all} stewards; it takes {needed}. It is not in force yet."
        ),
        None => eprintln!("{verb} by a majority of the {all} stewards. It is in force."),
    }
    Ok(())
}
