//! `steward second`: making the decisions that another steward has made.

use std::io::{self, IsTerminal, Write as _};

use anyhow::{Context, Result, ensure};
use shelf_net::roster::{House, Listing, Member};
use shelf_server::steward::{Decision, Order, Orders};

use super::{orders, remote::Remote, succession::find_steward};

pub fn run(remote: &Remote, steward: &str, confirmed: bool) -> Result<()> {
    // This waits until the steward has caught up, and clears the applications that are granted.
    remote.ask(&Orders(Vec::new()))?;
    let directory = remote.directory()?;
    let other = find_steward(&directory.network(), steward)?;
    ensure!(other.id != remote.id(), "that is this steward. Name the one whose decisions you back");
    let (network, usual) = (directory.network(), directory.network().usual_capacity);
    let (me, other) = network
        .steward(&remote.id())
        .zip(network.steward(&other.id))
        .context("the stewards have changed")?;
    let decisions = remote.agenda()?.to_second(me, other).into_iter();
    let decisions: Vec<_> =
        decisions.map(|(it, vote)| (in_words(it, usual), Order::Second(vote))).collect();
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

fn in_words(decision: Decision, usual_capacity: u64) -> String {
    match decision {
        Decision::Admit(it) => {
            format!("admit   {}  {}", it.member.contact, describe(&it, usual_capacity))
        }
        Decision::Change { from, to } => {
            format!(
                "change  {}  {}",
                from.member.contact,
                orders::differences(&from, &to, usual_capacity)
            )
        }
        Decision::Revoke(it) => format!("revoke  {}  {}", it.contact, it.house),
    }
}

fn describe(listing @ Listing { member, .. }: &Listing, usual_capacity: u64) -> String {
    let Member { house, operator, bandwidth, zone, .. } = member;
    let disk = match house {
        House::Guard => String::new(),
        _ => format!("{}, ", orders::capacity_of(member, usual_capacity)),
    };
    let rate = crate::volunteer::exact_rate(*bandwidth);
    format!(
        "{house}, {disk}{rate}, operator {operator}{}{}",
        orders::in_zone(*zone),
        orders::further_details(listing)
    )
}
