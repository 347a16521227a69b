//! A cluster whose couriers can be watched and made to lie, and stand-ins for files.

use std::{io, sync::Arc};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use shelf_client::{About, Checkpoint, Client, Sink, carrier::Settings};
use shelf_format::{FileKey, Pass};
use shelf_net::{
    errand::{Answer, Errand},
    identity::ServerId,
    lane::Lane,
    roster::House,
};
use shelf_server::{Server, relay::Answers};
pub use shelf_sim::cluster::lasting_courier;
use shelf_sim::{Cluster, ClusterSpec, World};

type Meddler = Box<dyn FnMut(ServerId, &Errand, Answer) -> Answer + Send>;

pub struct Rig {
    pub cluster: Cluster,
    couriers: Arc<Couriers>,
}

#[derive(Default)]
struct Couriers {
    meddler: Mutex<Option<Meddler>>,
    heard: Mutex<Vec<(ServerId, Errand)>>,
}

struct Watched(ServerId, Arc<dyn Answers>, Arc<Couriers>);

impl Answers for Watched {
    fn answer(&self, errand: Errand) -> BoxFuture<'_, Answer> {
        let Self(id, honest, couriers) = self;
        couriers.heard.lock().push((*id, errand.clone()));
        let meddled =
            honest.answer(errand.clone()).map(move |answer| match &mut *couriers.meddler.lock() {
                Some(meddler) => meddler(*id, &errand, answer),
                None => answer,
            });
        meddled.boxed()
    }
}

impl Rig {
    pub fn new(world: &World, seed_stripes: usize, slots: usize) -> Self {
        Self::with_servers(world, ClusterSpec::default().servers, seed_stripes, slots)
    }

    pub fn with_servers(world: &World, servers: usize, seed_stripes: usize, slots: usize) -> Self {
        let plan = ClusterSpec { servers, seed_stripes, slots, ..ClusterSpec::default() };
        let cluster = Cluster::start(world, plan);
        let couriers = Arc::new(Couriers::default());
        for server in cluster.house(House::Courier) {
            let wrap = |honest| Arc::new(Watched(server.id(), honest, couriers.clone())) as _;
            server.restart_as(server.disk.clone(), |host, config| {
                Some(Server::start_answering(host, config, Default::default(), |honest| {
                    wrap(honest)
                }))
            });
        }
        Self { cluster, couriers }
    }

    pub async fn client(&self, lane: Lane, pass: Option<&Pass>) -> Client {
        let (host, directory) =
            (self.cluster.world.machine(None).host(), self.cluster.network.directory());
        let settings = Settings::new(lane, directory, host.random());
        let client = Client::start(host, settings, pass.cloned());
        client.carrier().ready().await;
        client
    }

    pub async fn publisher(&self, lane: Lane) -> Client {
        self.client(lane, Some(&self.cluster.pass)).await
    }

    /// Publishes through a client that is gone afterwards.
    pub async fn published(&self, content: &Bytes) -> FileKey {
        self.publisher(Lane::Newsroom).await.publish_bytes("file", content.clone()).await.unwrap()
    }

    /// From now on, every courier's answer passes through `meddler`.
    pub fn meddle(
        &self,
        meddler: impl FnMut(ServerId, &Errand, Answer) -> Answer + Send + 'static,
    ) {
        *self.couriers.meddler.lock() = Some(Box::new(meddler));
    }

    /// The errands since the last call, and who got each.
    pub fn heard(&self) -> Vec<(ServerId, Errand)> {
        std::mem::take(&mut self.couriers.heard.lock())
    }

    /// The bytes that were read from whole stacks since the last look.
    pub fn bytes_read(&self) -> u32 {
        let length = |(_, errand)| match errand {
            Errand::Read { stripes, len, .. } if stripes.len() == 3 => len,
            _ => 0,
        };
        self.heard().into_iter().map(length).sum()
    }
}

pub fn flip_a_bit(answer: Answer) -> Answer {
    let mut bytes = answer?.to_vec();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    Ok(bytes.into())
}

/// A file in memory.
#[derive(Default)]
pub struct File(pub Mutex<Vec<u8>>);

impl Sink for File {
    fn begin(&self, about: &About) -> io::Result<()> {
        self.0.lock().resize(about.size as usize, 0);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        io::Write::write_all(&mut &mut self.0.lock()[offset as usize..], bytes)
    }

    fn resumes(&self) -> bool {
        !self.0.lock().is_empty()
    }

    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        io::Read::read_exact(&mut &self.0.lock()[offset as usize..], bytes)
    }
}

impl Checkpoint for File {
    fn load(&self) -> io::Result<Vec<u8>> {
        Ok(self.0.lock().clone())
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        self.0.lock().extend(bytes);
        Ok(())
    }
}
