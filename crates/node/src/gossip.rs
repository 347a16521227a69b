//! Spreads the stewards' snapshots and lists from node to node, so they arrive even with every steward down.

use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};

use futures::future::join_all;
use parking_lot::Mutex;
use rand::{Rng, rngs::StdRng, seq::IteratorRandom};
use serde::{Deserialize, Serialize};
use shelf_net::{
    host::{Host, Pool},
    identity::{Contact, ServerId},
    roster::{Amendment, Directory, House, STEWARDS_MAX, Update, Versions},
    rpc::{BODY_BYTES_MAX, Call, CallError, Peers, Router},
};
use tokio::{
    sync::{Notify, Semaphore},
    time::{Instant, sleep},
};

use crate::{calls::request::AskRequest, node::Node, strangers::Strangers};

const PATIENCE: Duration = Duration::from_secs(10);
const PERIOD_MAX: Duration = Duration::from_secs(60);
/// How many servers hear news from each server that heard it from another.
const FANOUT: usize = 3;
/// Lets several stewards' lists travel together, and bounds what news can cost.
const NEWS_DELAY: Duration = Duration::from_millis(250);
/// Servers that an outsider asks for the chain. A year-old file still names some that run.
const INFORMANTS: usize = 24;
/// What a server sends to all outsiders together. The chain is a few kilobytes.
const STRANGER_RATE: u64 = 16 << 10;
/// Outsiders that a steward calls back at once. Each may send it whole lists.
const CALL_BACKS_MAX: usize = 2;

/// Asks for what the caller lacks. The reply also says what the other side holds.
#[derive(Serialize, Deserialize)]
struct Ask(Versions);

impl Call for Ask {
    const KIND: u8 = 30;
    type Reply = (Versions, Vec<Update>);
}

/// Hands over what an [`Ask`] showed the other side to lack.
#[derive(Serialize, Deserialize)]
struct Tell(Vec<Update>);

impl Call for Tell {
    const KIND: u8 = 31;
    type Reply = ();
}

/// Asks a steward that takes the caller for an outsider to fetch newer lists from this address.
/// One that was restored from an old backup may know nobody who still runs.
#[derive(Serialize, Deserialize)]
struct CallBack(SocketAddr);

impl Call for CallBack {
    const KIND: u8 = 91;
    type Reply = ();
}

/// Hands one amendment to a server whose network file is so old that it knows no present steward.
#[derive(Serialize, Deserialize)]
struct TellAmendment {
    after: usize,
    amendment: Amendment,
}

impl Call for TellAmendment {
    const KIND: u8 = 96;
    type Reply = bool;
}

/// When each steward last called this server.
type LastContact = Arc<Mutex<BTreeMap<ServerId, Instant>>>;

/// Answers gossip, and starts this server's own.
pub fn start(node: &Arc<Node>, router: &mut Router) {
    let news = Arc::new(Notify::new());
    let (heard, directory) = (news.clone(), node.directory.clone());
    let last_contact = LastContact::default();
    node.host.spawn(Pool::Work, call_quiet_stewards(node.clone(), last_contact.clone()));
    routes(&node.directory, router, move |peer, was_news| {
        // A steward tells every server itself.
        if directory.network().steward(&peer).is_some() {
            last_contact.lock().insert(peer, Instant::now());
        } else if was_news {
            heard.notify_one();
        }
    });
    node.host.spawn(Pool::Work, spread(node.clone(), news));
    let node = node.clone();
    router.route::<AskRequest>(move |peer, AskRequest| {
        let read = node.directory.network().steward(&peer).and(node.request.lock().clone());
        let host = node.host.clone();
        async move {
            let read = read?;
            host.blocking(move || read()).await
        }
    });
}

/// `on_call` learns who called, and whether they brought news.
pub fn routes(
    directory: &Directory,
    router: &mut Router,
    on_call: impl Fn(ServerId, bool) + Clone + Send + Sync + 'static,
) {
    let (asked, on_ask) = (directory.clone(), on_call.clone());
    router.route::<Ask>(move |peer, Ask(theirs)| {
        on_ask(peer, false);
        let directory = asked.clone();
        async move { (directory.versions(), updates_for(&directory, &theirs)) }
    });
    crate::version::route(router);
    let told = directory.clone();
    router.route::<Tell>(move |peer, Tell(updates)| {
        let (directory, on_call) = (told.clone(), on_call.clone());
        async move { on_call(peer, take_in(&directory, updates).await) }
    });
}

