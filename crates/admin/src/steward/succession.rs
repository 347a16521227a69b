//! `steward change`: adding, replacing, moving and removing stewards.

use std::{thread::sleep, time::Duration};

use anyhow::{Result, bail, ensure};
use clap::Subcommand;
use shelf_net::{
    identity::Contact,
    roster::{Network, Poll},
};
use shelf_server::steward::{AskOutlook, Order, Outlook};

use super::remote::Remote;

const ID_DIGITS_MIN: usize = 4;
/// Once a majority back a change, their stewards sign it within a few seconds.
const POLLS: u32 = 80;
const POLL_GAP: Duration = Duration::from_millis(250);

#[derive(Subcommand)]
pub enum Change {
    /// Add a steward. It must be running, with the network's file in its folder
    Add {
        /// Its card, ID@ADDRESS:PORT, as `steward init` printed it
        card: Contact,
    },
    /// Remove a steward, for good
    Remove {
        /// Its id, or the start of it
        id: String,
    },
    /// Remove a steward and add another in one step, as when a key is lost
    Replace {
        /// The old steward's id, or the start of it
        id: String,
        /// The new steward's card
        card: Contact,
    },
    /// Give a steward a new address
    Move {
        /// Its id with the new address, ID@ADDRESS:PORT
        card: Contact,
    },
    /// Take back this steward's vote for a change
    Withdraw,
}

pub fn run(remote: &Remote, change: &Change) -> Result<()> {
    let network = remote.directory()?.network();
    let Some(stewards) = change.applied_to(&network)? else {
        eprintln!("That change is already in force.");
        return Ok(());
    };
    if stewards == network.stewards {
        return withdraw(remote, &network);
    }
    network.check_successors(&stewards)?;
    check_answers(remote, &network, &stewards)?;
    remote.order(Order::Stewards(stewards.clone()))?;
    if stewards.len() < 3 {
        eprintln!("warning: with fewer than 3 stewards, one lost key ends all decisions.");
    }
    await_outcome(remote, &network, &stewards)
}

/// Succeeds only if no change can win without a further command.
fn withdraw(remote: &Remote, before: &Network) -> Result<()> {
    remote.order(Order::Stewards(before.stewards.clone()))?;
    let outlook = remote.ask(&AskOutlook(before.amendments()))?;
    ensure!(
        outlook != Outlook::OneWins,
        "too late: the other stewards have agreed on a change, and it goes on. See `lanternshelf \
         steward status`"
    );
    eprintln!("This steward now backs no change.");
    ensure!(
        outlook == Outlook::NoneWins,
        "a change may still win, since stewards that do not answer may have agreed to it. Run this \
         again once they answer, or have its other backers withdraw too"
    );
    Ok(())
}

impl Change {
    /// The stewards after the change, sorted by id. `None` if it has already been made.
    fn applied_to(&self, network: &Network) -> Result<Option<Vec<Contact>>> {
        let is_steward = |card: &Contact| network.steward(&card.id).is_some();
        let (leaving, joining) = match self {
            Self::Withdraw => return Ok(Some(network.stewards.clone())),
            Self::Add { card } | Self::Move { card } if network.stewards.contains(card) => {
                return Ok(None);
            }
            Self::Remove { id } if is_former(network, id) => return Ok(None),
            Self::Replace { id, card } if is_former(network, id) && is_steward(card) => {
                return Ok(None);
            }
            Self::Add { card } | Self::Replace { card, .. } if is_steward(card) => {
                bail!("that card's key is a steward already. For a new address, use `change move`")
            }
            Self::Add { card } => (None, Some(*card)),
            Self::Remove { id } => (Some(find_steward(network, id)?), None),
            Self::Replace { id, card } => (Some(find_steward(network, id)?), Some(*card)),
            Self::Move { card } => {
                (Some(find_steward(network, &card.id.to_string())?), Some(*card))
            }
        };
        let staying = network.stewards.iter().copied().filter(|it| Some(*it) != leaving);
        let mut stewards: Vec<_> = staying.chain(joining).collect();
        stewards.sort_by_key(|steward| steward.id);
        Ok(Some(stewards))
    }
}

