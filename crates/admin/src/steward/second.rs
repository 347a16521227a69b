//! `steward second`: making the decisions that another steward has made.

use std::{
    collections::BTreeMap,
    io::{self, IsTerminal, Write as _},
    time::SystemTime,
};

use anyhow::{Context, Result, ensure};
use shelf_net::{
    identity::{Contact, ServerId},
    roster::{Decision, Directory, House, Member, PassState, SignedList},
};
use shelf_server::steward::Order;

use super::{
    orders::{self, pass_id},
    remote::Remote,
    succession::find_steward,
};

pub fn run(remote: &Remote, steward: &str, confirmed: bool) -> Result<()> {
    let directory = remote.directory()?;
    let other = find_steward(&directory.network(), steward)?;
    ensure!(other.id != remote.id(), "that is this steward. Name the one whose decisions you back");
    let theirs = directory.list_of(&other.id).context("that steward has decided nothing yet")?;
    let decisions = newer_decisions(&directory, directory.list_of(&remote.id()).as_ref(), &theirs);
    if decisions.is_empty() {
        eprintln!("That steward has decided nothing that this one has not.");
        return Ok(());
    }
    let text: String = decisions.iter().map(|(text, _)| format!("{text}\n")).collect();
    io::stdout().write_all(text.as_bytes())?;
    if !confirmed {
        ensure!(io::stdin().is_terminal(), "nothing was changed. To back these, add --yes");
        eprint!("Back these {} decisions? [y/N] ", decisions.len());
        let answer = io::stdin().lines().next().transpose()?.unwrap_or_default();
        ensure!(matches!(answer.trim(), "y" | "Y" | "yes"), "nothing was changed");
    }
    orders::decide(remote, "Seconded", decisions)
}

/// What `theirs` says that `ours` does not, each in words and as an order.
///
/// Where we have decided otherwise, theirs counts only if it is later or the roster sides with it.
/// So seconding a steward who has been away undoes nothing.
pub fn newer_decisions(
    directory: &Directory,
    ours: Option<&SignedList>,
    theirs: &SignedList,
) -> Vec<(String, Order)> {
    let (usual, roster) = (directory.network().usual_capacity, directory.current());
    let own = ours.into_iter().flat_map(SignedList::decisions);
    let own: BTreeMap<ServerId, Decision> = own.map(|it| (it.member.id(), it)).collect();
    let in_force =
        |it: &Member| roster.admitted(&it.id()).is_some_and(|to| to.is_same_admission(it));
    let mut decisions = Vec::new();
    for decision in theirs.decisions() {
        let (member, own) = (decision.member, own.get(&decision.member.id()));
        let is_later = own.is_none_or(|own| own.at <= decision.at);
        let day = humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + decision.date());
        let mut add = |verb: &str, details: String, order| {
            let (card, day) = (member.contact, &day.to_string()[..10]);
            decisions.push((format!("{day}  {verb}  {card}  {details}"), order));
        };
        match own.filter(|own| !own.is_revoked) {
            Some(_) if decision.is_revoked && is_later => {
                add("revoke", member.house.to_string(), Order::Revoke(member.id()));
            }
            _ if decision.is_revoked => {}
            None if is_later => add("admit ", describe(&member, usual), Order::Approve(member)),
            None => {}
            Some(own) if own.member.is_same_admission(&member) => {
                let known = [Some(own.member.contact.address), own.alternate];
                let mut named = decision.alternate.into_iter().chain([member.contact.address]);
                let address = named.rfind(|it| !known.contains(&Some(*it)));
                let contact = address.map(|address| Contact { id: member.id(), address });
                let wanted = Member { contact: contact.unwrap_or(own.member.contact), ..member };
                if is_later && wanted != own.member {
                    let change = orders::differences(&own.member, &wanted, usual);
                    add("change", change, Order::Approve(wanted));
                }
            }
            // Two stewards admitted it at once, or one has given it another house or operator.
            Some(own) if !in_force(&own.member) || (is_later && own.member.salt == member.salt) => {
                add(
                    "change",
                    orders::differences(&own.member, &member, usual),
                    Order::Approve(member),
                );
            }
            Some(_) => {}
        }
    }
    // A pass has no limit, so a new one is never accepted in bulk.
    for &(key, state) in theirs.passes().iter().filter(|it| roster.pass(&it.0) == it.1) {
        let own = ours.and_then(|list| list.passes().iter().find(|it| it.0 == key));
        let (verb, order) = match (state, own.map(|it| it.1)) {
            (PassState::Current, None) => ("accept", Order::AcceptPass { key, replace: false }),
            (PassState::Retired, None | Some(PassState::Current)) => {
                ("retire", Order::RetirePass(key))
            }
            _ => continue,
        };
        decisions.push((format!("in force    {verb}  pass {}", pass_id(&key)), order));
    }
    decisions
}

fn describe(member: &Member, usual_capacity: u64) -> String {
    let Member { house, operator, bandwidth, .. } = member;
    let disk = match house {
        House::Guard => String::new(),
        _ => format!("{}, ", orders::capacity_of(member, usual_capacity)),
    };
    format!("{house}, {disk}{}, operator {operator}", crate::volunteer::exact_rate(*bandwidth))
}
