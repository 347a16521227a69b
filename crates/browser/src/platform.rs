//! [`Platform`] in a browser's worker.

use std::{cell::Cell, io, sync::Arc, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use shelf_net::{
    bridge::{self, Line},
    host::{Accepted, Booking, Platform, Pool, Stream},
    identity::Contact,
    obstacle::{Obstacle, Obstacles},
    roster::{Directory, WebAddress},
    time::Instant,
    tls,
};

use crate::{ration, socket::Socket, storage::Storage, tasks};

/// A smaller step of the date is only a correction, or a browser's rounding.
const SLEEP_MIN: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(crate) struct Browser {
    pub directory: Directory,
    /// If there are any, nothing else is connected to.
    pub bridges: Arc<[Line]>,
    pub obstacles: Obstacles,
    pub storage: Arc<Storage>,
}

impl Browser {
    async fn connect(self, to: Contact) -> io::Result<Box<dyn Stream>> {
        let outcome = if self.bridges.is_empty() {
            let url = self.directory.web_address(&to.id).ok_or(io::ErrorKind::NotFound)?;
            self.through("guard", &url.to_string(), to).await
        } else {
            let through = |url| self.through("bridge", url, to);
            bridge::dial(&self.bridges, to.id, &self.obstacles, through).await
        };
        self.obstacles.note(to.id, &outcome, self.bridges.is_empty());
        outcome
    }

    /// An error names the site, and not a bridge's secret path.
    async fn through(&self, kind: &str, url: &str, to: Contact) -> io::Result<Box<dyn Stream>> {
        let url = url.parse::<WebAddress>().ok().filter(|it| self.directory.network().may_open(it));
        let url = url.ok_or_else(|| {
            let text = format!("a {kind} has no public HTTPS address");
            Obstacle::coded("warning-no-https", &[], &text)
        })?;
        // People quote errors, and a list of guards would identify them (R15).
        let bridge = (!self.bridges.is_empty()).then(|| url.host().to_string());
        let socket = Socket::open(&url.to_string()).await;
        let socket = socket.ok_or_else(|| out_of_reach(bridge.as_deref()))?;
        tls::dial(&to, None, socket).await.map_err(|_| misleading(bridge.as_deref()))
    }
}

/// Without a `bridge`, it is a guard's own website.
fn out_of_reach(bridge: Option<&str>) -> io::Error {
    let Some(site) = bridge else {
        let text = "a guard's website cannot be reached";
        return Obstacle::coded("warning-website-unreachable", &[], text);
    };
    let text = format!("the bridge at {site} cannot be reached");
    Obstacle::coded("warning-bridge-unreachable", &[("site", site)], &text)
}

fn misleading(bridge: Option<&str>) -> io::Error {
    let text = "a guard's website answers, but does not lead to its guard";
    let of_guard = || Obstacle::coded("warning-website-misleads", &[], text);
    bridge.map_or_else(of_guard, Obstacle::bridge_misleads)
}

impl Platform for Browser {
    fn spawn(&self, pool: Pool, task: BoxFuture<'static, ()>) {
        tasks::spawn(pool, task);
    }

    fn spawn_blocking(&self, job: Box<dyn FnOnce() + Send>) {
        tasks::push(Pool::Work, job);
    }

    fn dial(&self, to: &Contact) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        self.clone().connect(*to).boxed()
    }

    fn accept(&self) -> BoxFuture<'static, io::Result<Accepted>> {
        async { Err(io::ErrorKind::Unsupported.into()) }.boxed()
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        shelf_crypto::fill_random(bytes);
    }

    fn unix_time(&self) -> Duration {
        Duration::from_millis(js_sys::Date::now() as u64)
    }

    fn book_visit(&self, date: Duration) -> BoxFuture<'static, Option<Booking>> {
        ration::book(self.storage.clone(), date).boxed()
    }

    /// Only the date runs on while the machine sleeps, so a date that is put forward counts too.
    fn time_asleep(&self) -> Duration {
        thread_local! {
            static LAST: Cell<Option<(Instant, Duration)>> = Cell::default();
            static ASLEEP: Cell<Duration> = Cell::default();
        }
        let (now, date) = (Instant::now(), self.unix_time());
        let gained = LAST
            .replace(Some((now, date)))
            .map(|(then, old)| date.saturating_sub(old + (now - then)));
        ASLEEP.set(ASLEEP.get() + gained.filter(|it| *it >= SLEEP_MIN).unwrap_or_default());
        ASLEEP.get()
    }
}
