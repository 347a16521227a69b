//! A server's part in circuits: guard, middle or courier, as its house decides.

mod admission;
mod backlog;
mod bandwidth;
mod bill;
mod client_link;
mod courier_link;
mod entrance;
mod errands;
mod headroom;
mod hop;
mod junction;
mod meter;
mod outreach;
mod pace;
mod port;
mod queue;
mod rate_limits;
mod relay_link;
mod revocation;
mod roster_feed;
mod run_up;
mod second_legs;
mod sources;
mod spare;
mod strain;
mod tethers;
mod usher;

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use futures::task::AtomicWaker;
use parking_lot::{Mutex, RwLock};
use prometheus_client::registry::Registry;
use shelf_feedstore::notices::Bulletin;
use shelf_net::{
    host::{FAST_BATCH_BYTES, Pool, Purpose, Stream},
    identity::{Contact, ServerId},
    lane::Lane,
    link::{self, LinkError},
    roster::{House, Roster},
};
use shelf_node::Node;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::timeout,
};

use self::{
    admission::{Admission, Share},
    bill::LinkBill,
    courier_link::CourierLink,
    entrance::Entrance,
    junction::Clock,
    outreach::Outreach,
    pace::Stretch,
    port::{End, Port},
    relay_link::RelayLink,
    second_legs::SecondLegs,
    tethers::Tethers,
};
pub use self::{
    bandwidth::{Bandwidth, Grant, Priority},
    errands::Answers,
    rate_limits::booked_for,
    spare::Notice,
};

const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
const LANE_TIMEOUT: Duration = Duration::from_secs(10);
/// The slowest lanes on which one circuit makes enough work to show in a link's timing: on a
/// client's link, and between relays. Holding the rest would only cost time.
const GUARDS_HOLD_FROM: Lane = Lane::Field;
const RELAYS_HOLD_FROM: Lane = Lane::Newsroom;

/// Carries the circuits that pass through one server.
pub struct Relay {
    node: Arc<Node>,
    courier: Arc<dyn Answers>,
    /// What a guard broadcasts to its clients.
    bulletin: Arc<RwLock<Bulletin>>,
    admission: Admission,
    entrance: Entrance,
    clock: Clock,
    outreach: Outreach,
    second_legs: SecondLegs,
    tethers: Tethers,
    /// Each lane has links of its own, so that a reader's cell never queues behind a video.
    onward: Mutex<BTreeMap<(ServerId, Lane), Arc<Port>>>,
}

impl Relay {
    /// A relay with no links yet. `courier` runs the errands of circuits that end here.
    pub fn new(
        node: Arc<Node>,
        courier: Arc<dyn Answers>,
        bulletin: Arc<RwLock<Bulletin>>,
        registry: &mut Registry,
    ) -> Arc<Self> {
        let admission = Admission::new(&node, registry);
        admission.bandwidth.follow_plan(&node);
        Arc::new(Self {
            clock: Clock::start(&node.host),
            tethers: Tethers::default(),
            node,
            courier,
            bulletin,
            admission,
            entrance: Entrance::new(registry),
            outreach: Outreach::new(registry),
            second_legs: SecondLegs::default(),
            onward: Mutex::default(),
        })
    }

    /// Bytes a second that are allotted to lanes now.
    pub fn lane_rate(&self) -> u64 {
        self.admission.bandwidth.allotted.get() as u64
    }

    /// Serves a guard as its usher or middle, or a middle as its courier.
    pub fn accept_relay(self: &Arc<Self>, mut stream: Box<dyn Stream>, peer: ServerId) {
        if !may_visit(&self.node.directory.current(), &peer, &self.node.id) {
            return;
        }
        let Some(place) = self.admission.relay_link(peer) else { return };
        let relay = self.clone();
        self.node.host.spawn(Pool::Paced, async move {
            let _place = place;
            let Ok(()) = stream.adopt() else { return };
            let Ok(Some(lane)) = read_first_byte(&mut stream).await.map(Lane::from_byte) else {
                return;
            };
            let node = relay.node.clone();
            if !may_relay(&node.directory.current(), &peer, &node.id, lane) {
                return;
            }
            hold_from(RELAYS_HOLD_FROM, lane, &mut *stream);
            if relay.house() == Some(House::Courier) {
                let (mut end, waker) = (CourierLink::new(relay, lane), AtomicWaker::new());
                node.while_admitted(&peer, link::run(stream, &mut end, &waker)).await;
            } else {
                let port = Port::new(lane, &relay.admission.backlog);
                let mut end = RelayLink::inbound(relay, port.clone());
                node.while_admitted(&peer, link::run(stream, &mut end, &port.waker)).await;
                port.close();
            }
        });
    }

