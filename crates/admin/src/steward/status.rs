//! `steward status`: the roster as this steward sees it, and what needs a person's attention.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Write as _,
    io::Write as _,
    time::UNIX_EPOCH,
};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use serde::Serialize;
use shelf_net::{
    identity::ServerId,
    roster::{Directory, House, Member, PassState, Poll, Standing, Subject, Zone},
};
use shelf_server::{
    steward::{Agenda, Distrust, ListGrants, Report, SurveyHolders, stop_key},
    version::Version,
};

use super::{
    advice::{Outlook, files_in},
    health::{self, Trouble},
    houses::HOUSE_SERVERS_MIN,
    orders::{front_page_name, in_zone, pass_id},
    overfill,
    remote::Remote,
    repair_time, safety,
    shortfalls::Shortfalls,
    succession::command_for,
    unpaid::UnpaidStatus,
    zones::ZoneStatus,
};
use crate::{volunteer::rough_rate, worth::FleetWorth};

/// Without `--all`, no more servers or zones than this are listed.
const SERVERS_SHOWN_MAX: usize = 20;

#[derive(Serialize)]
pub struct Status {
    fingerprint: String,
    pub stewards: usize,
    pub stewards_heard: usize,
    /// Whether the chain names this steward.
    is_steward: bool,
    pub caught_up: bool,
    pub doubt: Option<Distrust>,
    /// How many present servers are overdue.
    missing: usize,
    pub applications: usize,
    /// Always true. It stays for scripts that were written for 0.4.
    switched_over: bool,
    /// How many servers last ran each version.
    versions: BTreeMap<String, usize>,
    /// Why the command fails.
    pub problems: Vec<String>,
    /// Whether one of them is that losing a tenth of the servers could destroy files.
    #[serde(skip)]
    pub is_unsafe: bool,
    pub shortfalls: Shortfalls,
    front_page: Option<String>,
    /// In bytes.
    pub room: Option<Outlook>,
    /// The bytes of files that fit in the free room, after parity and copies.
    room_for_files: Option<u64>,
    /// How long ago the steward added up the room.
    room_age_seconds: Option<u64>,
    /// By house, in bytes a second.
    pub bandwidth: BTreeMap<House, Outlook>,
    pub worth: FleetWorth,
    unpaid: Vec<UnpaidStatus>,
    zones: Vec<ZoneStatus>,
    /// What to do.
    next: Vec<String>,
    steward_cards: Vec<StewardStatus>,
    passes: Vec<PassStatus>,
    servers: Vec<ServerStatus>,
}

#[derive(Serialize)]
struct StewardStatus {
    card: String,
    state: &'static str,
    version: Option<String>,
}

#[derive(Serialize)]
struct PassStatus {
    id: String,
    state: &'static str,
}

#[derive(Serialize)]
struct ServerStatus {
    card: String,
    house: House,
    operator: String,
    zone: Option<Zone>,
    points: u16,
    bandwidth: u64,
    /// Its peak rate, which is its bandwidth unless a faster port is listed.
    port: u64,
    standing: &'static str,
    is_new: bool,
    /// Whether it is silent, and no longer counts.
    is_away: bool,
    /// As it last told this steward.
    version: Option<String>,
    /// Stewards that back exactly these details: all of them, once it is decided.
    votes: usize,
    /// Whether this steward is among them.
    ours: bool,
}

type Versions = BTreeMap<ServerId, Version>;

pub fn show(remote: &Remote, all: bool, json: bool) -> Result<()> {
    let status = gather(remote)?;
    let text = if json { serde_json::to_string(&status)? + "\n" } else { status.to_text(all)? };
    std::io::stdout().write_all(text.as_bytes())?;
    ensure!(status.problems.is_empty(), "{}", status.problems.join(".\n"));
    Ok(())
}

