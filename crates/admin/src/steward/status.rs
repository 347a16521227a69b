//! `steward status`: the roster as this steward sees it, and what needs a person's attention.

use std::{collections::BTreeMap, fmt::Write as _, io::Write as _};

use anyhow::Result;
use data_encoding::HEXLOWER;
use serde::Serialize;
use shelf_net::{
    identity::ServerId,
    roster::{Directory, House, Member, PassState, Standing},
};
use shelf_server::steward::Report;

use super::{orders::pass_id, remote::Remote};

#[derive(Serialize)]
struct Status {
    fingerprint: String,
    stewards: usize,
    #[serde(flatten)]
    report: Report,
    passes: Vec<PassStatus>,
    servers: Vec<ServerStatus>,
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
    points: u16,
    standing: &'static str,
    /// Stewards that list exactly these details.
    votes: usize,
    /// Whether this steward is among them.
    ours: bool,
}

pub fn show(remote: &Remote, all: bool, json: bool) -> Result<()> {
    let status = Status::of(&remote.directory()?, &remote.id(), remote.report()?);
    let text = if json { serde_json::to_string(&status)? + "\n" } else { status.to_text(all)? };
    Ok(std::io::stdout().write_all(text.as_bytes())?)
}

impl Status {
    fn of(directory: &Directory, me: &ServerId, report: Report) -> Self {
        let (network, roster) = (directory.network(), directory.current());
        let mut votes = BTreeMap::<ServerId, Vec<(Member, bool)>>::new();
        let mut passes = BTreeMap::new();
        for list in directory.lists() {
            let ours = network.steward(me) == Some(list.steward());
            for (member, _) in list.members() {
                votes.entry(member.id()).or_default().push((*member, ours));
            }
            passes.extend(list.passes().iter().map(|(key, _)| (*key, roster.pass(key))));
        }
        let servers = votes.iter().map(|(id, votes)| {
            let member = roster.admitted(id).unwrap_or(&votes[0].0);
            let agreeing = || votes.iter().filter(|(listed, _)| listed == member);
            ServerStatus {
                card: member.contact.to_string(),
                house: member.house,
                operator: HEXLOWER.encode(&member.operator.0),
                points: member.points,
                standing: match roster.standing(id) {
                    Standing::Present => "present",
                    Standing::Silent => "silent",
                    Standing::Stranger => "minority",
                },
                votes: agreeing().count(),
                ours: agreeing().any(|(_, ours)| *ours),
            }
        });
        let passes = passes.iter().map(|(key, state)| PassStatus {
            id: pass_id(key),
            state: match state {
                PassState::Current => "current",
                PassState::Retired => "retired",
                PassState::Unknown => "minority",
            },
        });
        Self {
            fingerprint: network.fingerprint(),
            stewards: network.stewards.len(),
            report,
            passes: passes.collect(),
            servers: servers.collect(),
        }
    }

    fn to_text(&self, all: bool) -> Result<String> {
        let Report { caught_up, doubt, missing, stewards_heard } = &self.report;
        let state = match doubt {
            _ if !caught_up => "catching up, and signing nothing yet".to_owned(),
            Some(doubt) => format!("dropping nobody, because {doubt}"),
            None => "watching".to_owned(),
        };
        let mut text = format!("network   {}\nsteward   {state}\n", self.fingerprint);
        writeln!(text, "stewards  {} of {} answer", stewards_heard + 1, self.stewards)?;
        for house in House::ALL {
            let count = |standing| {
                self.servers
                    .iter()
                    .filter(|it| it.house == house && it.standing == standing)
                    .count()
            };
            writeln!(text, "{house:9} {} present, {} silent", count("present"), count("silent"))?;
        }
        writeln!(text, "overdue   {missing} present servers do not answer this steward")?;
        for PassStatus { id, state } in &self.passes {
            writeln!(text, "pass      {id} {state}")?;
        }
        let notable =
            |it: &&ServerStatus| all || it.standing != "present" || it.votes < self.stewards;
        for server in self.servers.iter().filter(notable) {
            let ServerStatus { card, house, operator, points, standing, votes, ours } = server;
            let us = if *ours { "" } else { ", not this one" };
            writeln!(
                text,
                "server    {card} {standing}, {house}, operator {operator}, {points} points, \
                 listed by {votes} of {} stewards{us}",
                self.stewards
            )?;
        }
        Ok(text)
    }
}
