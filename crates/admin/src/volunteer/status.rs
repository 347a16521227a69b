//! `server status` and `server retire`: asking a server that is running.

use std::{
    collections::BTreeMap,
    fmt,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    time::Duration,
};

use anyhow::{Result, bail};
use bytesize::ByteSize;
use serde::{Deserialize, Serialize};
use shelf_format::signing::PublicKey;
use shelf_net::{
    identity::{Contact, ServerId},
    roster::House,
    rpc::{Call, CallError, Peers},
};
use shelf_runtime::{Machine, Reach, files, process};
use shelf_server::{
    Status,
    control::{Inspect, NO_STORE, Retire, UNREAD_RECORDS},
    fitness::{CUT_OFF, GUARD_CUT_OFF},
    holder::DiskState,
    repair::{alarm, drain::DrainProgress},
    savings,
};
use shelf_store::SLOT_BYTES;
use tokio::time::{Instant, sleep};

use super::{
    Folder,
    folder::RETIRING,
    serve::{OVER_CAPACITY, RECORDS_FAILING, ROSTER_UNSAVED},
};
use crate::metrics;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
const RETIRE_POLL: Duration = Duration::from_secs(1);
/// The server tries such blocks again every few seconds.
const UNREADABLE_WAIT: Duration = Duration::from_secs(60);
const RETIRE_REPORT_INTERVAL: Duration = Duration::from_secs(10);

/// What `server status --json` prints.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub id: String,
    pub pid: Option<u32>,
    #[serde(flatten)]
    pub status: Status,
    /// Since the server started, with TLS framing.
    pub bytes_sent: u64,
    pub bytes_received: u64,
    pub metrics: BTreeMap<String, serde_json::Number>,
}

impl Report {
    /// One of its metrics, if that is a whole number.
    pub fn count(&self, name: &str) -> Option<u64> {
        self.metrics.get(name)?.as_u64()
    }

    /// What needs the volunteer's attention, apart from the state of the disk. Each alarm is a
    /// metric of the server's, or no rule could fire for it.
    pub fn alarms(&self) -> Vec<&'static str> {
        let is_set = |name| self.count(name) == Some(1);
        let is_holder = self.status.house.is_some_and(|house| house != House::Guard);
        let alarms = [
            (
                is_set(CUT_OFF),
                "it cannot connect to the other servers, so it stays out of the roster. Allow \
                 outgoing TCP",
            ),
            (
                is_set(GUARD_CUT_OFF),
                "it cannot connect to the other servers, so it turns clients away. Allow outgoing TCP",
            ),
            (
                is_set(ROSTER_UNSAVED),
                "it cannot save its roster, so a restart would begin with an old one. The log says why",
            ),
            (
                is_set(savings::UNSAVED),
                "it cannot write `savings`, so it cannot burst. Check the disk of the server's folder",
            ),
            (
                is_holder && is_set(RECORDS_FAILING),
                "it cannot write `notices` or `spent`, or read them, so it may have no vote on posts or \
                 tokens. Keep both files. Check the disk of the server's folder, or raise `capacity` \
                 if the log says full. Then restart",
            ),
            (
                is_set(OVER_CAPACITY),
                "its files pass `capacity`, and the store could not shrink. Raise `capacity`, and restart",
            ),
            (
                is_set(NO_STORE),
                "it is listed as a holder, and has a guard's store of one slot. Set `capacity`, and \
                 run `lanternshelf server resize`",
            ),
        ];
        let alarms = alarms.into_iter().chain(alarm::ALL.map(|(name, text)| (is_set(name), text)));
        alarms.filter_map(|(is_raised, text)| is_raised.then_some(text)).collect()
    }

    /// What a retiring server still waits for, and why.
    fn retirement(&self) -> Vec<String> {
        let Status { house, waits, delays, drain, .. } = &self.status;
        let why = match (house, drain) {
            (None, _) => vec!["the stewards do not list this server, so others take nothing from it. `lanternshelf server check` says why".to_owned()],
            (_, Some(DrainProgress { left, without_room })) => vec![format!(
                "a guard removes its blocks only at the end: {left} are left to hand over, and the holders have no room for {without_room}"
            )],
            (_, None) => delays.clone(),
        };
        // The line about blocks is the first.
        let why = why.iter().filter(|_| !waits.is_empty()).map(|it| format!("  {it}"));
        waits.iter().take(1).cloned().chain(why).chain(waits.iter().skip(1).cloned()).collect()
    }
}