/// Asks this steward, the others, and every holder.
pub fn gather(remote: &Remote) -> Result<Status> {
    let (agenda, directory, me) = (remote.agenda()?, remote.directory()?, remote.id());
    let (troubles, holders) = match directory.network().steward(&me) {
        Some(_) => (health::troubles(remote, &directory)?, remote.call(&SurveyHolders)??),
        None => Default::default(),
    };
    let shortfalls = Shortfalls::of(&directory.current(), &holders);
    let (report, versions) = (remote.report()?, remote.versions()?);
    let mut status =
        Status::of(&directory, &agenda, &me, &report, &versions, &troubles, shortfalls);
    let reporters = remote.call(&ListGrants { waiting: false })??;
    let stops = BTreeSet::from_iter(reporters.iter().map(|it| pass_id(&stop_key(&it.0))));
    status.passes.retain(|it| !stops.contains(&it.id));
    if let count @ 1.. = remote.call(&ListGrants { waiting: true })??.len() {
        status.next.push(format!(
            "{count} of this steward's votes on reporters' passes wait for a majority. Give the \
             others your `steward pass list`, for `steward pass accept --from FILE`"
        ));
    }
    if status.is_steward {
        let problems = [
            safety::problem(&directory.current(), &holders),
            repair_time::problem(&directory, &holders),
        ];
        status.is_unsafe = problems[0].is_some();
        status.next.splice(..0, problems.iter().flatten().cloned());
        status.next.extend(safety::advice(&directory));
        status.problems.extend(problems.into_iter().flatten());
    }
    Ok(status)
}

impl Status {
    fn of(
        directory: &Directory,
        agenda: &Agenda,
        me: &ServerId,
        report: &Report,
        versions: &Versions,
        troubles: &BTreeMap<ServerId, Trouble>,
        shortfalls: Shortfalls,
    ) -> Self {
        let room = Outlook::of_room(report)
            .map(|it| shortfalls.room_stripes.map_or(it, |stripes| it.up_to(stripes)));
        let (network, roster) = (directory.network(), directory.current());
        let steward_cards = network.stewards.iter().map(|steward| StewardStatus {
            card: steward.to_string(),
            state: match troubles.get(&steward.id) {
                _ if steward.id == *me => "this one",
                Some(Trouble::Down | Trouble::Unreachable(_)) => "does not answer",
                Some(Trouble::Blank | Trouble::CatchingUp) => "catching up",
                _ => "answers",
            },
            version: versions.get(&steward.id).map(Version::to_string),
        });
        let voted = agenda.votes.iter().filter_map(|it| match it.row.fact.subject() {
            Subject::Pass(key) => Some(key),
            _ => None,
        });
        let keys: BTreeSet<_> = roster.passes().map(|it| *it.0).chain(voted).collect();
        let passes = keys.iter().map(|key| PassStatus {
            id: pass_id(key),
            state: match roster.pass(key) {
                PassState::Current => "current",
                PassState::Retired => "retired",
                PassState::Unknown => "minority",
            },
        });
        let lanes = |house| Some((house, Outlook::of_lanes(report, house)?));
        let servers = servers(directory, agenda, me, report, versions);
        let mut counts = BTreeMap::<String, usize>::new();
        for version in servers.iter().filter_map(|server| server.version.clone()) {
            *counts.entry(version).or_default() += 1;
        }
        let mut status = Self {
            fingerprint: network.fingerprint(),
            stewards: network.stewards.len(),
            stewards_heard: report.stewards_heard.len(),
            is_steward: network.steward(me).is_some(),
            caught_up: report.caught_up,
            doubt: report.distrust,
            missing: report.overdue.len(),
            applications: report.applications,
            switched_over: true,
            versions: counts,
            problems: troubles.iter().map(|(id, trouble)| trouble.explain(id)).collect(),
            is_unsafe: false,
            front_page: roster.front_page().map(front_page_name),
            shortfalls,
            room,
            room_for_files: room.map(|it| files_in(it.free)),
            room_age_seconds: report.usage.map(|it| seconds_since(it.at)),
            bandwidth: House::ALL.into_iter().filter_map(lanes).collect(),
            worth: FleetWorth::of(&roster, network.grace),
            unpaid: report.unpaid.iter().map(UnpaidStatus::new).collect(),
            zones: ZoneStatus::all(roster.members()),
            next: Vec::new(),
            steward_cards: steward_cards.collect(),
            passes: passes.collect(),
            servers,
        };
        status.problems.extend(status.shortfalls.problems());
        status.problems.extend(status.unpaid.iter().filter_map(UnpaidStatus::problem));
        if status.is_steward && status.caught_up {
            let needs = status.needs(overfill::advice(directory, report));
            status.next = [needs, open_decisions(directory, agenda, me)].concat();
        }
        status
    }

