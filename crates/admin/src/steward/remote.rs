//! Reaches the steward that runs on this machine, proving with its own key that we may.

use std::{
    collections::BTreeMap,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use shelf_net::{
    identity::{Contact, Identity, ServerId},
    roster::{Directory, Network},
    rpc::{Call, CallError, Peers},
};
use shelf_runtime::{Reach, Threads, process};
use shelf_server::{
    gossip,
    steward::{Agenda, Inquiry, ListVersions, ListVotes, Order, OrderError, Orders, Report},
    version::Version,
};
use tokio::time::{Instant, sleep};

use super::Folder;

const PATIENCE: Duration = Duration::from_secs(20);
/// For another steward, which may be frozen.
const STEWARD_PATIENCE: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(200);
const UNANSWERED: &str = "the steward does not answer. Check its log";

type Replies<C> = Vec<(ServerId, Result<<C as Call>::Reply, CallError>)>;

/// The running steward of one folder.
pub struct Remote {
    identity: Identity,
    contact: Contact,
    directory: Directory,
}

impl Remote {
    pub fn of(folder: &Folder) -> Result<Self> {
        folder.settings()?;
        ensure!(
            process::running(folder.path()).is_some(),
            "the steward is not running. Start it with `lanternshelf steward run --dir {}`",
            folder.path().display()
        );
        Self::unchecked(folder)
    }

    /// The same without checking that it runs, which the steward's own process cannot do.
    pub(super) fn unchecked(folder: &Folder) -> Result<Self> {
        let mut address = folder.settings()?.listen;
        match address {
            _ if !address.ip().is_unspecified() => {}
            SocketAddr::V4(_) => address.set_ip(Ipv4Addr::LOCALHOST.into()),
            SocketAddr::V6(_) => address.set_ip(Ipv6Addr::LOCALHOST.into()),
        }
        let identity = folder.identity()?;
        let contact = Contact { id: ServerId::of(&identity), address };
        Ok(Self { identity, contact, directory: folder.directory()? })
    }

    pub fn id(&self) -> ServerId {
        self.contact.id
    }

    /// The network as it was last heard of.
    pub fn network(&self) -> Arc<Network> {
        self.directory.network()
    }

    /// The roster as the steward has it now.
    pub fn directory(&self) -> Result<Directory> {
        self.connect(async |peers| {
            gossip::swap(&self.directory, &peers, &self.contact).await.context(UNANSWERED)?;
            Ok(self.directory.clone())
        })
    }

    /// The votes that wait, once all that is decided is in force.
    pub fn agenda(&self) -> Result<Agenda> {
        let votes = self.call(&ListVotes)??;
        Ok(Agenda { table: self.directory()?.table(), votes })
    }

    pub fn report(&self) -> Result<Report> {
        self.ask(&Inquiry)
    }

    /// Makes one of the owner's calls. It waits a while for a steward that has only just started.
    pub fn ask<T, C: Call<Reply = Result<T, OrderError>>>(&self, call: &C) -> Result<T> {
        self.connect(async |peers| {
            let deadline = Instant::now() + PATIENCE;
            loop {
                match peers.call(&self.contact, call, PATIENCE).await.context(UNANSWERED)? {
                    Err(OrderError::CatchingUp) if Instant::now() < deadline => sleep(RETRY).await,
                    outcome => return Ok(outcome?),
                }
            }
        })
    }

    /// Makes a call that the steward answers even while it catches up.
    pub fn call<C: Call>(&self, call: &C) -> Result<C::Reply> {
        self.connect(async |peers| {
            peers.call(&self.contact, call, PATIENCE).await.context(UNANSWERED)
        })
    }

    pub fn order(&self, order: Order) -> Result<()> {
        Ok(self.ask(&Orders(vec![order]))?.into_iter().collect::<Result<(), _>>()?)
    }

    /// Those of `stewards` that answer at their addresses, counting this one.
    pub fn answering(&self, stewards: &[Contact]) -> Result<Vec<Contact>> {
        self.connect(async |peers| {
            let swaps = stewards.iter().map(|it| gossip::swap(&self.directory, &peers, it));
            let outcomes = stewards.iter().zip(join_all(swaps).await);
            let answered = outcomes.filter(|(it, swap)| swap.is_ok() || it.id == self.id());
            Ok(answered.map(|(steward, _)| *steward).collect())
        })
    }

    /// Whether this steward answers at the address that the others use, when tried from here.
    pub fn answers_at(&self, card: &Contact) -> Result<bool> {
        self.connect(async |peers| Ok(peers.call(card, &Inquiry, STEWARD_PATIENCE).await.is_ok()))
    }

    /// Makes the same call to each of `stewards`.
    pub fn call_stewards<C: Call>(&self, stewards: &[Contact], call: &C) -> Result<Replies<C>> {
        self.connect(async |peers| {
            let ask = async |steward: &Contact| {
                let to = if steward.id == self.id() { &self.contact } else { steward };
                (to.id, peers.call(to, call, STEWARD_PATIENCE).await)
            };
            Ok(join_all(stewards.iter().map(ask)).await)
        })
    }

    pub fn versions(&self) -> Result<BTreeMap<ServerId, Version>> {
        Ok(self.call(&ListVersions)??.into_iter().collect())
    }

    fn connect<T>(&self, talk: impl AsyncFnOnce(Peers) -> Result<T>) -> Result<T> {
        shelf_runtime::run(Threads::ONE, |machine| {
            let host = machine.dialling_host(&self.identity, Reach::direct(true));
            talk(Peers::new(host, self.contact.id))
        })
    }
}
