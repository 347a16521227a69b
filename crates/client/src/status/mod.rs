//! What a running client says about itself.

mod allowance;
mod notice;
mod slow_line;

use std::{collections::BTreeSet, time::Duration};

use serde::{Deserialize, Serialize};
use shelf_net::{
    lane::{Lane, WARM_LINKS},
    obstacle::{NO_BBR, Obstacle, Obstacles},
    roster::PassState,
};

pub use self::{
    allowance::Allowance,
    notice::{Argument, Notice},
};
use crate::{
    Client, FetchError, PublishError,
    carrier::{self, GuardChanges, Hold, Outage},
    wallet::DrawState,
};

/// Below these, a few spies or one observer can cover most paths.
const CROWD_SERVERS_MIN: usize = 100;
const CROWD_OPERATORS_MIN: usize = 30;
/// With fewer online, so few start in the same seconds that the time of a request at launch
/// points to its reader about one time in three.
const LAUNCH_CROWD_MIN: u64 = 1 << 16;
/// For how long a client whose fetches use no visit warns of a request at launch.
const LAUNCH: Duration = Duration::from_secs(180);
/// Stewards' clocks and ours may differ by this much without anyone being wrong.
const CLOCK_SLACK: Duration = Duration::from_secs(3600);
/// Stewards sign hourly, so a connected client's newest lists are never this old.
const LISTS_AGE_MAX: Duration = Duration::from_secs(24 * 3600);
/// How long a client must have been running before old lists mean anything.
const CATCH_UP: Duration = Duration::from_secs(600);
const UNANSWERED_IN_A_TAB: &str = "offline: none of the network's servers answers. If other \
    websites work, Lanternshelf may be blocked here: use bridges. Otherwise try later, or get a \
    newer copy of this page";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    Connecting,
    Online,
    Offline,
    Busy,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub pid: u32,
    pub lane: Lane,
    /// Whether a fetch can start now.
    pub ready: bool,
    /// Whether the lane has had its time to come up in full since the start.
    pub settled: bool,
    pub state: State,
    /// Whether the client was started so that it opens no connection.
    #[serde(default)]
    pub offline: bool,
    pub circuits: usize,
    /// File bytes a second that a fetch can get now.
    #[serde(default)]
    pub down_bytes_per_second: u64,
    /// For how much longer that is more than the lane's rate. A guard may end it sooner.
    #[serde(default)]
    pub fast_seconds_left: u64,
    /// For how much longer a visit uses data, even one that makes no fetch faster.
    #[serde(default)]
    pub visit_seconds_left: u64,
    /// The hold of the `field` lane that is on, or that waits for its mark.
    #[serde(default)]
    pub hold: Option<Hold>,
    /// Whether the client goes without visits.
    #[serde(default)]
    pub steady: bool,
    /// Why the client lacks its lane, or part of it.
    pub outage: Option<Outage>,
    /// How often the client has left a guard since it started, by reason.
    #[serde(default)]
    pub guard_changes: GuardChanges,
    pub servers: usize,
    pub socks5: Option<String>,
    pub http_proxy: Option<String>,
    /// How many guards its bridges lead to, if it connects only to bridges.
    pub bridged_guards: Option<usize>,
    /// What is wrong with its proxy, its bridges or its own line, as far as that is known.
    pub obstacles: Vec<Obstacle>,
    pub has_pass: bool,
    /// Whether the pass is current, or has some of its allowance left.
    pub can_publish: bool,
    /// Only for a reporter's pass.
    pub allowance: Option<Allowance>,
    pub too_small_to_hide_in: bool,
    /// Whether too few clients share its paths to hide a request that is made right at the start.
    #[serde(default)]
    pub launch_stands_out: bool,
    pub clock_wrong: bool,
    /// Whether the lane sends more than this system's TCP can over a distant, lossy path.
    pub needs_bbr: bool,
}

/// What only the program that started a client knows of it.
pub struct Setup<'a> {
    pub pid: u32,
    pub lane: Lane,
    pub steady: bool,
    pub bridged: bool,
    pub obstacles: &'a Obstacles,
    pub socks5: Option<String>,
    pub http_proxy: Option<String>,
    pub pass: Option<&'a shelf_format::PassKey>,
    /// Whether the lane is fast, and this system's TCP cannot keep its rate when packets are lost.
    pub lacks_bbr: bool,
}

