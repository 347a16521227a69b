//! What a visitor waits for the page's calls, on the simulator's clock and with 80 ms round trips.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use parking_lot::Mutex;
use rand::Rng;
use serde_json::{Value, json};
use shelf_client::{Client, Draft, Feeds, Kind, Progress, feeds};
use shelf_format::FileKey;
use shelf_net::{errand::Errand, lane::Lane};
use shelf_reading::{Receiver, Room};
use shelf_sim::{Cluster, ClusterSpec, Conditions, World, cluster::SimClient};
use tokio::time::{Instant, sleep};

use crate::{Reader, leak, zipped};

/// What a person takes to type a word or to choose a file.
pub const THINKING: Duration = Duration::from_secs(4);

/// A fleet, and a count of the bytes that clients have asked its couriers for.
pub struct Fleet {
    pub cluster: Cluster,
    pub publisher: SimClient,
    asked_bytes: Arc<AtomicU64>,
}

/// A visitor with the page open.
pub struct Tab {
    pub client: SimClient,
    pub feeds: Feeds,
    room: Arc<Room>,
}

#[derive(Default)]
struct Saved(Mutex<Vec<u8>>);

impl Receiver for Saved {
    async fn take(&self, bytes: &[u8]) {
        self.0.lock().extend(bytes);
    }

    async fn wait_after(&self, _: &shelf_reading::Refusal) {}
}

impl Fleet {
    pub async fn start(world: &World, servers: usize) -> Self {
        let slots = (40_000 / servers).max(400);
        let spec = ClusterSpec { servers, slots, ..ClusterSpec::default() };
        let cluster = Cluster::start(world, spec);
        let asked_bytes = Arc::new(AtomicU64::new(0));
        let publisher = cluster.client(Lane::Newsroom).await;
        Self { cluster, publisher, asked_bytes }
    }

    pub async fn publish(&self, name: &str, kind: Kind, content: &[u8]) -> FileKey {
        let draft = Draft::new(name, kind);
        self.publisher.publish(draft, content, &Progress::default()).await.unwrap()
    }

    pub async fn publish_noise(&self, size: usize) -> FileKey {
        self.publish("noise", Kind::File, &self.cluster.world.random_bytes(size)).await
    }

    pub async fn publish_leak(&self, files: usize) -> FileKey {
        let stream = leak::stream(files, &mut self.cluster.world.rng());
        self.publish("leak", Kind::Folder, &stream).await
    }

    /// A zip of so many `members` of 20 KB.
    pub async fn publish_zip(&self, members: usize) -> FileKey {
        let member = |at| (format!("scan {at:05}.jpg"), self.cluster.world.random_bytes(20_000));
        let members = Vec::from_iter((0..members).map(member));
        let members = Vec::from_iter(members.iter().map(|(name, it)| (&name[..], &it[..])));
        self.publish("scans.zip", Kind::File, &zipped(&members)).await
    }

    /// Ends the publishing, moves the machines apart, and starts to count.
    pub fn go_wide(&self) {
        self.publisher.machine.kill();
        self.cluster.world.set_conditions(Conditions {
            delay: Duration::from_millis(40),
            spread: Duration::ZERO,
            jitter: Duration::from_millis(6),
            ..Conditions::default()
        });
        for server in &self.cluster.servers {
            let asked_bytes = self.asked_bytes.clone();
            server.set_onlooker(Arc::new(move |errand, answer| {
                if let (Errand::Read { len, .. }, None) = (errand, answer) {
                    asked_bytes.fetch_add(u64::from(*len), Relaxed);
                }
            }));
        }
    }

    /// The count since the last call.
    pub fn take_asked_bytes(&self) -> u64 {
        self.asked_bytes.swap(0, Relaxed)
    }

    /// A new visitor, once its visit has lasted for `age`.
    pub async fn tab(&self, age: Duration) -> Tab {
        let world = &self.cluster.world;
        let client =
            self.cluster.visitor(world.machine(None), Lane::Reader, None, world.rng().random());
        let feeds = Feeds::start(&client, feeds::Settings::for_lane(Lane::Reader));
        let room = Room::new(Reader(Client::clone(&client), feeds.clone()));
        sleep(age).await;
        Tab { client, feeds, room }
    }
}

impl Tab {
    pub async fn call(&self, name: &str, body: Value) -> Value {
        let answer = self.room.clone().call(name, &body.to_string()).await;
        serde_json::from_str(&answer.unwrap()).unwrap()
    }

    pub async fn open(&self, key: &FileKey) -> Value {
        self.call("open", json!({ "key": key.expose_text() })).await["item"].take()
    }

    /// The first screen of the folder `entry`, or of the top.
    pub async fn list(&self, item: &Value, entry: &Value) -> Vec<Value> {
        let wanted = json!({ "item": item, "entry": entry, "filter": "", "from": 0 });
        self.call("files", wanted).await["rows"].as_array().unwrap().clone()
    }

    /// The first results, and then their snippets. Returns how many there were.
    pub async fn search(&self, item: &Value, words: &str) -> usize {
        let found = self.call("search", json!({ "item": item, "words": words })).await;
        let results = found["results"].as_array().unwrap();
        let entries = Vec::from_iter(results.iter().map(|it| &it["file"]["entry"]));
        self.call("snippets", json!({ "item": item, "entries": entries, "words": words })).await;
        entries.len()
    }