    pub fn count(&self, house: House, standing: &str) -> usize {
        self.servers.iter().filter(|it| it.house == house && it.standing == standing).count()
    }

    /// Whether it is time to find disks.
    pub fn is_short_of_room(&self) -> bool {
        self.shortfalls.are_publishes_refused || self.room.is_some_and(|room| room.is_short())
    }

    /// What the fleet needs, most urgent first.
    fn needs(&self, overfill: Option<String>) -> Vec<String> {
        let mut next = Vec::new();
        if self.doubt == Some(Distrust::ManyMissing) {
            next.push(
                "Check this machine's connection. If the overdue servers are really gone, revoke \
                 them, which restores all three copies"
                    .into(),
            );
        }
        next.extend(self.problems.iter().cloned());
        if let Some(old) = self.versions.get(&Version::Other.to_string()) {
            next.push(format!("Ask the {old} servers that speak another protocol to upgrade"));
        }
        if self.is_short_of_room() {
            next.push(match (self.shortfalls.fuller_house, overfill) {
                (Some(house), _) => format!(
                    "Room is running out among the {house}s, and every block needs a copy there. \
                     Admit {house}s with disks, or have them enlarge theirs"
                ),
                (None, Some(overfill)) => overfill,
                (None, None) => "Room is running out. Find volunteers with disks".into(),
            });
        }
        for house in House::ALL {
            let count = self.count(house, "present");
            if count < HOUSE_SERVERS_MIN {
                next.push(format!("Admit {} more as {house}s", HOUSE_SERVERS_MIN - count));
            } else if self.bandwidth.get(&house).is_some_and(Outlook::is_short) {
                next.push(format!("The {house}s' bandwidth is running out. Admit more {house}s"));
            }
        }
        next.extend(self.zones.iter().filter_map(ZoneStatus::warning));
        if self.applications > 0 {
            next.push(format!("Review {} applications: `steward queue`", self.applications));
        }
        for PassStatus { id, .. } in self.passes.iter().filter(|pass| pass.state == "current") {
            next.push(format!(
                "WARNING: whoever has pass {} can fill the network, since it has no limit. Once \
                 seeding is done and reporters have their own: `steward pass retire {id}`",
                &id[..8]
            ));
        }
        next
    }