impl<'a> Setup<'a> {
    /// With no process, proxy or pass.
    pub fn reader(lane: Lane, steady: bool, bridged: bool, obstacles: &'a Obstacles) -> Self {
        let (pid, socks5, http_proxy, pass, lacks_bbr) = Default::default();
        Self { pid, lane, steady, bridged, obstacles, socks5, http_proxy, pass, lacks_bbr }
    }
}

impl Status {
    /// `settled_for` is how long ago its lane first came up in full.
    pub fn of(client: &Client, setup: Setup, settled_for: Option<Duration>) -> Self {
        let (carrier, pass) = (client.carrier(), setup.pass);
        let allowance = client.wallet().map(Allowance::of);
        let (link, directory) = (carrier.status(), carrier.directory());
        let roster = directory.current();
        let operators: BTreeSet<_> = roster.members().map(|member| member.operator).collect();
        let caught_up = link.ready && settled_for > Some(CATCH_UP);
        let [fast_seconds_left, visit_seconds_left] =
            [carrier.visit_for_fetches(), carrier.visit()]
                .map(|visit| visit.map_or(0, |it| it.time_left().as_secs_f64().ceil() as u64));
        Self {
            pid: setup.pid,
            lane: setup.lane,
            ready: link.ready,
            settled: settled_for.is_some(),
            state: match link.state {
                carrier::State::Connecting => State::Connecting,
                carrier::State::Online => State::Online,
                carrier::State::Offline => State::Offline,
                carrier::State::Busy => State::Busy,
            },
            offline: carrier.stays_offline(),
            circuits: link.circuits,
            down_bytes_per_second: carrier.down_rate(),
            fast_seconds_left,
            visit_seconds_left,
            hold: carrier.hold(),
            steady: setup.steady,
            outage: link.outage,
            guard_changes: carrier.guard_changes(),
            servers: roster.len(),
            socks5: setup.socks5,
            http_proxy: setup.http_proxy,
            bridged_guards: setup.bridged.then(|| BTreeSet::from_iter(carrier.guards()).len()),
            // That a proxy fails to reach some guard is no news while others answer.
            obstacles: if link.ready && !setup.bridged {
                Vec::new()
            } else {
                setup.obstacles.list()
            },
            has_pass: pass.is_some(),
            can_publish: match &allowance {
                Some(allowance) => allowance.left_bytes > 0,
                None => pass.is_some_and(|pass| roster.pass(pass) == PassState::Current),
            },
            allowance,
            too_small_to_hide_in: directory.network().private
                || roster.len() < CROWD_SERVERS_MIN
                || operators.len() < CROWD_OPERATORS_MIN,
            launch_stands_out: match fast_seconds_left {
                // A steady circuit's middle leaves only 16 guards, however large the crowd is.
                0 => link.ready && settled_for < Some(LAUNCH),
                _ => carrier.crowd() < Some(LAUNCH_CROWD_MIN),
            },
            clock_wrong: clock_wrong(carrier.host().unix_time(), directory.signed_at(), caught_up),
            needs_bbr: setup.lacks_bbr && !directory.network().private,
        }
    }

    /// The address of its proxy, of either kind.
    pub fn proxy(&self) -> Option<&str> {
        self.socks5.as_deref().or(self.http_proxy.as_deref())
    }

    /// What the user should know, each with a next step. The page shows them too, so no flags.
    pub fn warnings(&self) -> Vec<String> {
        self.notices().into_iter().map(|it| it.text).collect()
    }