    fn grant(&self, lane: Lane, rate: u64, priority: Priority) -> Option<Grant> {
        self.admission.bandwidth.grant(&self.node, lane, rate, priority)
    }

    /// Sets aside the bandwidth that a circuit needs to run.
    fn reserve(&self, lane: Lane, rate: u64) -> Result<Grant, End> {
        let grant = self.grant(lane, rate, Priority::Admitted);
        self.admission.refusals.inc_by(grant.is_none().into());
        grant.ok_or(End::NoRoom)
    }

    /// A place for one more circuit. Even a spare one keeps links open, which a plan pays for.
    fn place_for_circuit(&self, lane: Lane) -> Option<Share> {
        let Admission { bandwidth, circuits, .. } = &self.admission;
        circuits.take(1).filter(|_| !bandwidth.sheds(lane) && !bandwidth.is_swamped(&self.node))
    }

    fn bill_for_link(&self, lane: Lane) -> LinkBill {
        self.admission.bandwidth.bill.for_link(self.node.limits.plan, lane)
    }

    fn has_room(&self, lane: Lane, rate: u64) -> bool {
        self.admission.bandwidth.has_room(&self.node, lane, rate)
    }

    fn house(&self) -> Option<House> {
        self.house_of(&self.node.id)
    }

    fn house_of(&self, server: &ServerId) -> Option<House> {
        self.node.directory.current().admitted(server).map(|member| member.house)
    }

    /// The link to the next hop, dialled if need be. `None` unless the roster allows it.
    fn onward(self: &Arc<Self>, next: ServerId, lane: Lane) -> Option<Arc<Port>> {
        let roster = self.node.directory.current();
        let contact = roster.member(&next)?.contact;
        let mut ports = self.onward.lock();
        if let Some(port) = ports.get(&(next, lane)) {
            return Some(port.clone());
        }
        if !may_relay(&roster, &self.node.id, &next, lane) {
            return None;
        }
        let port = Port::new(lane, &self.admission.backlog);
        ports.insert((next, lane), port.clone());
        self.node.host.spawn(Pool::Paced, self.clone().run_onward(contact, port.clone()));
        Some(port)
    }

    async fn run_onward(self: Arc<Self>, contact: Contact, port: Arc<Port>) {
        let dial = async {
            let mut stream = self.node.host.dial(&contact, Purpose::RelayLink).await?;
            stream.write_u8(port.lane as u8).await?;
            hold_from(RELAYS_HOLD_FROM, port.lane, &mut *stream);
            io::Result::Ok(stream)
        };
        let is_guard = self.house() == Some(House::Guard);
        let mut has_failed = true;
        if let Ok(Ok(stream)) = timeout(DIAL_TIMEOUT, dial).await {
            let _counted = self.outreach.count_link();
            let stretch = if is_guard { Stretch::Leg } else { Stretch::Tail };
            let mut end = RelayLink::outbound(&self, port.clone(), stretch);
            has_failed =
                matches!(link::run(stream, &mut end, &port.waker).await, LinkError::Silent);
        }
        self.onward.lock().remove(&(contact.id, port.lane));
        port.close();
        if is_guard && has_failed {
            self.outreach.probe(&self.node).await;
        }
    }
}

/// Steady lanes keep to a few neighbours, which keeps their links few and full. A visit may go to
/// any usher or server of the next house, or its path would tell a courier where it came from. For
/// that reason a guard may also take `field`, which has few clients, to any middle.
fn may_relay(roster: &Roster, from: &ServerId, to: &ServerId, lane: Lane) -> bool {
    let is_guard = |id| roster.admitted(id).is_some_and(|it| it.house == House::Guard);
    let goes_anywhere = lane.is_spare() || lane == Lane::Field && is_guard(from) && !is_guard(to);
    if goes_anywhere { may_visit(roster, from, to) } else { roster.may_relay(from, to) }
}

fn may_visit(roster: &Roster, from: &ServerId, to: &ServerId) -> bool {
    let hops = roster.admitted(from).zip(roster.admitted(to));
    hops.is_some_and(|(from, to)| {
        let is_usher = [from.house, to.house] == [House::Guard; 2] && from.id() != to.id();
        from.house.next() == Some(to.house) || is_usher
    })
}

/// Reads the byte that names an accepted link's lane.
async fn read_first_byte(stream: &mut Box<dyn Stream>) -> io::Result<u8> {
    timeout(LANE_TIMEOUT, stream.read_u8()).await?
}

fn hold_from(slowest: Lane, lane: Lane, stream: &mut dyn Stream) {
    if lane.down_rate() >= slowest.down_rate() {
        stream.hold_batches(FAST_BATCH_BYTES);
    }
}