    fn to_text(&self, all: bool) -> Result<String> {
        let state = match self.doubt {
            _ if !self.is_steward => "not a steward: not added yet, or removed".to_owned(),
            _ if !self.caught_up => "catching up, and signing nothing yet".to_owned(),
            Some(distrust) => format!("dropping nobody, because {distrust}"),
            None => "watching".to_owned(),
        };
        let mut text = format!("network   {}\nsteward   {state}\n", self.fingerprint);
        if self.is_steward {
            writeln!(text, "stewards  {} of {} answer", self.stewards_heard + 1, self.stewards)?;
        }
        for StewardStatus { card, state, version } in &self.steward_cards {
            let state = if self.is_steward { state } else { "" };
            writeln!(text, "          {card} {state}{}", running(version.as_deref()))?;
        }
        for (version, count) in &self.versions {
            writeln!(text, "version   {count} servers run {version}")?;
        }
        for house in House::ALL {
            let [present, overdue, silent] =
                ["present", "overdue", "silent"].map(|standing| self.count(house, standing));
            write!(text, "{house:9} {present} present, {overdue} overdue, {silent} silent")?;
            match self.bandwidth.get(&house) {
                Some(lanes) => writeln!(text, "; at the peak, {}", outlook(lanes, rough_rate))?,
                None => writeln!(text)?,
            }
        }
        if let count @ 1.. = self.servers.iter().filter(|it| it.is_new).count() {
            writeln!(text, "new       {count} servers, until blocks have spread to them")?;
        }
        if let count @ 1.. = self.servers.iter().filter(|it| it.standing == "waiting").count() {
            writeln!(
                text,
                "waiting   {count} servers, which join in steps as the new ones settle"
            )?;
        }
        if let count @ 1.. = self.servers.iter().filter(|it| it.is_away).count() {
            writeln!(text, "away      {count} of the silent servers, which no longer count")?;
        }
        if self.shortfalls.has_no_spares {
            writeln!(text, "spares    no spare copies are given until there are over 27 holders")?;
        }
        let room = self.room.map(|room| {
            let files = outlook(&room, |bytes| ByteSize(files_in(bytes)).to_string());
            format!(
                "for files: {files}. With parity and copies, that is {} of disk. Measured {} ago",
                ByteSize(room.free),
                age_in_words(self.room_age_seconds.unwrap_or(0))
            )
        });
        writeln!(text, "room      {}", room.as_deref().unwrap_or("not measured yet"))?;
        writeln!(text, "{}", self.worth)?;
        self.unpaid.iter().try_for_each(|it| writeln!(text, "unpaid    {it}"))?;
        for zone in self.zones.iter().take(if all { usize::MAX } else { SERVERS_SHOWN_MAX }) {
            writeln!(text, "zone      {zone}")?;
        }
        let is_alone = |it: &&ServerStatus| it.zone.is_none() && it.standing != "minority";
        if let count @ 1.. = self.servers.iter().filter(is_alone).count() {
            writeln!(text, "zone      {count} servers have none, so each counts as its own")?;
        }
        writeln!(text, "overdue   {} present servers do not answer this steward", self.missing)?;
        writeln!(text, "front     {}", self.front_page.as_deref().unwrap_or("no front page"))?;
        for PassStatus { id, state } in &self.passes {
            writeln!(text, "pass      {id} {state}")?;
        }
        self.list_servers(&mut text, all)?;
        self.next.iter().try_for_each(|step| writeln!(text, "next      {step}"))?;
        Ok(text)
    }

    fn list_servers(&self, text: &mut String, all: bool) -> std::fmt::Result {
        let (stewards, old) = (self.stewards, Some(Version::Other.to_string()));
        let notable = |it: &&ServerStatus| {
            all || !["present", "waiting"].contains(&it.standing)
                || it.votes < stewards
                || it.version == old
        };
        let mut servers = self.servers.iter().filter(notable);
        for server in servers.by_ref().take(if all { usize::MAX } else { SERVERS_SHOWN_MAX }) {
            let ServerStatus {
                card,
                house,
                operator,
                zone,
                points,
                bandwidth,
                port,
                standing,
                is_new,
                is_away,
                version,
                votes,
                ours,
            } = server;
            let mut rate = rough_rate(*bandwidth);
            if port != bandwidth {
                write!(rate, " on a port of {}", rough_rate(*port))?;
            }
            let us = if *ours { "" } else { ", not this one" };
            let note = match (is_away, is_new) {
                (true, _) => ", away",
                (_, true) => ", new",
                _ => "",
            };
            writeln!(
                text,
                "server    {card} {standing}, {house}, operator {operator}{}, {points} points, \
                 {rate}, listed by {votes} of {stewards} stewards{us}{}{note}",
                in_zone(*zone),
                running(version.as_deref())
            )?;
        }
        match servers.count() {
            0 => Ok(()),
            more => writeln!(text, "          and {more} more, which --all shows"),
        }
    }
}

