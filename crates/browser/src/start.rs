//! Starts the client from the site's network file and what the browser has kept.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::RemoteHandle};
use shelf_client::{
    Client,
    carrier::{Carrier, FastRecord, Settings},
};
use shelf_crypto::PASSPHRASE_CHARS_MIN;
use shelf_net::{
    bridge::Line,
    host::Host,
    lane::Lane,
    obstacle::Obstacles,
    roster::{BadNetwork, House, NetworkFile},
    time::{Instant, sleep},
};
use wasm_bindgen::prelude::*;
use zeroize::Zeroizing;

use crate::{
    platform::Browser,
    ration,
    record::{BRIDGES, KEPT, Kept, ROSTER},
    storage::Storage,
};

/// So the record's length does not show other local files whether it has any.
const BRIDGES_CHARS_MIN: usize = 8192;
/// Timers drive all saving, so that it shows no demand. A tab gets no warning before it is closed.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const ROSTER_INTERVAL: Duration = Duration::from_secs(60);

#[wasm_bindgen(js_namespace = lantern)]
extern "C" {
    #[wasm_bindgen(js_name = networkFile)]
    fn network_file() -> String;
}

pub struct Choices {
    pub lane: Lane,
    /// Whether to do without a visit.
    pub steady: bool,
    pub bridges: Vec<Line>,
    /// Whether the reader has just chosen them. If not, any that the passphrase keeps are newer.
    pub are_bridges_new: bool,
    /// Whether to fail, rather than connect directly.
    pub needs_bridges: bool,
    /// Seals what is kept. Without one, a page that was opened from the disk keeps nothing.
    pub passphrase: Option<Zeroizing<String>>,
}

/// Hangs up when it is dropped.
pub struct Running {
    pub client: Client,
    pub obstacles: Obstacles,
    /// A line for each bridge that it uses.
    pub bridges: String,
    /// Its id.
    pub network: Vec<u8>,
    _saving: RemoteHandle<()>,
}

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("this copy of the reader has a damaged network file: {0}")]
    Network(#[from] BadNetwork),
    #[error("no guard of this network has a web address. Use a bridge, or the installed program")]
    NoWebAddress,
    #[error("none of these bridges leads to a guard of this network")]
    ForeignBridges,
    #[error("no bridges are kept")]
    NoBridges,
    #[error("the passphrase needs at least {PASSPHRASE_CHARS_MIN} characters")]
    ShortPassphrase,
    #[error("that is not the passphrase that this browser's guards are kept under")]
    WrongPassphrase,
    #[error("what this browser has kept is damaged. Clear this page's data to get new guards")]
    Damaged,
    #[error(
        "this browser cannot store anything now. Go on without a passphrase, and paste any bridges"
    )]
    NoStorage,
}

pub async fn start(choices: Choices) -> Result<Running, StartError> {
    let Choices { lane, steady, bridges, are_bridges_new, needs_bridges, passphrase } = choices;
    let mut file = NetworkFile::parse(&network_file())?;
    let storage =
        Storage::open(&file.network.id, passphrase.as_deref().map(String::as_str)).await?;
    let kept = storage.get_or(KEPT, Kept::new).await?;
    let saved = storage.get_or(ROSTER, String::new).await?;
    if !saved.is_empty() {
        file = file.merged_with(NetworkFile::parse(&saved).map_err(|_| StartError::Damaged)?);
    }
    let bridges = match storage.get::<String>(BRIDGES).await? {
        Some(kept) if !are_bridges_new && !kept.trim().is_empty() => {
            Line::find_all(&kept).map_err(|_| StartError::Damaged)?
        }
        _ => bridges,
    };
    if needs_bridges && bridges.is_empty() {
        return Err(StartError::NoBridges);
    }
    let (directory, obstacles) = (file.directory(), Obstacles::default());
    let (roster, bridged) = (directory.current(), Vec::from_iter(bridges.iter().map(Line::guard)));
    let mut guards = roster.admitted_in(House::Guard).iter().map(|guard| guard.id());
    match bridged.is_empty() {
        true => {
            guards.find(|id| directory.web_address(id).is_some()).ok_or(StartError::NoWebAddress)?
        }
        false => guards.find(|id| bridged.contains(id)).ok_or(StartError::ForeignBridges)?,
    };
    let lines = Vec::from_iter(bridges.iter().map(Line::to_string)).join("\n");
    if passphrase.is_some() {
        let padded = || format!("{lines:BRIDGES_CHARS_MIN$}");
        storage.update(BRIDGES, |kept| (are_bridges_new || kept.is_none()).then(padded)).await?;
    }
    // Bridges bring their own guards.
    let owns_guards = bridged.is_empty();
    let storage = Arc::new(storage);
    let ledger = storage.clone();
    let settings = Settings {
        book_scouting: Box::new(move |day| ration::book_scouting(ledger.clone(), day).boxed()),
        guards: kept.guards.clone(),
        bridged,
        by_web: true,
        fast_record: (!steady).then_some(kept.visits),
        ..Settings::new(lane, directory.clone(), *kept.secret)
    };
    let browser = Browser {
        directory,
        bridges: bridges.into(),
        obstacles: obstacles.clone(),
        storage: storage.clone(),
    };
    let client = Client::start(Host::new(Arc::new(browser)), settings, None);
    let (saving, _saving) =
        keep_saved(storage, client.carrier().clone(), kept, owns_guards).remote_handle();
    wasm_bindgen_futures::spawn_local(saving);
    Ok(Running { client, obstacles, bridges: lines, network: file.network.id.to_vec(), _saving })
}

impl Kept {
    fn new() -> Self {
        Self {
            secret: shelf_crypto::random().into(),
            guards: Vec::new(),
            visits: FastRecord::default(),
        }
    }
}

/// Storage that is damaged meanwhile stops no reader. The next start reports it. What has been
/// erased meanwhile stays erased.
async fn keep_saved(storage: Arc<Storage>, carrier: Carrier, mut saved: Kept, owns_guards: bool) {
    let directory = carrier.directory();
    let (mut revision, mut roster_at) = (directory.revision(), Instant::now());
    loop {
        let guards = if owns_guards { carrier.guards() } else { saved.guards.clone() };
        let visits = carrier.fast_record().unwrap_or(saved.visits);
        if guards != saved.guards || visits != saved.visits {
            let change = |kept: Option<&Kept>| {
                let Kept { secret, guards: stored, visits: spent } = kept?;
                // Another secret shows that the page's data was cleared, to be rid of these guards.
                let is_news = *secret == saved.secret && guards != saved.guards;
                Some(Kept {
                    secret: secret.clone(),
                    guards: if is_news { &guards } else { stored }.clone(),
                    visits: spent.with_growth(saved.visits, visits),
                })
            };
            let _ = storage.update(KEPT, change).await;
            (saved.guards, saved.visits) = (guards, visits);
        }
        if roster_at.elapsed() >= ROSTER_INTERVAL && revision != directory.revision() {
            (revision, roster_at) = (directory.revision(), Instant::now());
            let _ = storage.update(ROSTER, |old| old.map(|_| directory.to_file().to_toml())).await;
        }
        sleep(CHECK_INTERVAL).await;
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.client.carrier().hang_up();
    }
}
