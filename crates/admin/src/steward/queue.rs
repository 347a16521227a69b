//! `steward queue`, `approve` and `reject`: deciding on volunteers' applications.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Write as _,
    io::{self, Write as _},
    net::SocketAddr,
    ops::RangeInclusive,
};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use serde::Serialize;
use shelf_format::printable::printable;
use shelf_net::{
    identity::{Contact, ServerId},
    placement::HOLDER_HOUSES,
    roster::{Fact, House, Listing, Member, Operator, Standing, Subject, Zone},
};
use shelf_server::steward::{Agenda, ListQueue, Order, Queued, Reject};

use super::{advice, houses::Houses, orders, remote::Remote};
use crate::volunteer::exact_rate;

/// Applications, by the numbers that the queue shows.
#[derive(clap::Args)]
pub struct Numbers {
    /// Numbers from `steward queue`, such as 7 or 1-100
    #[arg(required = true, value_delimiter = ',', value_parser = parse_range)]
    numbers: Vec<RangeInclusive<u64>>,
}

#[derive(clap::Args)]
pub struct Approve {
    #[command(flatten)]
    numbers: Numbers,
    /// Put them in this house, and not the suggested one
    #[arg(long)]
    house: Option<House>,
    /// Give them this operator label, as when you know that several labels are one person
    #[arg(long)]
    operator: Option<String>,
    /// Put new servers in this zone, and not the one that they name
    #[arg(long, value_name = "NAME")]
    zone: Option<Zone>,
}

/// An application, with the entry that approving it would make.
struct Proposal {
    queued: Queued,
    /// What is listed now, if this is a change.
    listed: Option<Listing>,
    wanted: Listing,
    was_revoked: bool,
}

/// One application in `steward queue --json`.
#[derive(Serialize)]
struct QueueRow<'a> {
    number: u64,
    card: String,
    house: House,
    capacity: Option<u64>,
    bandwidth: u64,
    /// Its peak rate, which is its bandwidth unless it names a faster port.
    port: u64,
    operator: &'a str,
    zone: Option<Zone>,
    other_address: Option<SocketAddr>,
    web_address: Option<&'a str>,
    #[serde(skip)]
    further_details: String,
    note: &'a str,
    /// What it would change about a server that is already listed.
    change: Option<String>,
    /// Whether a steward has revoked this server.
    was_revoked: bool,
    /// Whether a majority has granted it already, so that approving it changes nothing.
    is_in_force: bool,
}

pub fn show(remote: &Remote, json: bool) -> Result<()> {
    let proposals = propose(remote, remote.ask(&ListQueue)?, None, None)?;
    let usual = remote.directory()?.network().usual_capacity;
    let lines: Vec<_> = proposals.iter().map(|it| it.line(usual)).collect();
    let text = if json { serde_json::to_string(&lines)? + "\n" } else { table(&lines)? };
    io::stdout().write_all(text.as_bytes())?;
    match (lines.first(), lines.last()) {
        _ if json => {}
        (Some(first), Some(last)) => eprintln!(
            "{} waiting. Check that different operators are different people. To admit all: \
             `lanternshelf steward approve {}-{}`",
            lines.len(),
            first.number,
            last.number
        ),
        _ => eprintln!("No application waits."),
    }
    Ok(())
}

pub fn approve(remote: &Remote, args: &Approve) -> Result<()> {
    ensure!(
        args.operator.as_ref().is_none_or(|it| !it.trim().is_empty()),
        "--operator needs a label"
    );
    let chosen = args.numbers.choose(remote)?;
    let proposals = propose(remote, chosen, args.house, args.operator.as_deref())?;
    let (mut decisions, mut diskless) = (Vec::new(), Vec::new());
    let table = remote.agenda()?.table;
    for Proposal { queued, mut wanted, .. } in proposals {
        let member = &mut wanted.member;
        if let Some(zone) = args.zone.filter(|it| Some(*it) != member.zone) {
            ensure!(
                table.listing(&queued.id).is_none(),
                "number {} is admitted already, so nothing was approved. Use `lanternshelf steward \
                 zone {} --zone {zone}`",
                queued.number,
                queued.id
            );
            member.zone = Some(zone);
        }
        if queued.application.request.capacity.is_none() && HOLDER_HOUSES.contains(&member.house) {
            diskless.push(queued.number.to_string());
            continue;
        }
        decisions.push((format!("number {}", queued.number), Order::Approve(wanted)));
    }
    orders::decide(remote, "Approved", decisions)?;
    ensure!(
        diskless.is_empty(),
        "number {} was left out. A server with no disk can only be a guard, but --house or its \
         operator's other servers put it elsewhere",
        diskless.join(", ")
    );
    Ok(())
}

pub fn reject(remote: &Remote, numbers: &Numbers) -> Result<()> {
    let numbers: Vec<_> = numbers.choose(remote)?.iter().map(|it| it.number).collect();
    let count = numbers.len();
    remote.ask(&Reject(numbers))?;
    eprintln!("Dropped {count} from this steward's queue.");
    Ok(())
}

impl Numbers {
    /// A range may have gaps, but must match something.
    fn choose(&self, remote: &Remote) -> Result<Vec<Queued>> {
        let mut queue = remote.ask(&ListQueue)?;
        for range in &self.numbers {
            let (first, last) = (range.start(), range.end());
            let named = if first == last { format!("{first}") } else { format!("{first}-{last}") };
            ensure!(
                queue.iter().any(|it| range.contains(&it.number)),
                "no application has the number {named}. One that was changed has a new number: see \
                 `lanternshelf steward queue`"
            );
        }
        queue.retain(|it| self.numbers.iter().any(|range| range.contains(&it.number)));
        Ok(queue)
    }
}

