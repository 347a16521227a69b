//! `server check`: can the network reach this server, and has it been admitted?

use std::time::Duration;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use shelf_net::{
    bridge::Line,
    host::{Host, Purpose},
    identity::{Contact, Identity, ServerId},
    placement::HOLDER_HOUSES,
    roster::{Directory, House, Member, Standing, Zone},
    rpc::Peers,
};
use shelf_runtime::{Machine, Reach, congestion, process};
use shelf_server::gossip;
use tokio::time::timeout;

use super::{
    Folder, Settings,
    amounts::{exact_rate, exact_size},
    apply::last_request,
    folder::SETTINGS,
};

const DIAL_TIMEOUT: Duration = Duration::from_secs(5);
const APPLY: &str = "Tell them with `lanternshelf server apply`";

/// One thing that was tried, and what to do if it failed.
pub struct Finding {
    pub passed: bool,
    pub text: String,
}

/// A server's key and settings, in a command that talks to the network beside or without it.
pub struct Outsider {
    pub settings: Settings,
    pub id: ServerId,
    /// Listens in the server's place if that is not running.
    pub host: Host,
    /// As new as the stewards that answered have it.
    pub directory: Directory,
    stewards_heard: usize,
    is_running: bool,
}

impl Outsider {
    pub async fn connect(folder: &Folder, machine: &Machine) -> Result<Self> {
        let (settings, identity) = (folder.settings()?, folder.identity()?);
        let (id, directory) = (ServerId::of(&identity), folder.directory(&settings)?);
        let reach = Reach::direct(directory.network().private);
        let port = folder.lock_port();
        let is_running = process::running(folder.path()).is_some();
        // The listener lasts as long as the process, and a server that starts meanwhile must wait.
        std::mem::forget(port.filter(|_| !is_running));
        let host = match is_running {
            true => machine.dialling_host(&identity, reach),
            false => machine.server_host(&identity, settings.listen, reach)?,
        };
        let peers = Peers::new(host.clone(), id);
        let stewards_heard = gossip::catch_up(&directory, &peers, &mut host.rng()).await.len();
        Ok(Self { settings, id, host, directory, stewards_heard, is_running })
    }

    /// Tries the connections that a server needs, in both directions.
    pub async fn reachability(&self) -> Vec<Finding> {
        let (address, listen) = (self.settings.public_address(), self.settings.listen);
        let inbound = if answers(&self.host, &Contact { id: self.id, address }).await {
            let by = if self.is_running {
                ""
            } else {
                ". The server is stopped, so this command answered"
            };
            pass(format!("The port at {address} is open, when tried from here{by}"))
        } else if self.is_running && self.is_reached_by_stewards() {
            pass(format!(
                "The stewards have lately reached this server at {address}. A try from here \
                 fails, as it does behind many routers"
            ))
        } else {
            fail(format!(
                "This server does not answer at {address}. If this machine has a new address, put \
                 it in {SETTINGS}. If not, forward that TCP port to {listen}, and open it in the \
                 firewall. Some routers refuse only tries from inside, like this one"
            ))
        };
        let network = self.directory.network();
        let stewards =
            format!("{} of {} stewards answer", self.stewards_heard, network.stewards.len());
        let outbound = if self.stewards_heard >= network.majority() {
            pass(stewards)
        } else {
            fail(format!("{stewards}. Allow outgoing TCP, or ask for a newer network file"))
        };
        let mut findings = vec![inbound, outbound];
        if let Some(address) = self.settings.other_address
            && !answers(&self.host, &Contact { id: self.id, address }).await
        {
            findings.push(fail(format!(
                "This server does not answer at {address}. Listen on [::], and open the firewall"
            )));
        }
        findings
    }

    fn is_reached_by_stewards(&self) -> bool {
        let roster = self.directory.current();
        self.stewards_heard >= self.directory.network().majority()
            && roster.member(&self.id).map(|it| it.contact.address)
                == Some(self.settings.public_address())
    }

    /// What a steward needs to admit this server by hand.
    pub fn request(&self, zone: Option<Zone>) -> String {
        let card = Contact { id: self.id, address: self.settings.public_address() };
        let flag = |name: &str, amount: String| format!(" --{name} {}", amount.replace(' ', ""));
        let capacity = self.settings.capacity.map(|bytes| flag("capacity", exact_size(bytes)));
        let bandwidth = flag("bandwidth", exact_rate(self.settings.offered_bandwidth()));
        let zone = zone.map(|it| flag("zone", it.into()));
        let port = self.settings.offered_port().map(|it| flag("port-speed", exact_rate(it)));
        let flags: String = [capacity, Some(bandwidth), port, zone].into_iter().flatten().collect();
        format!("{card}{flags}")
    }

    /// The stewards list only servers that they reach, which makes this the test from outside.
    fn standing(&self, member: &Member) -> Finding {
        let (listed, ours) = (member.contact.address, self.settings.public_address());
        let moving_to = self.directory.table().listing(&self.id).and_then(|it| it.moving_to);
        match self.directory.current().standing(&self.id) {
            _ if moving_to == Some(ours) => fail(format!(
                "The stewards have approved the move from {listed} to {ours}. They follow once the \
                 server answers there, so restart it if you have not"
            )),
            _ if listed != ours => fail(format!(
                "The stewards list this server at {listed}, but it is at {ours}. {APPLY}"
            )),
            Standing::Present => {
                let zone = member.zone.map(|it| format!(" in zone {it}")).unwrap_or_default();
                pass(format!("The stewards list this server as a {}{zone}", member.house))
            }
            _ => fail(format!(
                "The stewards admitted it, but have not reached it at {listed}. Check that it runs, \
                 that this is still its address, and the firewall"
            )),
        }
    }

