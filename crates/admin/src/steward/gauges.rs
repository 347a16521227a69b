//! A steward's metrics: what `steward status` finds, as counts and whole percents.
//!
//! Whoever collects them keeps their history. So they name no server, operator or pass, and the room
//! is too coarse to date a publish. None follows reads. `packaging/alerts.yml` has rules for them.

use std::{
    io,
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use prometheus_client::{
    encoding::text,
    metrics::{family::Family, gauge::Gauge},
    registry::Registry,
};
use shelf_net::roster::House;

use super::{
    Folder,
    remote::Remote,
    shortfalls::Shortfalls,
    status::{self, Status},
};
use crate::metrics::{PREFIX, StartTime};

/// They are gathered this often in a grace period, so usually once a minute.
const ROUNDS_PER_GRACE: u32 = 5;
/// A round that is this late has hung, and the last one's figures no longer count.
const DELAY_MAX: Duration = Duration::from_secs(180);

type Labels = Vec<(&'static str, String)>;

/// A clone is a handle to the same.
#[derive(Clone)]
pub struct Gauges {
    started: StartTime,
    /// The status, if the last try gave one, and until when it counts.
    latest: Arc<Mutex<Option<(Status, Instant)>>>,
}

/// One answer to a scrape.
struct Page(Registry);

impl Gauges {
    pub fn new() -> Self {
        Self { started: StartTime::now(), latest: Arc::default() }
    }

    /// Gathers on a beat of its own. It waits for stewards that hang, which a scrape could not.
    pub fn keep_fresh(&self, folder: Folder, grace: Duration) -> io::Result<()> {
        let latest = self.latest.clone();
        let pause = (grace / ROUNDS_PER_GRACE).max(Duration::from_secs(1));
        let gather = move || {
            loop {
                let status = Remote::unchecked(&folder).and_then(|remote| status::gather(&remote));
                let until = Instant::now() + pause + DELAY_MAX;
                *latest.lock().expect("no holder panics") = status.ok().map(|it| (it, until));
                thread::sleep(pause);
            }
        };
        thread::Builder::new().name("metrics".into()).spawn(gather).map(drop)
    }

    /// As OpenMetrics text.
    pub fn text(&self) -> String {
        let mut page = Page(Registry::with_prefix(format!("{PREFIX}_steward")));
        self.started.register(&mut page.0);
        let latest = self.latest.lock().expect("no holder panics");
        let latest = latest.as_ref().filter(|it| Instant::now() < it.1).map(|it| &it.0);
        let is_ready = latest.is_some_and(|it| it.caught_up);
        page.one("ready", "1 while it has caught up and can tell its status", is_ready.into());
        if let Some(status) = latest {
            page.add_stewards(status);
            page.add_fleet(status);
            page.add_shortfalls(&status.shortfalls);
        }
        let mut metrics = String::new();
        text::encode(&mut metrics, &page.0).expect("a string takes any text");
        metrics
    }
}

impl Page {
    fn add_stewards(&mut self, status: &Status) {
        self.one("stewards", "Stewards of the network", status.stewards as u64);
        let help = "Stewards that answer, this one included";
        self.one("stewards_answering", help, status.stewards_heard as u64 + 1);
        self.one("problems", "Reasons why `steward status` fails", status.problems.len() as u64);
        let help = "1 while it drops nobody, because it doubts its own connection";
        self.one("doubting", help, status.doubt.is_some().into());
        self.one("applications", "Applications that wait", status.applications as u64);
    }

    fn add_fleet(&mut self, status: &Status) {
        let of = |house: House| vec![("house", house.to_string())];
        let servers = House::ALL.into_iter().flat_map(|house| {
            ["present", "overdue", "silent", "waiting"].map(|standing| {
                let labels = [of(house), vec![("standing", standing.to_owned())]].concat();
                (labels, status.count(house, standing) as u64)
            })
        });
        self.many("servers", "Admitted servers", servers);
        let help = "1 while losing a tenth of the servers could destroy files";
        self.one("files_at_risk", help, status.is_unsafe.into());
        if let Some(room) = status.room {
            self.one("room_used_percent", "Of what publishes may fill", room.percent_used());
            self.one(
                "room_short",
                "1 when it is time to find disks",
                status.is_short_of_room().into(),
            );
        }

        let lanes = || status.bandwidth.iter().map(|(house, lanes)| (of(*house), lanes));
        let used = lanes().map(|(house, it)| (house, it.percent_used()));
        self.many("bandwidth_used_percent", "At the peak of today and yesterday", used);
        let short = lanes().map(|(house, it)| (house, it.is_short().into()));
        self.many("bandwidth_short", "1 when it is time to admit more", short);
        let visits = status.worth.visits_an_hour.iter().map(|(house, it)| (of(*house), *it));
        self.many("whole_visits_an_hour", "What the listed rates can carry", visits);
    }

    fn add_shortfalls(&mut self, found: &Shortfalls) {
        let help = "Blocks with under three copies, rounded up";
        self.one("blocks_short_percent", help, found.short_percent);
        let help = "Holders that have yet to give or to restore spare copies";
        self.one("holders_owing_spares", help, found.holders_owing_spares() as u64);
        let help = "1 while the fleet has too few holders for spare copies";
        self.one("too_small_for_spares", help, found.has_no_spares.into());
        let help = "Holders that do not say whether copies are short";
        self.one("holders_unknown", help, found.holders_unknown() as u64);
        self.one(
            "publishes_refused",
            "1 while the network is full",
            found.are_publishes_refused.into(),
        );
    }

    fn one(&mut self, name: &str, help: &str, value: u64) {
        let gauge: Gauge = Gauge::default();
        gauge.set(value as i64);
        self.0.register(name, help, gauge);
    }

    fn many(&mut self, name: &str, help: &str, values: impl Iterator<Item = (Labels, u64)>) {
        let family = Family::<Labels, Gauge>::default();
        values.for_each(|(labels, value)| _ = family.get_or_create(&labels).set(value as i64));
        self.0.register(name, help, family);
    }
}