/// Works out each application's entry. Stewards with the same queue get the same houses.
fn propose(
    remote: &Remote,
    mut queue: Vec<Queued>,
    house: Option<House>,
    operator: Option<&str>,
) -> Result<Vec<Proposal>> {
    let (agenda, directory) = (remote.agenda()?, remote.directory()?);
    let (network, roster) = (directory.network(), directory.current());
    let (own, others) = entries(&agenda, network.steward(&remote.id()));
    let mut houses = Houses::new(advice::is_short_of_disk(&remote.report()?));
    for (id, member) in &own {
        houses.add(member, roster.standing(id) != Standing::Silent);
    }
    // Those with no choice of house go first, so that the rest can even the houses out.
    queue.sort_by_key(|it| {
        (!others.contains_key(&it.id), it.application.request.capacity.is_some(), it.id)
    });
    let facts = agenda.table.rows().chain(agenda.votes.iter().map(|it| &it.row)).map(|it| &it.fact);
    let revoked =
        BTreeSet::from_iter(facts.filter(|it| matches!(it, Fact::Revoked(_))).map(Fact::subject));
    let mut proposals = Vec::new();
    for queued in queue {
        let Queued { id, application, .. } = &queued;
        let listed = agenda.table.listing(id).map(|it| {
            if it.moving_to == Some(application.request.address) { it.moved() } else { it.clone() }
        });
        let listed = listed.or(own.get(id).copied().map(Listing::from));
        let old = listed.as_ref().map(|it| it.member);
        let label = Operator::named(operator.unwrap_or(&application.operator));
        let operator = old.filter(|_| operator.is_none()).map_or(label, |it| it.operator);
        let house = (house.or(old.map(|it| it.house)).or(houses.of(&operator)))
            .or(others.get(id).map(|it| it.house))
            .unwrap_or_else(|| houses.neediest(application.request.capacity.is_some()));
        let contact = Contact { id: *id, address: application.request.address };
        let base = orders::base(&agenda.table, contact, house);
        // A first application does not undo the zone that the stewards gave in answer to it.
        let corrected = old.filter(|_| !application.operator.is_empty()).and_then(|it| it.zone);
        let mut wanted = application.request.applied_to(&network, base);
        wanted.member =
            Member { operator, zone: corrected.or(wanted.member.zone), ..wanted.member };
        houses.add(&wanted.member, !own.contains_key(id));
        let was_revoked = revoked.contains(&Subject::Server(*id));
        proposals.push(Proposal { queued, listed, wanted, was_revoked });
    }
    proposals.sort_by_key(|it| it.queued.number);
    Ok(proposals)
}

type Entries = BTreeMap<ServerId, Member>;

/// The servers that are listed or that we have voted for, and those that other stewards have voted
/// for. The first steward's entry wins.
fn entries(agenda: &Agenda, signer: Option<usize>) -> (Entries, Entries) {
    let voted = |is_own: bool| {
        let votes = agenda
            .votes
            .iter()
            .rev()
            .filter(move |it| (Some(it.steward.into()) == signer) == is_own);
        votes.filter_map(|it| it.row.fact.listing())
    };
    let entry = |it: &Listing| (it.member.id(), it.member);
    (
        agenda.table.listings().chain(voted(true)).map(entry).collect(),
        voted(false).map(entry).collect(),
    )
}

impl Proposal {
    fn line(&self, usual_capacity: u64) -> QueueRow<'_> {
        let Queued { number, application, .. } = &self.queued;
        let is_in_force = self.listed.as_ref().is_some_and(|it| orders::is_same(it, &self.wanted));
        let old = self.listed.as_ref().filter(|_| !is_in_force);
        QueueRow {
            number: *number,
            card: self.wanted.member.contact.to_string(),
            house: self.wanted.member.house,
            zone: self.wanted.member.zone,
            capacity: application.request.capacity,
            bandwidth: application.request.bandwidth,
            port: self.wanted.member.peak_rate(),
            operator: &application.operator,
            other_address: self.wanted.member.other_address,
            web_address: self.wanted.web_address.as_deref(),
            further_details: orders::further_details(&self.wanted),
            note: &application.note,
            change: old.map(|old| orders::differences(old, &self.wanted, usual_capacity)),
            was_revoked: self.was_revoked,
            is_in_force,
        }
    }
}

fn table(lines: &[QueueRow]) -> Result<String> {
    let mut text = String::new();
    for line in lines {
        let QueueRow { number, card, house, capacity, bandwidth, operator, note, change, .. } =
            line;
        write!(text, "{number:>4}  {card}  {house:7}  ")?;
        if line.was_revoked {
            text.push_str("REVOKED BEFORE: ");
        }
        if line.is_in_force {
            text.push_str("IN FORCE: ");
        }
        if let Some(change) = change {
            write!(text, "CHANGE: {change}")?;
        } else {
            let disk = capacity.map_or("no disk".into(), |bytes| ByteSize(bytes).to_string());
            write!(text, "{disk}, {}, operator {:?}", exact_rate(*bandwidth), printable(operator))?;
            text.push_str(&orders::in_zone(line.zone));
            text.push_str(&line.further_details);
        }
        if !note.is_empty() {
            write!(text, ", note {:?}", printable(note))?;
        }
        text.push('\n');
    }
    Ok(text)
}

fn parse_range(text: &str) -> Result<RangeInclusive<u64>, &'static str> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    match (first.trim().parse(), last.trim().parse()) {
        (Ok(first), Ok(last)) if first <= last => Ok(first..=last),
        _ => Err("give a number from the queue, or a range such as 1-100"),
    }
}
