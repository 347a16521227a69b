//! A steward's folder: its key, its settings, the network file, and all that it has seen and signed.

use std::{
    fs, io,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use log::LevelFilter;
use serde::{Deserialize, Serialize};
use shelf_net::{
    identity::{Identity, ServerId},
    records,
    roster::{Directory, Member, NetworkFile},
};
use shelf_runtime::{RecordsAt, files};
use shelf_server::mint::Ledger;
use shelf_server::steward::{
    Application, FleetUsage, Journal, Queue, QueueRecord, Queued, Records, Request,
};

const SETTINGS: &str = "steward.toml";
const IDENTITY: &str = "identity.key";
const ROSTER: &str = "roster.toml";
const RECORDS: &str = "records.json";
const RECORDS_VERSION: u32 = 2;
const JOURNAL: &str = "decisions";
const QUEUE: &str = "applications";
const LEDGER: &str = "passes.ledger";
const LOG: &str = "steward.log";

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub listen: SocketAddr,
    /// Relative to the steward's folder.
    #[serde(default = "default_network")]
    pub network: PathBuf,
    #[serde(default = "default_log_level")]
    pub log_level: LevelFilter,
    // Off, so that no port is open unless it is asked for. Turn it on to be told of trouble. There is
    // no gain to measure (journal/package-and-alerts.md).
    pub metrics: Option<SocketAddr>,
    // Off, since the loss of a tenth can then destroy files until the blocks have moved. A fivefold
    // growth takes a fifth less time with it. Turn it on only if a step cannot settle for lack
    // of the servers that wait (journal/growing-in-steps.md).
    #[serde(default)]
    pub grow_at_once: bool,
}

/// `records.json`.
#[derive(Serialize, Deserialize)]
struct Saved<T> {
    version: u32,
    records: T,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Stored {
    days: Vec<FleetUsage>,
    silent_since: Vec<(ServerId, u64)>,
    moving_since: Vec<(ServerId, u64)>,
    moving_to: Vec<(ServerId, SocketAddr)>,
    /// Format version 1 had the queue here.
    #[serde(skip_serializing)]
    queue: OldQueue,
    /// And the servers that the steward had voted to revoke by itself.
    #[serde(skip_serializing)]
    unordered: Vec<Member>,
}

#[derive(Default, Deserialize)]
struct OldQueue {
    last_number: u64,
    waiting: Vec<OldQueued>,
}

#[derive(Deserialize)]
struct OldQueued {
    number: u64,
    id: ServerId,
    received: u64,
    application: OldApplication,
}

#[derive(Deserialize)]
struct OldApplication {
    #[serde(flatten)]
    request: Request,
    operator: String,
    note: String,
}

#[derive(Clone)]
pub struct Folder(PathBuf);

impl Settings {
    pub fn new(listen: SocketAddr) -> Self {
        Self {
            listen,
            network: default_network(),
            log_level: default_log_level(),
            metrics: None,
            grow_at_once: false,
        }
    }

    fn to_toml(&self) -> Result<String> {
        let network = self.network.to_str().context("the network file's path must be Unicode")?;
        Ok(format!(
            "# Where this steward listens. Others dial the address in the network file.\n\
             listen = \"{}\"\n\n\
             # The network file, relative to this folder.\n\
             network = {}\n\n\
             # error, warn, info or debug\n\
             log_level = \"{}\"\n\n\
             # Serves Prometheus metrics at /metrics. It must be a loopback address.\n\
             {}\n\n\
             # Lets every admitted server join at once. Losing a tenth may then destroy files.\n\
             {}grow_at_once = true\n",
            self.listen,
            toml::Value::from(network),
            self.log_level.as_str().to_lowercase(),
            match self.metrics {
                Some(address) => format!("metrics = \"{address}\""),
                None => "# metrics = \"127.0.0.1:9741\"".to_owned(),
            },
            if self.grow_at_once { "" } else { "# " },
        ))
    }
}

fn default_network() -> PathBuf {
    "network.toml".into()
}

fn default_log_level() -> LevelFilter {
    LevelFilter::Info
}

impl Folder {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn log_path(&self) -> PathBuf {
        self.0.join(LOG)
    }

