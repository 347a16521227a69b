//! `server check`: can the network reach this server, and has it been admitted?

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use shelf_net::{
    host::{Host, Purpose},
    identity::{Contact, ServerId},
    roster::Standing,
};
use shelf_runtime::{Machine, Reach, congestion, process};
use tokio::time::timeout;

use super::Folder;

const DIAL_TIMEOUT: Duration = Duration::from_secs(5);

/// One thing that was tried, and what to do if it failed.
pub struct Finding {
    pub passed: bool,
    pub text: String,
}

/// Tries the connections that a server needs, in both directions.
pub async fn reachability(folder: &Folder, machine: &Machine) -> Result<Vec<Finding>> {
    let (settings, identity) = (folder.settings()?, folder.identity()?);
    let directory = folder.directory(&settings)?;
    let network = directory.network();
    let reach = Reach { private: network.private, socks5: None };
    let host = match process::running(folder.path()) {
        Some(_) => machine.dialling_host(&identity, reach),
        None => machine.server_host(&identity, settings.listen, reach)?,
    };
    let me = Contact { id: ServerId::of(&identity), address: settings.public_address() };
    let contacts = network.stewards.iter().chain([&me]);
    let mut answered = join_all(contacts.map(|contact| answers(&host, contact))).await;

    let (address, listen) = (me.address, settings.listen);
    let inbound = match answered.pop() {
        Some(true) => pass(format!("This server answers at {address}, when tried from here")),
        _ => fail(format!(
            "This server does not answer at {address}. Forward that TCP port to {listen}, and open \
             it in the firewall. Some routers refuse only tries from inside, like this one"
        )),
    };
    let count = answered.iter().filter(|answered| **answered).count();
    let stewards = format!("{count} of {} stewards answer", answered.len());
    let outbound = if count >= network.majority() {
        pass(stewards)
    } else {
        fail(format!("{stewards}. Allow outgoing TCP, or ask for a newer network file"))
    };
    Ok(vec![inbound, outbound])
}

pub async fn run(folder: &Folder, machine: &Machine) -> Result<()> {
    let mut findings = reachability(folder, machine).await?;
    findings.push(standing(folder, machine).await?);
    findings.iter().for_each(|finding| println!("{finding}"));
    if !congestion::is_bbr_allowed() {
        println!("WARNING {}", congestion::NO_BBR);
    }
    ensure!(findings.iter().all(|finding| finding.passed), "the server is not serving yet");
    Ok(())
}

/// The stewards list only servers that they reach, which makes this the test from outside.
async fn standing(folder: &Folder, machine: &Machine) -> Result<Finding> {
    let settings = folder.settings()?;
    let report = match folder.status(machine).await {
        Ok(report) => report,
        Err(error) => return Ok(fail(format!("The roster was not checked: {error:#}"))),
    };
    let saved = folder.directory(&settings)?.current().standing(&ServerId::of(&folder.identity()?));
    Ok(match (report.status.house, saved) {
        (Some(house), _) => pass(format!("The stewards list this server as a {house}")),
        (None, Standing::Stranger) => {
            fail(format!("The stewards have not admitted it. Send them:\n{}", request(folder)?))
        }
        (None, _) => {
            fail("The stewards admitted it, but cannot reach it. Check the firewall".into())
        }
    })
}

/// What a steward needs to admit this server.
pub fn request(folder: &Folder) -> Result<String> {
    let (settings, id) = (folder.settings()?, ServerId::of(&folder.identity()?));
    let capacity = super::amounts::exact_size(settings.capacity).replace(' ', "");
    Ok(format!("{} --capacity {capacity}", Contact { id, address: settings.public_address() }))
}

async fn answers(host: &Host, contact: &Contact) -> bool {
    matches!(timeout(DIAL_TIMEOUT, host.dial(contact, Purpose::Calls)).await, Ok(Ok(_)))
}

fn pass(text: String) -> Finding {
    Finding { passed: true, text }
}

fn fail(text: String) -> Finding {
    Finding { passed: false, text }
}

impl std::fmt::Display for Finding {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:<8}{}", if self.passed { "ok" } else { "PROBLEM" }, self.text)
    }
}