    /// The [warnings](Self::warnings), with their codes.
    pub fn notices(&self) -> Vec<Notice> {
        let small = format!(
            "this network of {} servers is too small or too private to hide in. Do not rely on it \
             for anonymity",
            self.servers
        );
        let (code, few) = match self.fast_seconds_left {
            0 => ("warning-few-on-paths", "share your paths"),
            _ => ("warning-few-in-network", "use this network"),
        };
        let launch = Notice::new(code, format!("too few people {few} {TO_HIDE_A_LAUNCH}"));
        let stale_pass = "the network does not accept this pass. Ask a steward for the current one";
        let has_stale_pass = self.has_pass && !self.can_publish && self.allowance.is_none();
        let has_few_bridges = self.bridged_guards.is_some_and(|it| it <= WARM_LINKS);
        let obstacles = self.obstacles.iter().filter(|_| self.ready).map(Notice::from);
        let has_trouble =
            self.has_slow_line() || self.outage.is_some() && self.state != State::Connecting;
        [
            (has_trouble, self.trouble_notice()),
            (
                self.too_small_to_hide_in,
                Notice::new("warning-small-network", small).with("count", self.servers),
            ),
            (has_few_bridges, Notice::new("warning-few-bridges", FEW_BRIDGES)),
            (self.launch_stands_out, launch),
            (self.clock_wrong, Notice::new("warning-clock", CLOCK_WRONG)),
            (self.needs_bbr, Notice::new("warning-no-bbr", NO_BBR)),
            (has_stale_pass, Notice::new("warning-stale-pass", stale_pass)),
        ]
        .into_iter()
        .filter(|(applies, _)| *applies)
        .map(|(_, warning)| warning)
        .chain(obstacles)
        .chain(self.allowance_warnings())
        .collect()
    }

    /// Whether its own connection cannot carry its lane.
    pub fn has_slow_line(&self) -> bool {
        self.outage == Some(Outage::SlowLine)
    }

    /// The allowance's warnings. On a line that is too slow, the stewards are not to blame.
    pub fn allowance_warnings(&self) -> Vec<Notice> {
        let Some(Allowance { mut balance, .. }) = self.allowance else { return Vec::new() };
        if self.has_slow_line() && balance.supply == DrawState::Unreachable {
            balance.supply = DrawState::Drawing;
        }
        balance.notices()
    }