/// Every server that is admitted or that a steward votes for, with the overdue ones first.
fn servers(
    directory: &Directory,
    agenda: &Agenda,
    me: &ServerId,
    report: &Report,
    versions: &Versions,
) -> Vec<ServerStatus> {
    let (signer, roster) = (directory.network().steward(me), directory.current());
    let mut votes = BTreeMap::<ServerId, Vec<(Member, bool)>>::new();
    for vote in &agenda.votes {
        if let Some(it) = vote.row.fact.listing() {
            votes
                .entry(it.member.id())
                .or_default()
                .push((it.member, signer == Some(vote.steward.into())));
        }
    }
    let all = directory.network().stewards.len();
    votes.extend(agenda.table.listings().map(|it| (it.member.id(), vec![(it.member, true); all])));
    let overdue: BTreeSet<_> = report.overdue.iter().collect();
    let servers = votes.iter().map(|(id, votes)| {
        let member = &votes[0].0;
        let agreeing = || votes.iter().filter(|(listed, _)| listed == member);
        ServerStatus {
            card: member.contact.to_string(),
            house: member.house,
            operator: member.operator.to_string(),
            zone: member.zone,
            points: member.points,
            bandwidth: member.bandwidth,
            port: member.peak_rate(),
            is_new: roster.is_new(id),
            is_away: roster.is_away(id),
            standing: match roster.standing(id) {
                Standing::Present if overdue.contains(id) => "overdue",
                Standing::Present => "present",
                Standing::Silent => "silent",
                Standing::Stranger if roster.is_unheard(id) => "silent",
                Standing::Stranger if roster.is_waiting(id) => "waiting",
                Standing::Stranger => "minority",
            },
            version: versions.get(id).map(Version::to_string),
            votes: agreeing().count(),
            ours: agreeing().any(|(_, ours)| *ours),
        }
    });
    let mut servers: Vec<_> = servers.collect();
    servers.sort_by_key(|server| server.standing != "overdue");
    servers
}

/// What other stewards have decided or proposed, and this one has not.
fn open_decisions(directory: &Directory, agenda: &Agenda, me: &ServerId) -> Vec<String> {
    let (network, known) = (directory.network(), directory.known());
    let mut next = Vec::new();
    for (id, wanted) in Poll::new(&known).proposals() {
        let command = command_for(&network, wanted);
        next.push(match id == *me {
            true => format!("Ask the other stewards to run `steward change {command}`"),
            false => format!("Steward {id:?} asks you to run `steward change {command}`"),
        });
    }
    for id in network.stewards.iter().map(|steward| steward.id).filter(|id| id != me) {
        let signers = network.steward(me).zip(network.steward(&id));
        if let Some(count @ 1..) = signers.map(|(me, other)| agenda.to_second(me, other).len()) {
            next.push(format!(
                "Review {count} decisions of steward {id:?}: `steward second {id:?}`"
            ));
        }
    }
    next
}

/// The steward runs on this machine, so its dates are by this clock.
fn seconds_since(date: u64) -> u64 {
    UNIX_EPOCH.elapsed().map_or(0, |now| now.as_secs().saturating_sub(date))
}

fn age_in_words(seconds: u64) -> String {
    match seconds {
        ..120 => format!("{seconds} s"),
        _ => format!("{} minutes", seconds / 60),
    }
}

fn running(version: Option<&str>) -> String {
    version.map(|version| format!(", version {version}")).unwrap_or_default()
}

fn outlook(outlook: &Outlook, amount: impl Fn(u64) -> String) -> String {
    let Outlook { total, free, used_per_day, days_left } = *outlook;
    let trend = match (used_per_day, days_left) {
        (Some(rate), Some(days)) => {
            format!("{} less each day, none in {days} days", amount(rate.unsigned_abs()))
        }
        (Some(_), None) => "not falling".into(),
        (None, _) => "no trend yet".into(),
    };
    format!("{} of {} free, {trend}", amount(free), amount(total))
}