impl Folder {
    pub async fn status(&self, machine: &Machine) -> Result<Report> {
        let (status, text) = self.ask(machine, &Inspect).await?;
        let metrics = metrics::samples(&text);
        let total = |name: &str| metrics.get(name).and_then(|total| total.as_u64()).unwrap_or(0);
        Ok(Report {
            id: ServerId::of(&self.identity()?).to_string(),
            pid: process::running(self.path()),
            status,
            bytes_sent: total("sent_bytes_total"),
            bytes_received: total("received_bytes_total"),
            metrics,
        })
    }

    /// Returns once the server has handed over every block.
    pub(super) async fn retire(&self, machine: &Machine) -> Result<()> {
        self.ask(machine, &Retire).await?;
        if let Err(error) = files::write_secret(&self.file(RETIRING), "") {
            eprintln!("If the server restarts it will need this command again: {error:#}");
        }
        eprintln!("Handing blocks over. The server carries on if you press Ctrl-C.");
        let mut next_report = Instant::now();
        let (mut was_done, mut give_up_at) = (false, Instant::now() + UNREADABLE_WAIT);
        loop {
            sleep(RETIRE_POLL).await;
            let report = self.status(machine).await?;
            let Report { status, metrics, .. } = &report;
            if !status.retiring {
                bail!("the server is no longer retiring. Run this command again");
            }
            let waiting = status.blocks.saturating_sub(status.remains);
            let gauge = |name| metrics.get(name).and_then(|it| it.as_u64());
            let unreadable = gauge("holder_unreadable_blocks").unwrap_or(0);
            let only_records = !status.waits.is_empty()
                && status.waits.iter().all(|it| it.ends_with(UNREAD_RECORDS));
            if !only_records && (waiting > 0 || unreadable == 0) {
                give_up_at = Instant::now() + UNREADABLE_WAIT;
            } else if only_records && give_up_at <= Instant::now() {
                bail!(
                    "some {UNREAD_RECORDS}, and may have the last copy of a post. All else is \
                     handed over. The server keeps trying: if the disk can be mended, keep its \
                     folder and run this again. If not, tell the stewards"
                );
            } else if give_up_at <= Instant::now() {
                bail!(
                    "the disk would not read {unreadable} blocks, which may be intact. All others \
                     are handed over. The server keeps trying: if the disk can be mended, keep its \
                     folder and run this again. If not, tell the stewards, and repair replaces them"
                );
            }
            // Twice, in case a write was already on its way to the disk.
            let is_done = status.waits.is_empty() && gauge("retired") != Some(0);
            if std::mem::replace(&mut was_done, is_done) && was_done {
                return finish_retiring(status);
            }
            if !status.waits.is_empty() && next_report <= Instant::now() {
                report.retirement().iter().for_each(|line| eprintln!("{line}"));
                report.alarms().iter().for_each(|alarm| eprintln!("ALARM: {alarm}"));
                next_report = Instant::now() + RETIRE_REPORT_INTERVAL;
            }
        }
    }

    async fn ask<C: Call>(&self, machine: &Machine, call: &C) -> Result<C::Reply> {
        let (settings, identity) = (self.settings()?, self.identity()?);
        let server = Contact { id: ServerId::of(&identity), address: from_here(settings.listen) };
        let host = machine.dialling_host(&identity, Reach::direct(true));
        // Under the server's own id, the call would never leave this process.
        let peers = Peers::new(host, ServerId(PublicKey([0; 32])));
        let log = self.log_path();
        match (peers.call(&server, call, ANSWER_TIMEOUT).await, process::running(self.path())) {
            (Ok(reply), _) => Ok(reply),
            (Err(CallError::Malformed | CallError::OtherVersion), _) => {
                bail!("the running server is another version of Lanternshelf. Restart it")
            }
            (Err(error), Some(pid)) => {
                bail!("process {pid} is running, but {error}. See {}", log.display())
            }
            (Err(_), None) => {
                bail!("the server is not running. Start it with `lanternshelf server run`")
            }
        }
    }
}

fn finish_retiring(status: &Status) -> Result<()> {
    if status.remains > 0 {
        eprintln!(
            "{} blocks stay on the disk and do not count. They are of uploads that were never \
             finished, and no file can use them.",
            status.remains
        );
    }
    if status.disk != DiskState::Good {
        println!(
            "Every readable block has three other holders, but this disk may have lost some. Only \
             repair can replace those, and the server has nothing more to give."
        );
    } else {
        println!("Every block has three other holders: safe to switch off.");
    }
    Ok(())
}

