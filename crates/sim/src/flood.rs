//! One address that opens all the links and handshakes that it can, while honest readers arrive.
//!
//! The simulator's test and the benchmark on real processes both run it.

use std::time::Duration;

use futures::future::{join, join_all};
use shelf_client::{Client, carrier::Settings};
use shelf_format::FileKey;
use shelf_net::{
    entry,
    host::{Host, Pool, Purpose, Task},
    identity::Contact,
    lane::Lane,
    link::frame::{self, Kind, MODE_FAILOVER, NO_CIRCUIT},
    roster::{House, NetworkFile},
};
use tokio::{
    io::{AsyncWriteExt, copy, sink, split},
    time::{Instant, sleep, timeout},
};

/// How long a newcomer waits before it counts as shut out.
pub const PATIENCE: Duration = Duration::from_secs(30);
const SECOND: Duration = Duration::from_secs(1);

/// How hard one address tries. The last three are for each guard.
#[derive(Clone, Copy)]
pub struct Flood {
    /// Stock clients on the `desk` lane.
    pub desks: usize,
    /// Stock clients on the `reader` lane.
    pub readers: usize,
    /// Links that claim the reserve for clients whose guard has failed, and come straight back.
    pub links: usize,
    /// Connections that are opened and then say nothing.
    pub silent: usize,
    /// Loops that finish a handshake, hang up and dial again after `pause`.
    pub diallers: usize,
    pub pause: Duration,
}

/// A flood in progress, which ends when it is dropped.
pub struct Flooding {
    _clients: Vec<Client>,
    _tasks: Vec<Task>,
}

/// Starts a client with no pass.
pub fn client(host: &Host, network: &NetworkFile, lane: Lane) -> Client {
    Client::start(host.clone(), Settings::new(lane, network.directory(), host.random()), None)
}

impl Flood {
    /// Starts it from the address of `host`.
    pub fn start(self, host: &Host, network: &NetworkFile) -> Flooding {
        let lanes = [(Lane::Desk, self.desks), (Lane::Reader, self.readers)];
        let lanes = lanes.into_iter().flat_map(|(lane, count)| std::iter::repeat_n(lane, count));
        let mut tasks = Vec::new();
        for guard in network.directory().current().house(House::Guard).iter().map(|it| it.contact) {
            let links = (0..self.links).map(|_| hold_link(host.clone(), guard, self.pause));
            tasks.extend(links.map(|link| host.spawn_owned(Pool::Work, link)));
            let waits = [(10 * SECOND, self.silent), (self.pause, self.diallers)];
            for wait in waits.into_iter().flat_map(|(wait, count)| std::iter::repeat_n(wait, count))
            {
                let own = host.clone();
                tasks.push(host.spawn_owned(Pool::Work, async move {
                    loop {
                        let _connection = own.platform().dial(&guard).await;
                        sleep(wait).await;
                    }
                }));
            }
        }
        Flooding {
            _clients: lanes.map(|lane| client(host, network, lane)).collect(),
            _tasks: tasks,
        }
    }
}

async fn hold_link(host: Host, guard: Contact, pause: Duration) {
    let run = async || {
        let mut stream = host.dial(&guard, Purpose::ClientLink).await.ok()?;
        entry::enter(&host, &mut *stream, Lane::Reader).await.ok()?;
        let (mut down, mut up) = split(stream);
        let keep_alive = async {
            let mut batch = [&frame::header(Kind::Mode, NO_CIRCUIT, 1)[..], MODE_FAILOVER].concat();
            while up.write_all(&batch).await.is_ok() && up.flush().await.is_ok() {
                batch = vec![0];
                sleep(SECOND).await;
            }
        };
        let mut nowhere = sink();
        tokio::select! {
            biased;
            _ = copy(&mut down, &mut nowhere) => None::<()>,
            () = keep_alive => None,
        }
    };
    loop {
        run().await;
        sleep(pause.max(SECOND / 2)).await;
    }
}

/// Starts a reader on each host, one every `gap`, and keeps each for `stay`. Gives the time that
/// each took to join and fetch `key`, shortest first, with [`PATIENCE`] for those that never did.
pub async fn arrivals(
    hosts: &[Host],
    network: &NetworkFile,
    key: &FileKey,
    (gap, stay): (Duration, Duration),
) -> Vec<Duration> {
    let arrive = async |(index, host): (usize, &Host)| {
        sleep(gap * index as u32).await;
        let (reader, start) = (client(host, network, Lane::Reader), Instant::now());
        let fetched = timeout(PATIENCE, reader.fetch_bytes(key)).await;
        let wait = if matches!(fetched, Ok(Ok(_))) { start.elapsed() } else { PATIENCE };
        sleep(stay.saturating_sub(wait)).await;
        wait
    };
    let mut waits = join_all(hosts.iter().enumerate().map(arrive)).await;
    waits.sort();
    waits
}

/// Has each of `readers` fetch `key` over and over while `work` runs, and at least once. Gives the
/// time of every fetch, shortest first.
pub async fn fetching_during<T>(
    readers: &[Client],
    key: &FileKey,
    work: impl Future<Output = T>,
) -> (Vec<Duration>, T) {
    let is_done = std::cell::Cell::new(false);
    let read = async |reader: &Client| {
        let mut times = Vec::new();
        while times.is_empty() || !is_done.get() {
            let start = Instant::now();
            reader.fetch_bytes(key).await.expect("an admitted reader can fetch");
            times.push(start.elapsed());
        }
        times
    };
    let work = async { (work.await, is_done.set(true)).0 };
    let (times, outcome) = join(join_all(readers.iter().map(read)), work).await;
    let mut times = times.concat();
    times.sort();
    (times, outcome)
}
