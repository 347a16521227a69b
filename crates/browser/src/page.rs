//! What `site/calls.js` can ask of the client. The answers are `shelf_reading`'s, as on the local page.

use std::{
    ops::Range,
    pin::pin,
    rc::Rc,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use futures::{
    TryStreamExt,
    future::{Either, select},
    lock::Mutex,
};
use js_sys::{Array, Promise, Uint8Array};
use shelf_client::{
    Client, Feeds, feeds,
    status::{Setup, Status},
};
use shelf_format::feed::Address;
use shelf_net::{
    host::{Pool, Task},
    lane::Lane,
    obstacle::Obstacles,
    time::Instant,
    wire,
};
use shelf_reading::{Choice, Owner, Receiver, Refusal, Room, overview};
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::{JsFuture, future_to_promise};

use crate::{
    Choices, Running,
    failure::{Failure, error_of, value_of},
    record, storage,
};

/// Stories that arrive unasked may fill this much of a phone's memory.
const STORY_BYTES_MAX: u64 = 32 << 20;

#[wasm_bindgen]
extern "C" {
    /// As `site/saves.js` makes it.
    pub type Saver;

    #[wasm_bindgen(catch, method, js_name = take)]
    async fn pass_on(this: &Saver, bytes: Uint8Array) -> Result<(), JsValue>;
    #[wasm_bindgen(catch, method, js_name = takeContent)]
    async fn pass_content_on(
        this: &Saver,
        bytes: Uint8Array,
        start: f64,
        end: f64,
    ) -> Result<(), JsValue>;
    #[wasm_bindgen(method, js_name = waitAfter)]
    async fn stand_still(this: &Saver, failure: JsValue);
    #[wasm_bindgen(method, js_name = isKeeping)]
    fn keeps_parts(this: &Saver) -> bool;
    #[wasm_bindgen(method, js_name = has)]
    async fn has_part(this: &Saver, number: f64) -> JsValue;
    #[wasm_bindgen(method, js_name = countForKeeping)]
    async fn count_bytes(this: &Saver, bytes: usize);
    #[wasm_bindgen(method, js_name = keep)]
    async fn keep_part(this: &Saver, number: f64, part: Uint8Array);
    #[wasm_bindgen(method, js_name = recall)]
    async fn recall_part(this: &Saver, number: f64) -> JsValue;
}

/// A running client. Freeing it hangs up.
#[wasm_bindgen]
pub struct Reader {
    room: Arc<Room>,
    feeds: Feeds,
    running: Running,
    _settling: Task,
}

#[wasm_bindgen]
pub struct Download(Rc<shelf_reading::Download>, Arc<Room>);

/// Freeing it ends its fetch.
#[wasm_bindgen]
pub struct Stream(Rc<Mutex<shelf_reading::Parts>>);

struct Tab {
    client: Client,
    feeds: Feeds,
    obstacles: Obstacles,
    lane: Lane,
    steady: bool,
    bridged: bool,
    settled_at: Arc<OnceLock<Instant>>,
}

/// Each lane and its costs, as JSON.
#[wasm_bindgen]
pub fn lanes() -> String {
    serde_json::json!(Lane::ALL.map(overview::lane)).to_string()
}

/// The key of a passphrase. It takes a second and 64 MiB, so a worker of its own calls this.
#[wasm_bindgen]
pub fn stretch(passphrase: String, salt: &[u8]) -> Result<Vec<u8>, Failure> {
    let passphrase = zeroize::Zeroizing::new(passphrase);
    storage::check_length(&passphrase)?;
    Ok(shelf_crypto::stretch(&passphrase, salt).map_err(|_| crate::StartError::Damaged)?.to_vec())
}

#[wasm_bindgen(js_name = keptPartBytes)]
pub fn kept_part_bytes() -> f64 {
    shelf_reading::KEPT_PART_BYTES as f64
}

/// A tab's snapshot, with what other tabs have stored of its feeds and of `follows`.
#[wasm_bindgen(js_name = mergeSnapshots)]
pub fn merge_snapshots(own: &[u8], stored: &[u8], follows: &str) -> Vec<u8> {
    let mut snapshot = snapshot_in(own);
    snapshot.merge(snapshot_in(stored), &addresses(follows));
    wire::encode(&snapshot)
}

/// Follows must not be lost with a snapshot that this version cannot read.
fn snapshot_in(bytes: &[u8]) -> feeds::Snapshot {
    wire::decode(bytes).unwrap_or_default()
}

fn addresses(text: &str) -> Vec<Address> {
    Address::find_all(text).flatten().collect()
}

/// The bridges' lines in a message, without its other words.
#[wasm_bindgen(js_name = bridgeLines)]
pub fn bridge_lines(text: &str) -> Result<Vec<String>, Failure> {
    let lines = overview::bridges_in(text)?;
    Ok(lines.iter().map(ToString::to_string).collect())
}

#[wasm_bindgen]
impl Reader {
    /// `follows` is what [`follows`](Self::follows) gave for the client before this one.
    pub async fn start(
        lane: String,
        steady: bool,
        bridges: String,
        are_bridges_new: bool,
        needs_bridges: bool,
        passphrase: Option<String>,
        follows: String,
    ) -> Result<Reader, Failure> {
        let (lane, passphrase) = (lane.parse()?, passphrase.map(Into::into));
        let bridges = overview::bridges_in(&bridges)?;
        let running = crate::start(Choices {
            lane,
            steady,
            bridges,
            are_bridges_new,
            needs_bridges,
            passphrase,
        })
        .await?;
        let bridged = !running.bridges.is_empty();
        let (client, obstacles) = (running.client.clone(), running.obstacles.clone());
        let feeds = Feeds::start(&client, feeds::Settings::for_lane(lane));
        feeds.set_memory_bytes(STORY_BYTES_MAX);
        feeds.follow_all(&addresses(&follows))?;
        let settled_at = Arc::new(OnceLock::new());
        let (watched, settled) = (client.clone(), settled_at.clone());
        let _settling = client.carrier().host().spawn_owned(Pool::Work, async move {
            watched.ready().await;
            settled.get_or_init(Instant::now);
        });
        let tab =
            Tab { client, feeds: feeds.clone(), obstacles, lane, steady, bridged, settled_at };
        Ok(Self { room: Room::new(tab), feeds, running, _settling })
    }

    /// A line for each bridge that it uses.
    pub fn bridges(&self) -> String {
        self.running.bridges.clone()
    }

    /// The addresses that the reader has chosen to follow.
    pub fn follows(&self) -> String {
        let chosen = self.feeds.feeds().into_iter().filter(|feed| !feed.is_front_page);
        chosen.map(|feed| format!("{}\n", *feed.address.expose_text())).collect()
    }

    /// The follows and what is known of their entries, for `site/vault.js` to seal.
    pub fn snapshot(&self) -> Vec<u8> {
        wire::encode(&self.feeds.snapshot())
    }

    /// Adds `follows`, with what `snapshot` knows of them. Another tab may have changed one and not
    /// the other, and then `follows` counts.
    pub fn restore(&self, snapshot: &[u8], follows: &str) -> Result<(), JsError> {
        let wanted = addresses(&(self.follows() + follows));
        let mut snapshot = snapshot_in(snapshot);
        addresses(follows).into_iter().for_each(|address| snapshot.follow(address, None));
        self.feeds.restore(snapshot, Default::default())?;
        for address in addresses(&self.follows()).iter().filter(|it| !wanted.contains(it)) {
            self.feeds.unfollow(address);
        }
        Ok(())
    }

    /// What a sealed record of this network is stored under.
    #[wasm_bindgen(js_name = sealedName)]
    pub fn sealed_name(&self, name: &str) -> String {
        record::full_name(&self.running.network, true, name)
    }

    /// `starts` counts this tab's clients, so that the page takes a new one's stories for news.
    pub fn state(&self, kept: &str, starts: u32) -> String {
        self.room.state(kept, u64::from(starts) << 32).to_string()
    }

    pub fn call(&self, name: &str, body: &str, cancelled: Promise) -> Promise {
        until(cancelled, self.room.clone().call(name, body))
    }

    /// A picture's, film's or sound's type and bytes.
    pub fn media(&self, choice: &str, cancelled: Promise) -> Result<Promise, JsError> {
        let (room, choice) = (self.room.clone(), serde_json::from_str::<Choice>(choice)?);
        Ok(until(cancelled, async move {
            let (content_type, bytes) = room.media(&choice).await?;
            Ok(Array::of2(&content_type.into(), &Uint8Array::from(&bytes[..])))
        }))
    }

    /// A [`Stream`] of a file's bytes, from the offset `from` on.
    pub fn stream(&self, choice: &str, from: f64, cancelled: Promise) -> Result<Promise, JsError> {
        let (room, choice) = (self.room.clone(), serde_json::from_str::<Choice>(choice)?);
        Ok(until(cancelled, async move {
            let parts = room.stream(&choice, from as u64).await?;
            Ok(Stream(Rc::new(Mutex::new(parts))))
        }))
    }

    pub fn download(&self, choice: &str, cancelled: Promise) -> Result<Promise, JsError> {
        let (room, choice) = (self.room.clone(), serde_json::from_str::<Choice>(choice)?);
        Ok(until(
            cancelled,
            async move { Ok(Download(room.download(&choice).await?.into(), room)) },
        ))
    }
}

#[wasm_bindgen]
impl Download {
    #[wasm_bindgen(getter)]
    pub fn name(&self) -> String {
        self.0.name.clone()
    }

    #[wasm_bindgen(getter)]
    pub fn size(&self) -> f64 {
        self.0.size as f64
    }

    #[wasm_bindgen(getter, js_name = storedBytes)]
    pub fn stored_bytes(&self) -> Option<f64> {
        self.0.stored_bytes.map(|bytes| bytes as f64)
    }

    pub fn send(&self, saver: Saver, cancelled: Promise) -> Promise {
        let (download, room) = (self.0.clone(), self.1.clone());
        until(cancelled, async move {
            let renamed = download.send(&room, &saver).await?;
            Ok(Array::from_iter(renamed.iter().filter_map(|it| value_of(it).ok())))
        })
    }
}

#[wasm_bindgen]
impl Stream {
    /// Some verified bytes, or nothing at the end.
    pub fn next(&self, cancelled: Promise) -> Promise {
        let parts = self.0.clone();
        until(cancelled, async move {
            let part = parts.lock().await.try_next().await?;
            Ok(part.map(|bytes| Uint8Array::from(&bytes[..])))
        })
    }
}

impl Receiver for Saver {
    async fn take(&self, bytes: &[u8]) {
        stay_if_failed(self.pass_on(bytes.into()).await).await;
    }

    async fn take_content(&self, bytes: &[u8], content: Range<u64>) {
        let (start, end) = (content.start as f64, content.end as f64);
        stay_if_failed(self.pass_content_on(bytes.into(), start, end).await).await;
    }

    async fn wait_after(&self, failure: &Refusal) {
        self.stand_still(error_of(failure)).await;
    }

    fn is_keeping(&self) -> bool {
        self.keeps_parts()
    }

    async fn has(&self, number: u64) -> bool {
        self.has_part(number as f64).await.is_truthy()
    }

    async fn count_for_keeping(&self, bytes: usize) {
        self.count_bytes(bytes).await;
    }

    async fn keep(&self, number: u64, part: &[u8]) {
        self.keep_part(number as f64, part.into()).await;
    }

    async fn recall(&self, number: u64) -> Option<Bytes> {
        let part = self.recall_part(number as f64).await.dyn_into::<Uint8Array>();
        Some(part.ok()?.to_vec().into())
    }
}

/// A saver that fails cancels the download, which must not seem to go on meanwhile.
async fn stay_if_failed(outcome: Result<(), JsValue>) {
    if outcome.is_err() {
        std::future::pending().await
    }
}

impl Owner for Tab {
    fn client(&self) -> &Client {
        &self.client
    }

    fn feeds(&self) -> &Feeds {
        &self.feeds
    }

    fn status(&self) -> Status {
        let setup = Setup::reader(self.lane, self.steady, self.bridged, &self.obstacles);
        Status::of(&self.client, setup, self.settled_at.get().map(Instant::elapsed))
    }
}

/// Drops `work` once `cancelled` settles.
fn until<T: Into<JsValue>>(
    cancelled: Promise,
    work: impl Future<Output = Result<T, Refusal>> + 'static,
) -> Promise {
    future_to_promise(async move {
        match select(JsFuture::from(cancelled), pin!(work)).await {
            Either::Left(_) => Err(JsError::new("it was cancelled").into()),
            Either::Right((Ok(reply), _)) => Ok(reply.into()),
            Either::Right((Err(refusal), _)) => Err(error_of(&refusal)),
        }
    })
}
