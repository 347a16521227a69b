//! Failures to connect whose cause lies before the server.

use std::{collections::BTreeMap, io, sync::Arc};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::identity::ServerId;

#[derive(
    Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error,
)]
#[error("{text}")]
pub struct Obstacle {
    pub text: String,
    /// Whether it stops every connection until the user acts.
    pub is_lasting: bool,
    /// The page's message for it, if it has one, and that message's arguments.
    #[serde(skip)]
    pub code: Option<&'static str>,
    #[serde(skip)]
    pub args: Vec<(&'static str, String)>,
}

/// What stopped the last dial of each server. Clones share it.
#[derive(Clone, Default)]
pub struct Obstacles(Arc<Mutex<BTreeMap<ServerId, Obstacle>>>);

impl Obstacle {
    pub fn passing(text: impl Into<String>) -> io::Error {
        io::Error::other(Self { text: plain(&text.into()), ..Self::default() })
    }

    /// A passing one that the page can tell in any language.
    pub fn coded(code: &'static str, args: &[(&'static str, &str)], text: &str) -> io::Error {
        let args = args.iter().map(|(name, value)| (*name, plain(value))).collect();
        io::Error::other(Self { text: plain(text), is_lasting: false, code: Some(code), args })
    }

    pub fn bridge_misleads(site: &str) -> io::Error {
        let text = format!("the bridge at {site} answers, but does not lead to its guard");
        Self::coded("warning-bridge-misleads", &[("site", site)], &text)
    }

    pub fn of(error: &io::Error) -> Option<&Self> {
        error.get_ref()?.downcast_ref()
    }
}

/// A stranger's certificate or answer may be quoted in `text`.
fn plain(text: &str) -> String {
    text.replace(|it: char| !matches!(it, ' '..='~'), "?")
}

impl Obstacles {
    /// Takes in a dial's outcome. If one proxy or line `serves_all`, one success shows that it works.
    pub fn note<T>(&self, to: ServerId, outcome: &io::Result<T>, serves_all: bool) {
        let mut obstacles = self.0.lock();
        match outcome.as_ref().map_err(Obstacle::of) {
            Err(Some(obstacle)) => _ = obstacles.insert(to, obstacle.clone()),
            Ok(_) if serves_all => obstacles.clear(),
            _ => _ = obstacles.remove(&to),
        }
    }

    /// Each one once.
    pub fn list(&self) -> Vec<Obstacle> {
        let mut all = Vec::from_iter(self.0.lock().values().cloned());
        all.sort_unstable();
        all.dedup();
        all
    }
}

pub const NO_BBR: &str = "TCP BBR is not allowed here, so fast links can fail on paths that lose \
                          packets. On Linux, set net.ipv4.tcp_congestion_control=bbr with sysctl";
