//! The local page: a second way into the running client, for people who do not use a terminal.
//!
//! It listens on loopback only, and not before the first `lanternshelf open`.

mod api;
mod assets;
mod cleaning;
mod gate;
mod notices;
mod overview;
mod owner;
mod peer;
mod picker;
mod posting;
mod publishing;
mod settings;
mod stream;
mod transfers;
mod unfinished;
mod waiting;

use std::{
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use axum::{Extension, Router};
use hyper::server::conn::http1;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use parking_lot::Mutex;
use shelf_format::printable::printable_path;
use shelf_net::host::Pool;
use shelf_reading::{Room, names, random_id};
use shelf_sdk::{Service, source::Steps};
use tokio::{
    net::TcpListener,
    sync::{OnceCell, Semaphore},
    time::sleep,
};
use zeroize::Zeroizing;

use self::{gate::Gate, peer::Caller, publishing::Reviewed, transfers::Transfers};

/// Other users can connect too, and must not use up the client's descriptors.
const CONNECTIONS_MAX: usize = 128;
const REQUEST_PATIENCE: Duration = Duration::from_secs(30);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// The client's page, started on first use.
#[derive(Default)]
pub struct Page(OnceCell<Arc<Site>>);

/// All that the page remembers. It is in memory only, and ends with the client.
struct Site {
    service: Arc<Service>,
    gate: Gate,
    room: Arc<Room>,
    transfers: Transfers,
    /// What the user was last shown a summary of, and so may publish.
    reviewed: Mutex<Option<Reviewed>>,
    /// How far the latest summary has come.
    steps: Mutex<Steps>,
    save_folder: Mutex<PathBuf>,
    /// Each running download in the browser holds a clone.
    browser_downloads: Arc<()>,
    /// And of this, as does each video, picture or text that is on its way.
    streams: Arc<()>,
    waiting: waiting::Waiting,
}

impl Page {
    /// A link that lets one browser tab in, once.
    pub async fn link(
        &self,
        service: &Arc<Service>,
        save_folder: PathBuf,
    ) -> Result<Zeroizing<String>> {
        let site = self.0.get_or_try_init(|| Site::start(service.clone())).await?;
        site.save_in(save_folder).await;
        Ok(site.gate.link())
    }
}

impl Site {
    async fn start(service: Arc<Service>) -> Result<Arc<Self>> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await;
        let listener = listener.context("cannot listen on 127.0.0.1. Check that loopback is up")?;
        let address = listener.local_addr()?;
        let site = Arc::new(Self {
            room: Room::new(owner::Local(service.clone())),
            service,
            gate: Gate::new(address),
            transfers: Transfers::default(),
            reviewed: Mutex::default(),
            steps: Mutex::default(),
            save_folder: Mutex::default(),
            browser_downloads: Arc::default(),
            streams: Arc::default(),
            waiting: Default::default(),
        });
        site.service.host().spawn(Pool::Work, site.clone().serve(listener, address));
        Ok(site)
    }

    /// The home remembers the folder, for the next start and for finding unfinished saves.
    async fn save_in(&self, folder: PathBuf) {
        self.save_folder.lock().clone_from(&folder);
        let home = self.service.home().clone();
        // A full home must not keep the user from choosing another disk.
        let _ = self.service.host().blocking(move || home.choose_save_folder(&folder)).await;
    }

    async fn serve(self: Arc<Self>, listener: TcpListener, local: SocketAddr) {
        let (routes, places) = (api::routes(&self), Arc::new(Semaphore::new(CONNECTIONS_MAX)));
        loop {
            let Ok((socket, remote)) = listener.accept().await else {
                sleep(ACCEPT_RETRY).await;
                continue;
            };
            let Ok(place) = places.clone().try_acquire_owned() else { continue };
            let _ = socket.set_nodelay(true);
            let routes: Router = routes.clone().layer(Extension(Caller { remote, local }));
            let connection = http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(REQUEST_PATIENCE)
                .serve_connection(TokioIo::new(socket), TowerToHyperService::new(routes));
            self.service.host().spawn(Pool::Work, async move {
                let _ = connection.await;
                drop(place);
            });
        }
    }
}

/// A folder as people know it, with their home as `~`.
fn familiar(folder: &Path) -> String {
    match std::env::home_dir().and_then(|home| folder.strip_prefix(home).ok()) {
        Some(inside) => printable_path(&Path::new("~").join(inside)),
        None => printable_path(folder),
    }
}

/// A time as the page takes it.
fn unix_seconds(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
}