    /// Never replaces a key.
    pub fn create(&self, settings: &Settings, identity: &Identity) -> Result<()> {
        ensure!(
            !self.0.join(IDENTITY).exists(),
            "{} already holds a key. Choose another folder with --dir",
            self.0.display()
        );
        files::create_private_dir(&self.0)?;
        files::write_secret(&self.0.join(SETTINGS), settings.to_toml()?)?;
        files::write_identity(&self.0.join(IDENTITY), identity)
    }

    pub fn settings(&self) -> Result<Settings> {
        let path = self.0.join(SETTINGS);
        ensure!(
            path.exists(),
            "{} is not a steward's folder. Check --dir, or run `lanternshelf steward init`",
            self.0.display()
        );
        files::read_toml(&path)
    }

    pub fn identity(&self) -> Result<Identity> {
        files::read_identity(&self.0.join(IDENTITY))
    }

    pub fn network_path(&self) -> Result<PathBuf> {
        Ok(self.0.join(self.settings()?.network))
    }

    /// The network, with the newest roster on this disk.
    pub fn directory(&self) -> Result<Directory> {
        let path = self.network_path()?;
        ensure!(
            path.exists(),
            "{} is missing. Run `lanternshelf steward found`, or copy the network's file there",
            path.display()
        );
        crate::roster::load(&path, &self.0.join(ROSTER))
    }

    /// Whether no roster that this steward saved is left, as after a restore.
    pub fn is_blank(&self) -> bool {
        files::read_network(&self.0.join(ROSTER)).is_err()
    }

    pub fn save(&self, file: &NetworkFile) -> Result<()> {
        files::write_secret(&self.0.join(ROSTER), file.to_toml())
    }

    /// The fleet's daily totals, and some dates. Damage stops nothing.
    pub fn records(&self) -> Records {
        let Stored { days, silent_since, moving_since, moving_to, .. } = self.stored();
        Records {
            days,
            silent_since: silent_since.into_iter().collect(),
            moving_since: moving_since.into_iter().collect(),
            moving_to: moving_to.into_iter().collect(),
        }
    }

    pub fn save_records(&self, records: &Records) -> Result<()> {
        let Records { days, silent_since, moving_since, moving_to } = records.clone();
        let (silent_since, moving_since) =
            (Vec::from_iter(silent_since), Vec::from_iter(moving_since));
        let moving_to = Vec::from_iter(moving_to);
        let records = Stored { days, silent_since, moving_since, moving_to, ..Stored::default() };
        files::write_secret(
            &self.0.join(RECORDS),
            serde_json::to_vec(&Saved { version: RECORDS_VERSION, records })?,
        )
    }

    /// The votes and the tables.
    pub fn journal(&self) -> Result<records::Saved<Journal>> {
        self.shared_records(JOURNAL)
    }

    /// The applications, and those of an older format that are yet to be added. Volunteers can
    /// apply again, so damage stops nothing.
    pub fn queue(&self) -> Result<(records::Saved<Queue>, Vec<QueueRecord>)> {
        let path = self.0.join(QUEUE);
        let open = || records::Saved::open(Arc::new(RecordsAt(path.clone())));
        let queue = open().or_else(|error| {
            log::warn!("{QUEUE} cannot be read, so the queue starts empty: {error}");
            fs::remove_file(&path).and_then(|()| open())
        });
        let queue = queue.with_context(|| format!("cannot use {}", path.display()))?;
        // Version 0.6 could leave the file with its first byte alone, or with part of the queue.
        let is_carried = !queue.was_cut_short() && path.metadata().is_ok_and(|it| it.len() > 1);
        let OldQueue { last_number, waiting } =
            if is_carried { OldQueue::default() } else { self.stored().queue };
        let old = waiting.into_iter().map(|OldQueued { number, id, received, application }| {
            let OldApplication { request, operator, note } = application;
            QueueRecord::Queued(Queued {
                number,
                id,
                received,
                application: Application { request, operator, note },
            })
        });
        Ok((
            queue,
            (last_number > 0)
                .then(|| QueueRecord::Dropped(vec![last_number]))
                .into_iter()
                .chain(old)
                .collect(),
        ))
    }