    /// An operation's error as one message for the user.
    pub fn explain(&self, error: &(dyn std::error::Error + 'static)) -> String {
        self.blame(error).map_or_else(|| causes_of(error).join(": "), |it| it.text)
    }

    /// What is wrong with the connection, if that is why an operation failed.
    pub fn blame(&self, error: &(dyn std::error::Error + 'static)) -> Option<Notice> {
        let causes = causes_of(error);
        // By their words, since a transparent wrapper hides an error's type.
        let offline = [FetchError::Offline.to_string(), PublishError::Offline.to_string()];
        let is_offline = offline.iter().any(|it| causes.contains(it));
        match self.outage {
            _ if self.offline && is_offline => Some(self.trouble_notice()),
            Some(Outage::SlowLine) if slow_line::explains(&causes) => Some(self.trouble_notice()),
            // The transfer knows only that nothing came, and the links know why.
            Some(_) if !self.ready && is_offline => {
                let trouble = self.trouble_notice();
                let text = format!("nothing has come for 60 s; {trouble}");
                Some(Notice::new("warning-nothing-has-come", text).with("reason", trouble))
            }
            _ => None,
        }
    }

    /// Why a client lacks its lane, with a next step.
    pub fn trouble(&self) -> String {
        self.trouble_notice().text
    }

    fn trouble_notice(&self) -> Notice {
        let trouble = self.connection_trouble();
        if !self.clock_wrong {
            return trouble;
        }
        // Lanternshelf does not mind a wrong clock, but Tor does.
        trouble.above(Notice::new("warning-clock", CLOCK_WRONG))
    }

    fn connection_trouble(&self) -> Notice {
        let obstacles = Vec::from_iter(self.obstacles.iter().map(|it| &*it.text)).join("; ");
        match self.outage {
            _ if self.offline => Notice::new(
                "warning-started-offline",
                "offline: the client was started without the network, so only kept stories can be \
                 read. To go online, stop it and start it again",
            ),
            Some(Outage::SlowLine) => slow_line::notice(self.lane),
            Some(Outage::Full)
                if self.ready && self.hold.is_some_and(|it| it.begins_in.is_zero()) =>
            {
                Notice::new(
                    "warning-no-room-for-field",
                    "the servers or your connection lack the room for the field lane, so transfers are \
                 slower for now. The client tries again within ten minutes",
                )
            }
            Some(Outage::Full) if self.lane.is_fast() => Notice::new(
                "warning-no-room-for-lane",
                "network busy: servers have no room for this lane, and fast lanes give way to \
                 readers. Try later, or use a slower lane",
            ),
            Some(Outage::Full) if self.lane == Lane::Pocket || self.state == State::Busy => {
                Notice::new(
                    "warning-no-room",
                    "network busy: servers have no room for more clients. Try later",
                )
            }
            Some(Outage::Full) => Notice::new(
                "warning-lowered",
                "servers are short of room, so this client runs at a lower rate for now. It goes back \
                 to its own by itself",
            ),
            Some(Outage::NoPath) => Notice::new(
                "warning-no-path",
                "offline: your connection works and a guard answers, but no server behind it does. \
                 Try later; if it lasts, tell a steward",
            ),
            // A tab has no home, proxy or network file of its own.
            Some(Outage::GuardsGone) if cfg!(target_family = "wasm") => {
                Notice::new("warning-tab-unanswered", UNANSWERED_IN_A_TAB)
            }
            // A proxy that refuses every target, or shows a portal, looks the same.
            Some(Outage::GuardsGone) if self.proxy().is_none() => Notice::new(
                "warning-guards-gone",
                "offline: the guards in your network file have gone or changed, or something turns \
                 connections to them away. Try later, or get a newer network file. Bridges, a \
                 proxy or a new home also give this client other guards",
            ),
            Some(Outage::OtherVersion) => Notice::new(
                "warning-other-version",
                "offline: the network's servers run another version of Lanternshelf, which this \
                 one cannot talk to. Try later if they are being upgraded, or get their version",
            ),
            _ if !obstacles.is_empty() => {
                let each = self.obstacles.iter().map(Notice::from).reduce(Notice::above);
                Notice::new("warning-obstructed", format!("offline: {obstacles}"))
                    .with("obstacles", each.unwrap_or_default())
            }
            _ if self.bridged_guards.is_some() => Notice::new(
                "warning-no-bridge-answers",
                "offline: no bridge answers. If your connection works, they may be blocked here, so \
                 get others",
            ),
            _ if self.proxy().is_some() => Notice::new(
                "warning-proxy-unanswered",
                "offline: no guard answers through the proxy. Check that the proxy works; if it \
                 does, get a newer network file",
            ),
            _ if cfg!(target_family = "wasm") => {
                Notice::new("warning-tab-unanswered", UNANSWERED_IN_A_TAB)
            }
            _ => Notice::new(
                "warning-no-guard-answers",
                "offline: no guard answers. If your connection works, the network may be blocked \
                 here (use bridges, or a proxy such as Tor) or your network file may be too old. \
                 If all of this client's own guards are down, bridges, a proxy or a new home give \
                 it others",
            ),
        }
    }
}

/// An error's words, and then those of each of its causes.
pub fn causes_of(error: &(dyn std::error::Error + 'static)) -> Vec<String> {
    std::iter::successors(Some(error), |error| error.source()).map(ToString::to_string).collect()
}

const FEW_BRIDGES: &str = "few bridges: yours lead to fewer than three guards, so one block or \
    fault can cut you off. Get more, from other volunteers";
const TO_HIDE_A_LAUNCH: &str = "to hide a request at launch: someone who watches your line and \
    runs a server could match it to your start. Wait a few minutes before you open anything \
    sensitive";

const CLOCK_WRONG: &str = "clock wrong: this computer's date disagrees with the stewards'. Set the \
    date and time; if they are right, your server list is old, so get a new network file";

fn clock_wrong(now: Duration, signed_at: Duration, caught_up: bool) -> bool {
    now + CLOCK_SLACK < signed_at || (caught_up && now.saturating_sub(signed_at) > LISTS_AGE_MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_lists_blame_the_clock_only_once_the_client_has_caught_up() {
        let hours = |count: u64| Duration::from_secs(count * 3600);
        assert!(clock_wrong(hours(98), hours(100), false));
        assert!(!clock_wrong(hours(99), hours(100), true));
        assert!(!clock_wrong(hours(900), hours(100), false));
        assert!(clock_wrong(hours(900), hours(100), true));
    }
}