    /// Dials this guard as a browser would.
    async fn web(&self, machine: &Machine, identity: &Identity) -> Result<Option<Finding>> {
        let listed = self.directory.table().listing(&self.id).and_then(|it| it.web_address.clone());
        let Some(ours) = self.settings.web_address()?.map(|it| it.to_string()) else {
            let stale = |it| {
                fail(format!(
                    "The stewards list the web address {it:?}, but {SETTINGS} has none. {APPLY}"
                ))
            };
            return Ok(listed.map(stale));
        };
        let bridges = vec![Line::new(identity, ours.clone())];
        let reach = Reach { bridges, ..Reach::direct(self.directory.network().private) };
        let contact = Contact { id: self.id, address: self.settings.public_address() };
        Ok(Some(if !answers(&machine.client_host(reach.clone()), &contact).await {
            let cause = reach
                .obstacles
                .list()
                .pop()
                .map_or("no answer".into(), |it| it.text.replace("the bridge at ", ""));
            fail(format!(
                "{ours} does not lead here: {cause}. See `lanternshelf server web-server`"
            ))
        } else if listed.as_ref() != Some(&ours) {
            fail(format!("The stewards do not list {ours}. {APPLY}"))
        } else {
            pass(format!("Browsers reach this guard at {ours}, when tried from here"))
        }))
    }

    /// The blocks that a server is sent follow the stewards' figure, whatever its disk holds.
    fn capacity(&self, member: &Member) -> Option<Finding> {
        let usual = self.directory.network().usual_capacity;
        let (listed, house) = (ByteSize(member.capacity(usual)), member.house);
        let differs =
            |bytes| Member::points_for(bytes, usual).abs_diff(member.points) > member.points / 50;
        match self.settings.capacity {
            _ if !HOLDER_HOUSES.contains(&house) => None,
            None => Some(fail(format!("A {house} holds blocks, but {SETTINGS} has no capacity"))),
            Some(bytes) => differs(bytes).then(|| {
                let ours = ByteSize(bytes);
                // An approved shrink looks the same as a growth that nobody has applied for.
                let advice = match listed < ours {
                    true => format!(
                        "If you are shrinking it, put the new capacity in {SETTINGS}, stop the \
                         server and run `lanternshelf server resize`. If it has grown, run \
                         `lanternshelf server apply`"
                    ),
                    false => APPLY.into(),
                };
                fail(format!(
                    "The stewards count on a capacity of {listed}, but it is {ours}. {advice}"
                ))
            }),
        }
    }
}

pub async fn run(folder: &Folder, machine: &Machine) -> Result<()> {
    let outsider = Outsider::connect(folder, machine).await?;
    let mut findings = outsider.reachability().await;
    match folder.status(machine).await {
        Ok(report) => {
            findings.extend(report.alarms().iter().map(|it| fail(format!("ALARM: {it}"))))
        }
        Err(error) => findings.push(fail(format!("{error:#}"))),
    }
    let member = outsider.directory.current().admitted(&outsider.id).copied();
    findings.push(match &member {
        Some(member) => outsider.standing(member),
        None if outsider.directory.current().is_waiting(&outsider.id) => fail(
            "The stewards have admitted it, and it waits for its turn, since the network grows in \
             steps. Leave it running: it joins by itself"
                .into(),
        ),
        None => fail(format!(
            "The stewards have not admitted it. If you have not applied, run `lanternshelf server \
             apply --operator LABEL`, or send them:\n{}",
            outsider.request(last_request(folder).and_then(|it| it.zone))
        )),
    });
    findings.extend(member.and_then(|member| outsider.capacity(&member)));
    if member.is_some_and(|it| it.house == House::Guard) {
        findings.extend(outsider.web(machine, &folder.identity()?).await?);
    }
    if member.is_some_and(|it| it.other_address != outsider.settings.other_address) {
        findings.push(fail(format!(
            "The stewards do not list other_address as {SETTINGS} has it. {APPLY}"
        )));
    }
    findings.iter().for_each(|finding| println!("{finding}"));
    let ours = outsider.settings.offered_bandwidth();
    if let Some(listed) = member.map(|member| member.bandwidth).filter(|listed| *listed != ours) {
        let (listed, ours) = (exact_rate(listed), exact_rate(ours));
        println!(
            "WARNING The stewards count on a bandwidth of {listed}, but it is {ours}. {APPLY}"
        );
    }
    if member.is_some_and(|it| it.port != outsider.settings.offered_port()) {
        println!("WARNING The stewards do not list port_speed as {SETTINGS} has it. {APPLY}");
    }
    if member.is_some_and(|it| it.zone.is_none()) {
        println!(
            "note    It has no zone. Name its hosting company with `lanternshelf server apply --zone NAME`"
        );
    }
    if !congestion::is_bbr_allowed() {
        println!("WARNING {}", congestion::NO_BBR);
    }
    ensure!(
        findings.iter().all(|finding| finding.passed),
        "the server is not serving yet as it should"
    );
    Ok(())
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