/// The present steward with this id, start of an id, or card.
pub fn find_steward(network: &Network, text: &str) -> Result<Contact> {
    let start = id_start(text);
    ensure!(
        start.len() >= ID_DIGITS_MIN,
        "give at least {ID_DIGITS_MIN} digits of the steward's id"
    );
    let mut found = network.stewards.iter().filter(|it| it.id.to_string().starts_with(&start));
    match (found.next(), found.next()) {
        (Some(steward), None) => Ok(*steward),
        (Some(_), Some(_)) => bail!("two stewards' ids start like that. Give more digits"),
        (None, _) => bail!("no steward has that id. `lanternshelf steward status` lists them"),
    }
}

/// The words after `steward change` that lead from the present stewards to `wanted`.
pub fn command_for(network: &Network, wanted: &[Contact]) -> String {
    let leaving: Vec<_> = network.stewards.iter().filter(|it| !wanted.contains(it)).collect();
    let joining: Vec<_> = wanted.iter().filter(|it| !network.stewards.contains(it)).collect();
    match (&leaving[..], &joining[..]) {
        ([], [new]) => format!("add {new}"),
        ([old], []) => format!("remove {}", old.id),
        ([old], [new]) if old.id == new.id => format!("move {new}"),
        ([old], [new]) => format!("replace {} {new}", old.id),
        _ => format!("(no one command: {} go and {} come)", leaving.len(), joining.len()),
    }
}

fn id_start(text: &str) -> String {
    text.split_once('@').map_or(text, |(id, _)| id).trim().to_ascii_lowercase()
}

fn is_former(network: &Network, text: &str) -> bool {
    let start = id_start(text);
    let is_named = |id: &shelf_net::identity::ServerId| id.to_string().starts_with(&start);
    network.former_stewards().any(is_named) && !network.stewards.iter().any(|it| is_named(&it.id))
}

/// A mistyped card, or a new set with no working majority, could never be corrected. A change that
/// a steward is pledged to must be finished, with or without its newcomer.
fn check_answers(remote: &Remote, network: &Network, stewards: &[Contact]) -> Result<()> {
    let answered = remote.answering(stewards)?;
    let (known, present) = (remote.directory()?.known(), remote.answering(&network.stewards)?);
    let is_begun = present.iter().any(|it| Poll::new(&known).pledge_of(&it.id) == Some(stewards));
    let is_new = |it: &&Contact| !is_begun && network.steward(&it.id).is_none();
    if let Some(new) = stewards.iter().filter(is_new).find(|it| !answered.contains(it)) {
        bail!(
            "the new steward does not answer at {}. It must first copy the network's file into its \
             folder and start `lanternshelf steward run`",
            new.address
        );
    }
    ensure!(
        2 * answered.len() > stewards.len(),
        "only {} of the {} stewards that this would leave answer, which is too few to decide \
         anything. Start the others first",
        answered.len(),
        stewards.len()
    );
    Ok(())
}

fn await_outcome(remote: &Remote, before: &Network, wanted: &[Contact]) -> Result<()> {
    let (all, needed) = (before.stewards.len(), before.majority());
    for poll in 1.. {
        let known = remote.directory()?.known();
        let network = known.network();
        if network.amendments() > before.amendments() {
            ensure!(
                network.stewards == wanted,
                "another change came first. See `lanternshelf steward status`, and run this again \
                 if it is still wanted"
            );
            eprintln!("The change is in force. There are {} stewards.", wanted.len());
            if before.stewards.iter().any(|it| network.steward(&it.id).is_none()) {
                eprintln!("If the former steward runs, leave it on until `steward status` passes.");
            }
            break;
        }
        let votes = Poll::new(&known).backers(wanted).count();
        if votes < needed || poll == POLLS {
            eprintln!(
                "Backed by {votes} of {all} stewards; it takes {needed}. It is not in force yet."
            );
            if votes >= needed {
                eprintln!(
                    "It waits until {needed} who back it, and any new steward, run at the same \
                     time. See `lanternshelf steward status`."
                );
            }
            break;
        }
        sleep(POLL_GAP);
    }
    Ok(())
}