    pub async fn download(&self, item: &Value, entry: &Value) -> Vec<u8> {
        let choice = serde_json::from_value(json!({ "item": item, "entry": entry })).unwrap();
        let download = self.room.download(&choice).await.unwrap();
        let saved = Saved::default();
        download.send(&self.room, &saved).await.unwrap();
        saved.0.into_inner()
    }
}

/// What a visitor does. It waits from the key on, or after [`THINKING`] only for the last step.
#[derive(Clone, Copy, Debug)]
pub enum Task {
    Fetch,
    Download { thinks: bool },
    Search { thinks: bool },
    ListSubfolder,
    ReadMember { thinks: bool },
}

impl Task {
    /// Does it as visitor `number`, and gives the wait.
    async fn run(self, tab: &Tab, key: &FileKey, number: usize) -> Duration {
        let mut began = Instant::now();
        let mut think = async |thinks| {
            if thinks {
                sleep(THINKING).await;
                began = Instant::now();
            }
        };
        match self {
            Self::Fetch => drop(tab.client.fetch_bytes(key).await.unwrap()),
            Self::Download { thinks } => {
                let item = tab.open(key).await;
                think(thinks).await;
                tab.download(&item, &Value::Null).await;
            }
            Self::Search { thinks } => {
                let item = tab.open(key).await;
                think(thinks).await;
                assert_eq!(tab.search(&item, &leak::word(100 + 37 * number as u32)).await, 10);
            }
            Self::ListSubfolder => {
                let item = tab.open(key).await;
                let rows = tab.list(&item, &Value::Null).await;
                tab.list(&item, &rows[number * 7 % rows.len()]["entry"]).await;
            }
            Self::ReadMember { thinks } => {
                let item = tab.open(key).await;
                let rows = tab.list(&item, &Value::Null).await;
                think(thinks).await;
                tab.download(&item, &rows[number * 7 % rows.len()]["entry"]).await;
            }
        }
        began.elapsed()
    }
}

fn setting(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

/// `SEED`, `SERVERS`, `VISITORS`, `EARLIER` (visitors), `AGE` (of the visits, in seconds), and `FILES` (of the leak)
/// change the setting, and `ONLY` picks rows by their names.
#[test]
#[ignore = "a measurement"]
fn table() {
    World::run(setting("SEED", 1) as u64, async |world| {
        let fleet = Fleet::start(&world, setting("SERVERS", 60)).await;
        let only = std::env::var("ONLY").unwrap_or_default();
        let mut rows = Vec::new();
        if "file".contains(&only) {
            for size in [10_000, 200_000, 700_000, 1 << 20, 1_900_000] {
                let key = fleet.publish_noise(size).await;
                let downloads = [false, true].map(|thinks| Task::Download { thinks });
                for task in [Task::Fetch].into_iter().chain(downloads) {
                    rows.push((format!("file of {size}"), key.clone(), task));
                }
            }
        }
        if only == "fetch" {
            for size in [30_000, 200_000, 600_000, 1 << 20, 1_400_000] {
                rows.push((
                    format!("file of {size}"),
                    fleet.publish_noise(size).await,
                    Task::Fetch,
                ));
            }
        }
        if "leak".contains(&only) {
            let files = setting("FILES", 1000);
            let key = fleet.publish_leak(files).await;
            let searches = [false, true].map(|thinks| Task::Search { thinks });
            for task in searches.into_iter().chain([Task::ListSubfolder]) {
                rows.push((format!("leak of {files}"), key.clone(), task));
            }
        }
        if "zip".contains(&only) {
            for members in [60, 900] {
                let key = fleet.publish_zip(members).await;
                for task in [false, true].map(|thinks| Task::ReadMember { thinks }) {
                    rows.push((format!("zip of {members}"), key.clone(), task));
                }
            }
        }
        fleet.go_wide();
        // Couriers get ready for visits once they have met one.
        let earlier = join_all((0..setting("EARLIER", 0)).map(|_| fleet.tab(THINKING * 5))).await;
        earlier.iter().for_each(|tab| tab.client.machine.kill());
        sleep(THINKING * 5).await;
        println!("{:<48}median    p90  worst  KB asked", "");
        for (name, key, task) in rows {
            let age = Duration::from_secs(setting("AGE", 8) as u64);
            let waits = measure(&fleet, &key, task, age, setting("VISITORS", 16)).await;
            let at = |percent: usize| waits[(waits.len() - 1) * percent / 100].as_secs_f64();
            let asked = fleet.take_asked_bytes() / waits.len() as u64 / 1000;
            let name = format!("{name}: {task:?}");
            println!("{name:<48}{:>6.2}{:>7.2}{:>7.2}{asked:>10}", at(50), at(90), at(100));
        }
    });
}

/// The waits of so many new `visitors` at about this `age` of their visits, shortest first.
pub async fn measure(
    fleet: &Fleet,
    key: &FileKey,
    task: Task,
    age: Duration,
    visitors: usize,
) -> Vec<Duration> {
    let visit = async |number| {
        let offset = || Duration::from_millis(fleet.cluster.world.rng().random_range(0..4000));
        sleep(offset()).await;
        let tab = fleet.tab(if age.is_zero() { age } else { age + offset() }).await;
        let wait = task.run(&tab, key, number).await;
        sleep(THINKING).await;
        tab.client.machine.kill();
        wait
    };
    let mut waits = join_all((0..visitors).map(visit)).await;
    waits.sort();
    waits
}
