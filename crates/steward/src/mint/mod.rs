//! A steward's part in rationed passes: it signs tokens blind, within each pass's allowance.

mod bundles;
mod copying;
mod councils;
mod drawing;
mod ledger;
mod old_stops;
mod pages;
mod proofs;

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use parking_lot::Mutex;
use shelf_format::{Pass, PassKey};
pub use shelf_net::roster::Grant;
use shelf_net::{
    host::Host,
    identity::{Identity, ServerId},
    records::Saved,
    roster::Directory,
    rpc::{Peers, Router},
    token::{
        self, IssuerKeys, Period, PeriodKeys,
        blind::SecretKey,
        draw::{Draw, DrawKey},
    },
    wire,
};
use tokio::sync::{Semaphore, watch};

pub use self::{
    bundles::Standing,
    ledger::{Counts, Ledger, Record},
    pages::{AskBundles, BundlesPage},
};
use crate::steward::Desk;

/// Draws that are signed at once. The steward's other work must still get a processor.
const SIGNERS: usize = 2;
/// The last period, this one and the next, and one that a wrong clock made.
const PERIODS_LISTED_MAX: usize = 4;
const TOKEN_KEY_LABEL: &str = "lanternshelf 5 token key";

/// Issues one steward's share of the tokens.
pub struct Mint {
    host: Host,
    identity: Arc<Identity>,
    directory: Directory,
    peers: Peers,
    desk: Arc<Desk>,
    draw_key: DrawKey,
    ledger: tokio::sync::Mutex<Saved<Ledger>>,
    /// Whether the ledger has been compared with the roster since the start.
    is_checked: AtomicBool,
    compared: Mutex<Option<copying::Compared>>,
    /// How many amendments there were when it last caught up. It answers draws until the next.
    level: watch::Sender<Option<usize>>,
    /// Those of the ledger's keys that we sign with, decoded.
    keys: Mutex<BTreeMap<Period, Arc<SecretKey>>>,
    signers: Semaphore,
    /// One draw at a time for each pass, so that repeating one cannot crowd out the others.
    drawing: Mutex<BTreeMap<PassKey, Arc<Semaphore>>>,
}

impl Mint {
    /// A mint that signs nothing until [`Self::renew_keys`] and [`Self::catch_up`] have run.
    pub fn new(
        host: Host,
        identity: Arc<Identity>,
        directory: Directory,
        peers: Peers,
        desk: Arc<Desk>,
        mut ledger: Saved<Ledger>,
    ) -> Arc<Self> {
        if ledger.was_cut_short() {
            // The file keeps its broken end until this is saved.
            ledger.amend(Ledger::doubt);
        }
        Arc::new(Self {
            draw_key: DrawKey::of(&identity),
            ledger: tokio::sync::Mutex::new(ledger),
            is_checked: AtomicBool::new(false),
            compared: Mutex::default(),
            level: watch::Sender::default(),
            keys: Mutex::default(),
            signers: Semaphore::new(SIGNERS),
            drawing: Mutex::default(),
            host,
            identity,
            directory,
            peers,
            desk,
        })
    }

    /// Answers draws from any server, and the other stewards.
    pub fn routes(self: &Arc<Self>, router: &mut Router) {
        let mint = self.clone();
        router.route::<Draw>(move |_, draw| mint.clone().draw(draw));
        self.page_routes(router);
        self.proof_route(router);
    }

