//! A running client and its home. Dropping an operation's future cancels it.

use std::{
    io,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use shelf_client::{Client, Feeds, FetchError, Folder, Publication, feeds, status::Setup};
use shelf_format::{PassKey, folder::Manifest};
use shelf_net::{
    host::{Host, Task},
    roster::NetworkFile,
};
use shelf_runtime::{Machine, Reach, congestion};
use tokio::sync::Notify;
use zeroize::Zeroizing;

use crate::{
    Error, Hold, HoldError, HoldSpan, Status, checkpoint, guard_list,
    home::{Claim, Home, HomeError, Settings},
    keeping::Vault,
    scouting, visits,
};

/// A large roster takes megabytes to save, and changes all day.
const SAVE_INTERVAL: Duration = Duration::from_secs(60);

/// A slow lane needs minutes for a large draw. Its outcome is known long before that.
const REFRESH_WAIT: Duration = Duration::from_secs(150);

/// A running client and its home.
pub struct Service {
    client: Client,
    feeds: Feeds,
    pub(crate) vault: Arc<Vault>,
    home: Home,
    settings: Settings,
    reach: Reach,
    pass: Option<PassKey>,
    secret: Zeroizing<[u8; 32]>,
    settled_at: OnceLock<Instant>,
    stop: Notify,
    /// It runs unasked, since an app that is killed must have booked its visit too.
    _booking: Task,
}

impl Service {
    /// Starts the client of `home` on its lane. Its links run until the last handle is dropped.
    /// It [claims](Home::claim) the home for as long as the service lives.
    pub fn start(machine: &Machine, home: Home) -> Result<Arc<Self>, HomeError> {
        Self::start_claimed(machine, home.claim()?, false)
    }

    /// As [`start`](Self::start), but it opens no connection. Kept stories can still be read.
    pub fn start_offline(machine: &Machine, home: Home) -> Result<Arc<Self>, HomeError> {
        Self::start_claimed(machine, home.claim()?, true)
    }

    /// Starts the one client of a home that the caller has claimed already.
    pub fn start_claimed(
        machine: &Machine,
        claim: Claim,
        offline: bool,
    ) -> Result<Arc<Self>, HomeError> {
        let home = claim.home.clone();
        // A kill during a save leaves a draft, which deleting the kept follows would miss.
        shelf_runtime::files::remove_drafts(home.path());
        let network = home.network()?.ok_or(HomeError::NoNetwork)?;
        let (settings, secret, pass) = (home.settings()?, home.secret()?, home.pass()?);
        if settings.proxy().is_none() && !offline {
            crate::proxy::ensure_none_is_named()?;
        }
        home.mark_secret(&secret);
        home.forget_unchosen_visits();
        let mut carrier = guard_list::carrier_settings(&home, &settings, network.directory())?;
        let reach = home.reach(&settings, &carrier.directory)?;
        carrier.bridged = reach.bridges.iter().map(|line| line.guard()).collect();
        carrier.offline = offline;
        let pass_key = pass.as_ref().map(|pass| pass.key());
        let host = machine.client_host(reach.clone());
        carrier.book_scouting = scouting::booked_in(home.clone(), host.clone());
        let client = match pass {
            Some(pass) if pass.is_rationed() => {
                Client::start_rationed(host, carrier, pass, home.tokens()?)
            }
            pass => Client::start(host, carrier, pass),
        };
        let (directory, is_rationed) = (client.carrier().directory(), client.wallet().is_some());
        let journals = checkpoint::Journals::new(&home, &secret, directory.clone(), is_rationed);
        client.keep_checkpoints_in(Arc::new(journals));
        // A full disk must not stop a reader. It is tried again every minute.
        if let Err(error) = guard_list::save(&home, &settings, client.carrier().guards()) {
            log::warn!("the list of guards was not saved: {error}");
        }
        let ahead = feeds::Settings::for_lane(settings.lane);
        let feeds =
            Feeds::start(&client, feeds::Settings { front_page: settings.front_page, ..ahead });
        let (vault, (settled_at, stop)) = (Vault::new(claim, &feeds), Default::default());
        let booking = visits::keep_saved(client.clone(), home.clone());
        Ok(Arc::new(Self {
            client,
            feeds,
            vault,
            home,
            settings,
            reach,
            pass: pass_key,
            secret,
            settled_at,
            stop,
            _booking: booking,
        }))
    }

    /// Waits until the lane is up in full.
    pub async fn ready(&self) {
        self.client.ready().await;
        self.settled_at.get_or_init(Instant::now);
    }

    /// Saves new lists and kept follows, and drops old checkpoints, for ever. Timers and the
    /// stewards' decisions drive it, so that file times show no demand.
    pub async fn maintain(&self) {
        tokio::join!(self.keep_roster_saved(), self.keep_follows_saved());
    }

    async fn keep_roster_saved(&self) {
        let directory = self.client.carrier().directory();
        let kept_in = Arc::new(self.home.clone());
        let home = Arc::downgrade(&kept_in);
        directory.keep_on_disk(self.host(), move |file| {
            home.upgrade().map_or(Ok(()), |it| it.save_network(file).map_err(io::Error::other))
        });
        let mut saved = directory.revision();
        loop {
            let (home, revision) = (self.home.clone(), directory.revision());
            if revision != saved {
                match directory.save().await {
                    Ok(()) => saved = revision,
                    Err(error) => log::warn!("the roster was not saved: {error:#}"),
                }
            }
            let (settings, guards) = (self.settings.clone(), self.client.carrier().guards());
            let signed_at = directory.signed_at();
            let tidy = self.host().blocking(move || {
                checkpoint::expire(&home, signed_at);
                guard_list::save(&home, &settings, guards)
            });
            if let Err(error) = tidy.await {
                log::warn!("the list of guards was not saved: {error:#}");
            }
            tokio::time::sleep(SAVE_INTERVAL).await;
        }
    }

    /// Saves the newest roster, the list of guards and the record of visits. Call it before stopping.
    pub fn save_roster(&self) -> Result<(), HomeError> {
        self.save_visits()?;
        self.home.save_network(&self.client.carrier().directory().to_file())?;
        guard_list::save(&self.home, &self.settings, self.client.carrier().guards())
    }

    /// Takes in and saves what is new in another file of this client's network.
    pub async fn learn_from(&self, file: &NetworkFile) -> Result<(), HomeError> {
        let (ours, home) = (self.client.carrier().directory(), self.home.clone());
        if file.network.id != ours.network().id {
            return Err(HomeError::File("that file is another network's".into()));
        }
        for update in file.directory().updates_since(&ours.versions()) {
            // Each is checked, and what the client has against it stands.
            let _ = ours.apply(update);
        }
        let merged = file.clone().merged_with(ours.to_file());
        self.host().blocking(move || home.save_network(&merged)).await
    }

    /// For what needs neither the disk nor the home.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// The followed feeds, and posting. Change follows with [`follow`](Self::follow) and
    /// [`unfollow`](Self::unfollow), which also save kept ones.
    pub fn feeds(&self) -> &Feeds {
        &self.feeds
    }

    /// Asks whoever runs this client to stop it.
    pub fn request_stop(&self) {
        self.stop.notify_one();
    }

    /// Waits for [`request_stop`](Self::request_stop).
    pub async fn stop_requested(&self) {
        self.stop.notified().await;
    }

    /// The client's own folder.
    pub fn home(&self) -> &Home {
        &self.home
    }

    /// The threads, sockets and randomness that the client runs on.
    pub fn host(&self) -> &Host {
        self.client.carrier().host()
    }

    /// The [fingerprint](crate::reach::fingerprint) of the way that it uses. Its home may hold a
    /// newer one, for the next start.
    pub fn way(&self) -> [u8; 32] {
        let login = self.reach.proxy.as_ref().and_then(|it| it.login.as_deref());
        crate::reach::fingerprint(&self.settings, &self.reach.bridges, login.map(String::as_str))
    }

    /// How the client is doing now.
    pub fn status(&self) -> Status {
        let Settings { lane, steady, bridged, .. } = self.settings;
        let setup = Setup {
            pid: std::process::id(),
            socks5: self.settings.socks5.clone(),
            http_proxy: self.settings.http_proxy.clone(),
            pass: self.pass.as_ref(),
            lacks_bbr: lane.is_fast() && !congestion::is_bbr_allowed(),
            ..Setup::reader(lane, steady, bridged, &self.reach.obstacles)
        };
        Status::of(&self.client, setup, self.settled_at.get().map(Instant::elapsed))
    }

    /// Holds the `field` lane for `span`, from the next of the marks that the whole network shares.
    /// Call it only on the user's word, after showing [its cost](HoldSpan::cost_bytes).
    pub async fn hold_field(&self, span: HoldSpan) -> Result<Hold, HoldError> {
        self.client.carrier().hold_field(span).await
    }

    /// Gives up a hold that has not begun.
    pub async fn cancel_hold(&self) -> Result<(), HoldError> {
        self.client.carrier().cancel_hold().await
    }

    /// Asks the stewards now whether the allowance has been raised, and waits to hear. If too few
    /// answer, the allowance's `supply` is [`DrawState::Unreachable`] afterwards.
    pub async fn refresh_allowance(&self) {
        if let Some(wallet) = self.client().wallet() {
            wallet.refresh_within(REFRESH_WAIT).await;
        }
    }

    /// The checked list of all of a folder's entries. [`Folder`] reads it by parts.
    pub async fn manifest(&self, publication: &Publication) -> Result<Manifest, Error> {
        Ok(Folder::open(publication).await?.manifest(b"").await?)
    }

    /// Opens a publication, to list its folders and zips and to read single files.
    pub async fn browse(&self, key: &crate::FileKey) -> Result<shelf_browse::Browser, FetchError> {
        Ok(shelf_browse::Browser::new(
            self.host(),
            self.client.open_to_read(key, &self.feeds).await?,
        ))
    }

    /// An operation's error as one message for the user.
    pub fn explain(&self, error: &(dyn std::error::Error + 'static)) -> String {
        self.status().explain(error)
    }

    /// A value that only this home can compute from `parts`.
    pub(crate) fn derive(&self, label: &str, parts: &[&[u8]]) -> blake3::Hash {
        derive(&self.secret, label, parts)
    }
}

/// A value that only the home with this `secret` can compute from `parts`.
pub(crate) fn derive(secret: &[u8; 32], label: &str, parts: &[&[u8]]) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new_derive_key(label);
    hasher.update(secret);
    for part in parts {
        hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
    }
    hasher.finalize()
}