    /// The servers that a version before 0.6 had voted to revoke by itself.
    pub fn unordered(&self) -> Vec<ServerId> {
        self.stored().unordered.iter().map(Member::id).collect()
    }

    fn stored(&self) -> Stored {
        let Ok(bytes) = fs::read(self.0.join(RECORDS)) else { return Stored::default() };
        match serde_json::from_slice(&bytes) {
            Ok(Saved { version: 1..=RECORDS_VERSION, records }) => records,
            _ => {
                log::warn!("{RECORDS} cannot be read, so the fleet's trends start afresh");
                Stored::default()
            }
        }
    }

    /// The keys that sign reporters' tokens, and what they have signed.
    pub fn ledger(&self) -> Result<records::Saved<Ledger>> {
        self.shared_records(LEDGER)
    }

    /// Opens a file whose contents the other stewards have too.
    fn shared_records<S: records::State>(&self, name: &str) -> Result<records::Saved<S>> {
        let path = self.0.join(name);
        let saved = records::Saved::open(Arc::new(RecordsAt(path.clone()))).with_context(|| {
            format!(
                "cannot use {}. If you delete it, it is fetched again from the other stewards",
                path.display()
            )
        })?;
        if saved.was_cut_short() {
            log::warn!(
                "{name} was cut short, by a crash or by damage. What it lacks is fetched from the \
                 other stewards, so check that they run"
            );
        }
        Ok(saved)
    }

    /// Forgets the saved roster, and keeps the key.
    pub fn wipe(&self) -> Result<()> {
        match fs::remove_file(self.0.join(ROSTER)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error)
                .with_context(|| format!("cannot erase the roster in {}", self.0.display())),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_keeps_its_settings_and_never_loses_its_key() {
        let path = tempfile::tempdir().unwrap();
        let folder = Folder::new(path.path());
        let network = "a \"shared\"\\file.toml".into();
        let settings = Settings { network, ..Settings::new("[::1]:7".parse().unwrap()) };
        folder.create(&settings, &Identity::from_seed([1; 32])).unwrap();
        assert!(folder.create(&settings, &Identity::from_seed([2; 32])).is_err());
        assert_eq!(folder.settings().unwrap(), settings);
        assert_eq!(folder.identity().unwrap().expose_seed(), &[1; 32]);
    }

    /// Version 0.5 wrote this, but for the id.
    #[test]
    fn the_queue_and_the_days_of_an_older_folder_are_read() {
        let path = tempfile::tempdir().unwrap();
        let folder = Folder::new(path.path());
        let text = r#"{"version":1,"records":{"queue":{"last_number":9,"waiting":[{"number":2,"id":ID,
            "received":1799415851,"application":{"address":"127.0.0.1:4212","capacity":null,
            "bandwidth":125000000,"operator":"heron","note":""}}],"granted":[]},"days":[{"at":1799366400,
            "servers":11,"room":{"total":9,"used":0},"lanes":[{"total":4,"used":0},{"total":3,"used":0},
            {"total":2,"used":0}]}],"calendar":[[1799415843,1799415847]],"changes":[],
            "has_earlier_changes":true,"front_page_opposed":null}}"#;
        fs::write(path.path().join(RECORDS), text.replace("ID", &format!("{:?}", [7; 32])))
            .unwrap();
        // B1066: a full disk left this of the first start on 0.6.
        fs::write(path.path().join(QUEUE), [1]).unwrap();
        assert_eq!(folder.queue().unwrap().1.len(), 2);
        fs::remove_file(path.path().join(QUEUE)).unwrap();
        let [QueueRecord::Dropped(used), QueueRecord::Queued(queued)] =
            &folder.queue().unwrap().1[..]
        else {
            panic!("one application waits");
        };
        assert_eq!(
            (&used[..], queued.number, queued.application.request.bandwidth),
            (&[9][..], 2, 125_000_000)
        );
        let records = Records { silent_since: [(queued.id, 5)].into(), ..folder.records() };
        folder.save_records(&records).unwrap();
        assert_eq!((folder.records(), records.days.len()), (records.clone(), 1));
    }
}