/// Answers anyone's [`Ask`] with the chain, and with the roster too if the caller `needs_roster`.
/// Anyone may ask for the version.
pub fn stranger_route(
    directory: &Directory,
    router: &mut Router,
    needs_roster: fn(&Directory, ServerId) -> bool,
) {
    let directory = directory.clone();
    router.route::<Ask>(move |peer, Ask(theirs)| {
        // Made only when its turn comes, so that no reply exists before it is counted.
        let directory = directory.clone();
        async move {
            let updates = match needs_roster(&directory, peer) {
                true => updates_for(&directory, &theirs),
                false => Vec::from_iter(directory.known().chain_since(theirs.amendments)),
            };
            (directory.versions(), updates)
        }
    });
    crate::version::route(router);
}

/// Answers anyone's [`CallBack`]. Lists are signed, so it does not matter who hands them over.
pub fn call_back_route(directory: &Directory, host: &Host, me: ServerId, router: &mut Router) {
    let (directory, host) = (directory.clone(), host.clone());
    let turns = Arc::new(Semaphore::new(CALL_BACKS_MAX));
    router.route::<CallBack>(move |id, CallBack(address)| {
        // Peers of its own, so that nothing is kept about an outsider afterwards.
        let peers = Peers::new(host.clone(), me);
        let (directory, turns) = (directory.clone(), turns.clone());
        async move {
            if let (Ok(_turn), true) = (turns.try_acquire(), directory.network().may_dial(address))
            {
                let _ = ask(&directory, &peers, &Contact { id, address }).await;
            }
        }
    });
}

/// A server swaps only the chain with outsiders, so that an old network file leads to today's
/// stewards.
pub fn strangers(directory: &Directory) -> Strangers {
    let mut router = Router::new();
    stranger_route(directory, &mut router, |_, _| false);
    let directory = directory.clone();
    router.route::<TellAmendment>(move |_, TellAmendment { after, amendment }| {
        // It is signed, so it does not matter who hands it over.
        let directory = directory.clone();
        async move {
            directory.save_first(|it| it.extend_chain(after, vec![amendment.clone()])).await.is_ok()
        }
    });
    Strangers::new(router, STRANGER_RATE)
}

/// Brings the directory of a node that may be outside the roster up to date, and returns the
/// stewards that answered. It turns to the servers if the stewards that it knows have gone.
pub async fn catch_up(directory: &Directory, peers: &Peers, rng: &mut StdRng) -> Vec<ServerId> {
    let mut has_asked_servers = false;
    loop {
        let network = directory.network();
        let swaps = join_all(network.stewards.iter().map(|it| swap(directory, peers, it))).await;
        let answered = network.stewards.iter().zip(swaps).filter(|(_, swap)| swap.is_ok());
        let answered: Vec<_> = answered.map(|(steward, _)| steward.id).collect();
        let is_amended = || directory.network().amendments() > network.amendments();
        if !is_amended() && answered.len() < network.majority() && !has_asked_servers {
            has_asked_servers = true;
            let servers = directory.current().members().copied().choose_multiple(rng, INFORMANTS);
            join_all(servers.iter().map(|it| swap(directory, peers, &it.contact))).await;
        }
        if !is_amended() {
            return answered;
        }
    }
}

/// What a swap of lists brought.
pub struct Swapped {
    pub news: bool,
    /// We now hold everything that the other side claims to.
    pub level: bool,
    /// It has been given everything that it lacked.
    pub told: bool,
    /// It lacks something, and would not take it from an outsider.
    pub refused: bool,
    /// How many amendments it had.
    amendments: usize,
}

/// Brings both sides up to date.
pub async fn swap(
    directory: &Directory,
    peers: &Peers,
    with: &Contact,
) -> Result<Swapped, CallError> {
    let (theirs, news) = ask(directory, peers, with).await?;
    let ours = updates_for(directory, &theirs);
    // The peer has shown that it is alive, and the next swap makes up for a loss here.
    let told = if ours.is_empty() { Ok(()) } else { peers.call(with, &Tell(ours), PATIENCE).await };
    let (told, refused) = (told.is_ok(), told == Err(CallError::Unsupported));
    let level = directory.known().has_all_of(&theirs);
    Ok(Swapped { news, level, told, refused, amendments: theirs.amendments })
}