/// How this machine reaches a port of its own.
fn from_here(listen: SocketAddr) -> SocketAddr {
    match listen.ip() {
        IpAddr::V4(Ipv4Addr::UNSPECIFIED) => (Ipv4Addr::LOCALHOST, listen.port()).into(),
        IpAddr::V6(Ipv6Addr::UNSPECIFIED) => (Ipv6Addr::LOCALHOST, listen.port()).into(),
        _ => listen,
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Status {
            house,
            roster_servers,
            blocks,
            slots,
            publish_room,
            disk,
            retiring,
            drain,
            ..
        } = self.status;
        let size = |blocks: usize| ByteSize(blocks as u64 * SLOT_BYTES as u64);
        writeln!(f, "Server   {}", self.id)?;
        match house {
            Some(house) => writeln!(f, "Roster   a {house} among {roster_servers} servers")?,
            None => writeln!(f, "Roster   not listed. `lanternshelf server check` says why")?,
        }
        if house == Some(House::Guard) && blocks == 0 && drain.is_none() {
            writeln!(f, "Blocks   none, since a guard stores nothing")?;
        } else {
            let state = match (retiring, publish_room) {
                (true, _) => ", retiring",
                (false, 0) => ", taking no new publishes",
                (false, _) => "",
            };
            writeln!(
                f,
                "Blocks   {blocks} of {slots} ({} of {}){state}",
                size(blocks),
                size(slots)
            )?;
        }
        if let Some(DrainProgress { left, without_room }) = drain {
            let unreadable = self.count("holder_unreadable_blocks");
            write!(
                f,
                "Upgrade  this guard keeps its blocks until each has three holders: {left} to go"
            )?;
            if let Some(unreadable @ 1..) = unreadable {
                write!(f, ", and {unreadable} that the disk will not read")?;
            }
            match without_room {
                0 => writeln!(f)?,
                _ => writeln!(
                    f,
                    ". The holders have no room for {without_room}, so the network needs more"
                )?,
            }
        }
        self.retirement().iter().try_for_each(|line| writeln!(f, "Retiring {line}"))?;
        let (sent, received) = (ByteSize(self.bytes_sent), ByteSize(self.bytes_received));
        writeln!(f, "Traffic  {sent} sent and {received} received since it started")?;
        let billed = |what| self.count(&format!("billed_{what}_total"));
        if let [Some(sent), Some(received), Some(ended)] =
            ["sent_bytes", "received_bytes", "links_ended"].map(billed)
        {
            write!(f, "Billed   {} and {}, with headers", ByteSize(sent), ByteSize(received))?;
            match ended {
                0 => writeln!(f)?,
                _ => writeln!(f, ". The month's limit has ended {ended} links")?,
            }
        }
        let saved = |what| self.count(&format!("savings_{what}_percent"));
        if let [Some(repair), Some(links)] = ["repair", "links"].map(saved) {
            writeln!(f, "Savings  {repair}% of the most for repair, and {links}% for visitors")?;
        }
        let disk = match disk {
            DiskState::Good => "good",
            DiskState::LosingBlocks | DiskState::RefusingWrites
                if self.count("holder_unreadable_blocks") > Some(0) =>
            {
                "ALARM: it will not read some blocks, which may be intact. They are served again \
                 once it does. Check the disk and its cable, and keep what is on it"
            }
            DiskState::LosingBlocks => {
                "ALARM: damaged blocks in the last day. Repair replaces them. If this goes on, \
                 run `lanternshelf server retire`, and then replace the disk"
            }
            DiskState::RefusingWrites => {
                "ALARM: it refuses writes, or loses them. Blocks are still served. Check the disk"
            }
            DiskState::Slow => {
                "ALARM: it is too slow, so new blocks go to other servers. If this goes on, run \
                 `lanternshelf server retire`, and then replace the disk"
            }
            DiskState::NotAnswering => {
                "ALARM: it hangs or cannot be read, so the server stays out of the roster. Check the disk"
            }
        };
        write!(f, "Disk     {disk}")?;
        self.alarms().iter().try_for_each(|alarm| write!(f, "\nServer   ALARM: {alarm}"))
    }
}
