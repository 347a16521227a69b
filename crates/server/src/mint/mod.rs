//! A steward's part in rationed passes: it keeps the allowances, and signs tokens blind.

mod counting;
mod ledger;
mod orders;
mod recovery;
mod stops;

use std::{
    collections::BTreeMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;
use shelf_format::{Pass, PassKey};
use shelf_net::{
    host::Host,
    identity::{Identity, ServerId},
    records::Saved,
    roster::Directory,
    rpc::{Peers, Router},
    token::{
        Issuer, IssuerKeys, Period, PeriodKeys,
        blind::SecretKey,
        draw::{Account, Claim, Draw, DrawKey, Question, READS_CLAIMS, Reply, Request, View},
    },
    wire,
};
use tokio::sync::Semaphore;

use self::counting::Verdict;
pub use self::{
    ledger::{Counts, Grant, Ledger, Record},
    orders::{
        ALLOWANCE_BYTES_MAX, GrantError, ListGrants, ListLoneStops, PASSES_MAX, SetGrants, StopPass,
    },
    recovery::{AskLedger, LedgerPage},
    stops::{Stop, StopState},
};

/// Draws that are signed at once. The steward's other work must still get a processor.
const SIGNERS: usize = 2;
/// Passes whose draws are being signed or wait for it. A courier waits only 6 s for a reply.
const DRAWING_MAX: usize = 32;
/// Draws of one pass that are being signed or wait for it, since homes can share a pass.
const DRAWS_PER_PASS_MAX: usize = 4;
/// The last period, this one and the next, and one that a wrong clock made.
const PERIODS_LISTED_MAX: usize = 4;

/// Issues one steward's share of the tokens.
pub struct Mint {
    host: Host,
    identity: Arc<Identity>,
    directory: Directory,
    peers: Peers,
    draw_key: DrawKey,
    ledger: tokio::sync::Mutex<Saved<Ledger>>,
    /// Whether the ledger has been compared with our list since the start.
    is_checked: AtomicBool,
    /// Those of the ledger's keys that we sign with, decoded.
    keys: Mutex<BTreeMap<Period, Arc<SecretKey>>>,
    signers: Semaphore,
    /// One draw at a time for each pass, so that repeating one cannot crowd out the others.
    drawing: Mutex<BTreeMap<PassKey, Arc<Semaphore>>>,
    silent_stewards: Mutex<Vec<ServerId>>,
}

impl Mint {
    /// A mint that signs nothing until [`Self::renew_keys`] has run.
    pub fn new(
        host: Host,
        identity: Arc<Identity>,
        directory: Directory,
        peers: Peers,
        ledger: Saved<Ledger>,
    ) -> Arc<Self> {
        Arc::new(Self {
            draw_key: DrawKey::of(&identity),
            ledger: tokio::sync::Mutex::new(ledger),
            is_checked: AtomicBool::new(false),
            keys: Mutex::default(),
            signers: Semaphore::new(SIGNERS),
            drawing: Mutex::default(),
            silent_stewards: Mutex::default(),
            host,
            identity,
            directory,
            peers,
        })
    }

    /// Answers draws from any server.
    pub fn routes(self: &Arc<Self>, router: &mut Router) {
        let mint = self.clone();
        router.route::<Draw>(move |_, draw| mint.clone().draw(draw));
    }

    /// Answers the other stewards, and orders from the steward's own key.
    pub(crate) fn steward_routes(self: &Arc<Self>, router: &mut Router) {
        self.recovery_route(router);
        self.stop_route(router);
        let mint = self.clone();
        router.route::<SetGrants>(move |peer, SetGrants(grants)| {
            let mint = mint.clone();
            async move { mint.owned_by(peer)?.set_grants(grants).await }
        });
        let mint = self.clone();
        router.route::<StopPass>(move |peer, StopPass(pass)| {
            let mint = mint.clone();
            async move { mint.owned_by(peer)?.stop(pass).await }
        });
        let mint = self.clone();
        router.route::<ListLoneStops>(move |peer, ListLoneStops| {
            let mint = mint.clone();
            async move { Ok(mint.owned_by(peer)?.lone_stops().await) }
        });
        let mint = self.clone();
        router.route::<ListGrants>(move |peer, ListGrants| {
            let mint = mint.clone();
            async move { Ok(mint.owned_by(peer)?.grants().await) }
        });
    }

    /// Makes the keys of this period and the next, forgets old ones, and returns what the
    /// steward's list should hold. `None` while there is no pass to issue to.
    pub async fn renew_keys(&self) -> io::Result<Option<Vec<u8>>> {
        let (host, mut ledger) = (&self.host, self.ledger.lock().await);
        if ledger.state().grants.is_empty() {
            return Ok(None);
        }
        let (now, oldest) = (host.unix_time(), self.oldest_period());
        if ledger.state().keys.is_empty()
            && ledger.state().counts.is_none()
            && !self.is_checked.load(Ordering::Acquire)
        {
            ledger.add(host, vec![Record::Counts(Counts::Unchecked)]).await?;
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
                let seed = self.seed("lanternshelf 5 token key", period);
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
            let keys = PeriodKeys { period, tokens: key.public(), permits };
            // Version 0.4 drew its keys at random, so a restore loses them.
            let Some(lost) =
                listed.iter().find(|it| it.period == period && it.tokens != keys.tokens)
            else {
                self.keys.lock().insert(period, key);
                periods.push(keys);
                continue;
            };
            self.keys.lock().remove(&period);
            let state = ledger.state();
            if !state.has_counts_for(period) {
                // Its tokens must count until we can sign them again.
                periods.push(lost.clone());
                continue;
            }
            if state.counted().any(|(of, pass)| of == period && state.issued(of, pass) > 0) {
                ledger.rewrite(host, |ledger| ledger.start_over(period)).await?;
            }
            periods.push(keys);
        }
        Ok(Some(wire::encode(&IssuerKeys { draw_key: self.draw_key.public(), periods })))
    }

    /// Our own clock alone must not be able to end a period that is in use.
    fn oldest_period(&self) -> Period {
        Period::oldest_at(self.host.unix_time().min(self.directory.signed_at()))
    }

    /// The keys in our own list.
    fn listed_keys(&self) -> Vec<PeriodKeys> {
        let own = self.directory.list_of(&ServerId::of(&self.identity));
        let keys = own.and_then(|list| wire::decode::<IssuerKeys>(list.issuer()).ok());
        keys.map_or_else(Vec::new, |keys| keys.periods)
    }

    fn owned_by(&self, peer: ServerId) -> Result<&Self, GrantError> {
        (peer == ServerId::of(&self.identity)).then_some(self).ok_or(GrantError::NotOwner)
    }

    async fn draw(self: Arc<Self>, draw: Draw) -> Option<Bytes> {
        let (question, channel) = self.draw_key.open(&draw)?;
        let Question::Tokens(request, claim) = question else {
            return Some(channel.reply(&self.view(), self.host.random()));
        };
        let (pass, period) = (request.pass(), request.period);
        let key = self.keys.lock().get(&period).cloned();
        let key = key.filter(|_| period.is_drawable_at(self.host.unix_time()))?;
        let line = self.join_line(pass)?;
        let _turn = line.acquire().await;
        let reply = self.issue(key, request, claim).await?;
        Some(channel.reply(&reply, self.host.random()))
    }

    /// A place among the draws of `pass`, which lasts until it is dropped.
    fn join_line(&self, pass: PassKey) -> Option<Arc<Semaphore>> {
        let (mut drawing, draws) = (self.drawing.lock(), |it: &_| Arc::strong_count(it) - 1);
        drawing.retain(|_, line| draws(line) > 0);
        (drawing.len() < DRAWING_MAX || drawing.contains_key(&pass)).then_some(())?;
        let line = drawing.entry(pass).or_insert_with(|| Arc::new(Semaphore::new(1)));
        (draws(line) < DRAWS_PER_PASS_MAX).then(|| line.clone())
    }

    /// Sets which stewards reporters are told are down for everyone.
    pub(crate) fn set_silent_stewards(&self, silent: Vec<ServerId>) {
        *self.silent_stewards.lock() = silent;
    }

    fn view(&self) -> View {
        let (now, roster) = (self.host.unix_time(), self.directory.current());
        let keys = |period| Issuer::all(&roster, period).iter().map(Issuer::fingerprint).collect();
        let periods = (Period::oldest_at(now).0..=Period::at(now).next().0).map(Period);
        View {
            time: now.as_secs(),
            keys: periods.map(|period| (period, keys(period))).collect(),
            silent: self.silent_stewards.lock().clone(),
        }
    }

    /// Counts the draw durably before it signs, so that no crash can raise an allowance.
    async fn issue(
        &self,
        key: Arc<SecretKey>,
        request: Request,
        claim: Option<Claim>,
    ) -> Option<Reply> {
        let (pass, period) = (request.pass(), request.period);
        let mut ledger = self.ledger.lock().await;
        let Some(&Grant::Tokens(allowance)) = ledger.state().grants.get(&pass) else {
            return Some(None);
        };
        ledger.state().has_counts_for(period).then_some(())?;
        let Verdict { records, signs } = ledger.state().count(&request, claim, allowance);
        self.save(&mut ledger, records).await?;
        let issued = ledger.state().drawn(period, pass);
        drop(ledger);
        let (blinded, mut signatures) = (request.blinded, Vec::new());
        if blinded.is_empty() {
            signatures.push(READS_CLAIMS);
        } else if signs.contains(&true) {
            let _signer = self.signers.acquire().await;
            let sign = move |(it, signs): (Bytes, _)| {
                if signs { key.sign(&it) } else { Some(Bytes::new()) }
            };
            let sign_all = move || blinded.into_iter().zip(signs).map(sign).collect::<Option<_>>();
            signatures = self.host.blocking(sign_all).await?;
        }
        Some(Some(Account { allowance, issued, permit_seed: self.permit_seed(period), signatures }))
    }

    async fn save(&self, ledger: &mut Saved<Ledger>, records: Vec<Record>) -> Option<()> {
        if records.is_empty() {
            return Some(());
        }
        let saved = ledger.add(&self.host, records).await;
        saved.inspect_err(|error| log::error!("cannot save the ledger of passes: {error}")).ok()
    }

    fn permit_seed(&self, period: Period) -> [u8; 32] {
        self.seed("lanternshelf 2 permit key", period)
    }

    fn seed(&self, label: &str, period: Period) -> [u8; 32] {
        let material =
            zeroize::Zeroizing::new(wire::encode(&(self.identity.expose_seed(), period)));
        blake3::derive_key(label, &material)
    }
}