/// Like [`swap`], for the server or steward `me`. A steward that does not know `me` is asked to
/// call back, and a server is given the chain.
pub async fn swap_as(
    me: &ServerId,
    directory: &Directory,
    peers: &Peers,
    with: &Contact,
) -> Result<Swapped, CallError> {
    let swapped = swap(directory, peers, with).await?;
    if !swapped.refused {
        return Ok(swapped);
    }
    let network = directory.network();
    if network.steward(&with.id).is_none() {
        // One at a time, since an outsider's calls must be small.
        for (after, amendment) in network.amendments_since(swapped.amendments) {
            let tell = TellAmendment { after, amendment: amendment.clone() };
            if peers.call(with, &tell, PATIENCE).await != Ok(true) {
                break;
            }
        }
    } else if let Some(own) = directory.contact_of(me) {
        let _ = peers.call(with, &CallBack(own.address), PATIENCE).await;
    }
    Ok(swapped)
}

/// Fetches what we lack. Returns what the other side holds, and whether any was news.
async fn ask(
    directory: &Directory,
    peers: &Peers,
    of: &Contact,
) -> Result<(Versions, bool), CallError> {
    let (theirs, updates) = peers.call(of, &Ask(directory.versions()), PATIENCE).await?;
    Ok((theirs, take_in(directory, updates).await))
}

/// A steward probes every server that it knows. So one that does not call has either lost its
/// lists, or has newer ones in which this server is revoked.
async fn call_quiet_stewards(node: Arc<Node>, last_contact: LastContact) {
    let Node { directory, peers, .. } = &*node;
    let period = directory.network().grace.min(PERIOD_MAX);
    loop {
        sleep(period).await;
        let network = directory.network();
        let is_quiet =
            |it: &&Contact| last_contact.lock().get(&it.id).is_none_or(|at| at.elapsed() >= period);
        join_all(
            network
                .stewards
                .iter()
                .filter(is_quiet)
                .map(|it| swap_as(&node.id, directory, peers, it)),
        )
        .await;
    }
}

async fn spread(node: Arc<Node>, news: Arc<Notify>) {
    let Node { directory, peers, .. } = &*node;
    let mut rng = node.host.rng();
    let period = directory.network().grace.min(PERIOD_MAX);
    // Greeting the stewards makes them take a returning server back at once.
    let mut partners = directory.network().stewards.clone();
    let mut fanout = 1;
    loop {
        let roster = directory.current();
        let admitted = House::ALL.iter().flat_map(|house| roster.admitted_in(*house));
        let others = admitted.map(|member| member.contact).filter(|other| other.id != node.id);
        partners.extend(others.choose_multiple(&mut rng, fanout));
        if roster.member(&node.id).is_none() && partners.len() <= fanout {
            partners.extend(&directory.network().stewards);
        }
        drop(roster);
        let swaps = join_all(partners.iter().map(|with| swap(directory, peers, with))).await;
        let from_server = |with: &Contact| directory.network().steward(&with.id).is_none();
        if partners
            .drain(..)
            .zip(swaps)
            .any(|(with, swap)| from_server(&with) && swap.is_ok_and(|swapped| swapped.news))
        {
            news.notify_one();
        }
        fanout = tokio::select! {
            biased;
            () = news.notified() => FANOUT,
            () = sleep(rng.random_range(period / 2..period * 3 / 2)) => 1,
        };
        sleep(NEWS_DELAY).await;
    }
}

/// As many updates as fit one call. The rest wait for the next swap.
pub(crate) fn updates_for(directory: &Directory, theirs: &Versions) -> Vec<Update> {
    let mut updates = directory.updates_since(theirs);
    let mut bytes = 0;
    updates.retain(|update| {
        bytes += update.size();
        bytes <= BODY_BYTES_MAX * 3 / 4
    });
    updates
}

/// Says whether any update was news. A bad one must not keep out the others.
async fn take_in(directory: &Directory, mut updates: Vec<Update>) -> bool {
    updates.truncate(2 + 2 * STEWARDS_MAX);
    let apply = |to: &Directory| {
        updates.iter().filter(|it| to.apply((*it).clone()) == Ok(true)).count() > 0
    };
    match updates.iter().any(Update::is_decision) {
        true => directory.save_first(apply).await,
        false => apply(directory),
    }
}