    /// Makes the keys of this period and the next, forgets old ones, and returns what the
    /// roster should have. `None` while there is no pass to issue to.
    pub async fn renew_keys(&self) -> io::Result<Option<Vec<u8>>> {
        if !self.desk.has_grants() {
            return Ok(None);
        }
        let (host, mut ledger) = (&self.host, self.ledger.lock().await);
        let (now, oldest) = (host.unix_time(), self.oldest_period());
        if ledger.state().keys.is_empty()
            && ledger.state().counts.is_none()
            && !self.is_checked.load(Ordering::Acquire)
        {
            ledger.add(host, vec![Record::Counts(Counts::Unchecked)]).await?;
        }
        if ledger.state().old_through.is_none() {
            let last = self.old_through(ledger.state());
            ledger.add(host, vec![Record::OldThrough(last)]).await?;
        }
        if ledger.state().keys.keys().any(|period| *period < oldest) {
            ledger.rewrite(host, |ledger| ledger.forget_before(oldest)).await?;
            self.keys.lock().retain(|period, _| *period >= oldest);
        }
        let mut listed = self.listed_keys();
        listed.retain(|it| it.period >= oldest && it.period.is_drawable_at(now));
        let periods = listed.iter().map(|it| it.period);
        for period in periods.chain([Period::at(now), Period::at(now).next()]) {
            if !ledger.state().keys.contains_key(&period) {
                // From the steward's key, so that tokens stay good when it is restored.
                let seed = seed(&self.identity, TOKEN_KEY_LABEL, period);
                let key = host.blocking(move || SecretKey::generate_der(&seed)).await;
                ledger.add(host, vec![Record::Key(period, key)]).await?;
            }
        }
        let mut periods = Vec::new();
        for period in Vec::from_iter(ledger.state().keys.keys().copied().take(PERIODS_LISTED_MAX)) {
            let decode = || SecretKey::from_der(&ledger.state().keys[&period]).map(Arc::new);
            let known = self.keys.lock().get(&period).cloned();
            let key = known.or_else(decode).ok_or(io::ErrorKind::InvalidData)?;
            let permits = Pass::from_seed(self.permit_seed(period)).key();
            periods.push(PeriodKeys { period, tokens: key.public(), permits });
            self.keys.lock().insert(period, key);
        }
        // Only a steward that has caught up knows who serves now.
        if self.is_checked.load(Ordering::Acquire) {
            let network = self.directory.network();
            let drawable = periods.iter().map(|it| it.period).filter(|it| it.is_drawable_at(now));
            let served =
                drawable.flat_map(|period| network.stewards.iter().map(move |it| (period, it.id)));
            let new = served.filter(|it| !ledger.state().served.contains(it));
            let records = new.map(|(period, steward)| Record::Served(period, steward)).collect();
            self.save(&mut ledger, records).await;
        }
        Ok(Some(wire::encode(&IssuerKeys { draw_key: self.draw_key.public(), periods })))
    }

    /// The last period that a version before 0.6 may have issued for. A ledger of theirs has no
    /// record of it, but has the keys.
    fn old_through(&self, ledger: &Ledger) -> Period {
        let latest = Period::at(self.host.unix_time() + Period::DRAW_AHEAD * 2);
        let last_key = ledger.keys.keys().next_back().map(|it| latest.min(*it));
        ledger.old_through.or(last_key).unwrap_or(Period(0))
    }

    /// Our own clock alone must not be able to end a period that is in use.
    fn oldest_period(&self) -> Period {
        Period::oldest_at(self.host.unix_time().min(self.directory.signed_at()))
    }

    /// Our keys, as the roster has them.
    fn listed_keys(&self) -> Vec<PeriodKeys> {
        let (roster, me) = (self.directory.current(), ServerId::of(&self.identity));
        let own = token::published(&roster).find(|(steward, _)| steward.id == me);
        own.map_or_else(Vec::new, |(_, keys)| keys.periods)
    }

    /// Whether the ledger can be written, if that has failed before.
    pub(crate) async fn can_save(&self) -> bool {
        self.ledger.lock().await.add(&self.host, Vec::new()).await.is_ok()
    }

    async fn save(&self, ledger: &mut Saved<Ledger>, records: Vec<Record>) -> Option<()> {
        if records.is_empty() {
            return Some(());
        }
        let saved = ledger.add(&self.host, records).await;
        saved.inspect_err(|error| log::error!("cannot save the ledger of passes: {error}")).ok()
    }

    fn permit_seed(&self, period: Period) -> [u8; 32] {
        seed(&self.identity, "lanternshelf 2 permit key", period)
    }
}

fn seed(identity: &Identity, label: &str, period: Period) -> [u8; 32] {
    let material = zeroize::Zeroizing::new(wire::encode(&(identity.expose_seed(), period)));
    blake3::derive_key(label, &material)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The `rsa` crate does not promise which key a seed gives. If an update changes it, a restored
    /// steward loses the keys that its reporters' tokens were signed with.
    #[test]
    fn a_restored_steward_makes_the_token_keys_that_version_0_5_made() {
        let steward = Identity::from_seed([1; 32]);
        let pinned = [
            (700, "ab34007b8d0d334d7c7bff736a93654c"),
            (701, "31d6bc4f9ec8d43e96f7195c424b0a08"),
            (702, "5437add1fd85b7b04b7a4ba11d21f32c"),
        ];
        let made = pinned.map(|(period, _)| {
            let der = SecretKey::generate_der(&seed(&steward, TOKEN_KEY_LABEL, Period(period)));
            let modulus = wire::encode(&SecretKey::from_der(&der).unwrap().public());
            blake3::hash(&modulus).to_hex()[..32].to_owned()
        });
        assert_eq!(made, pinned.map(|it| it.1));
    }
}
