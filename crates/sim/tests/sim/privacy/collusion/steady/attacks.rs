//! What the spies do to their suspect. To add an attack, add a variant and its arm in [`Attack::run`].

use std::{sync::Arc, time::Duration};

use clap::ValueEnum;
use futures::FutureExt;
use shelf_net::{
    host::Purpose,
    link::frame::{Kind, NO_CIRCUIT, header},
};
use shelf_sim::{
    Cluster, Packet,
    cluster::{Lie, SimClient},
    world::MachineId,
};
use tokio::time::sleep;

const MS: Duration = Duration::from_millis(1);
const FOR_EVER: Duration = Duration::from_secs(3600);
/// How long an attack goes on.
pub const ATTACK_TIME: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Attack {
    /// The guard adds 0.15 s each way, which is too little to be left for.
    Delays,
    /// It adds ever more.
    Creeps,
    /// It passes things on only every 0.4 s.
    Bunches,
    /// It goes on padding, but passes nothing down one leg.
    Drops,
    /// Or nothing up.
    DropsUp,
    /// It alters the cells of one leg.
    Spoils,
    /// It says that one middle has gone.
    KillsLeg,
    /// It hangs up.
    Kills,
    /// It falls silent.
    Freezes,
    /// It says that it has no more room.
    Revokes,
    /// A courier sends only every 0.25 s.
    CourierBunches,
    /// It falls silent for 1.5 s.
    CourierStalls,
    /// It answers with wrong bytes.
    CourierLies,
    /// It hangs up.
    CourierDies,
    /// A middle sends nothing to the guard for 0.6 s.
    MiddleStalls,
    /// The client's line is cut for 3 s.
    WatcherCuts,
    /// It shows what chance scores.
    Nothing,
}

/// Who looks for an attack.
#[derive(Clone, Copy, PartialEq)]
pub enum Lookout {
    CouriersAndHolders,
    GuardsAndWatcher,
    Watcher,
}

impl Attack {
    pub fn lookout(self) -> Lookout {
        use Attack::*;
        match self {
            CourierBunches | CourierStalls | CourierLies | CourierDies => Lookout::GuardsAndWatcher,
            MiddleStalls => Lookout::Watcher,
            _ => Lookout::CouriersAndHolders,
        }
    }

    /// Returns when it is over. With a `planted` leak, the middle passes the disturbance on.
    pub async fn run(self, cluster: &Cluster, client: &SimClient, planted: bool) {
        use Attack::*;
        let (world, path) = (&cluster.world, client.carrier().long_lived()[0].path());
        let [guard, middle, courier] = path.map(|id| cluster.server(&id).machine.id());
        let (client, began) = (client.machine.id(), world.elapsed());
        let mut is_first = true;
        let _tap = world.tap(move |packet| {
            let (way, since) = ((packet.from, packet.to), packet.at - began);
            let joins = |one, other| way == (one, other) || way == (other, one);
            let until_next = |period: u32| MS * (period - since.as_millis() as u32 % period);
            if packet.purpose == Some(Purpose::Calls) {
                return;
            } else if planted && packet.from == middle {
                plant(packet, self, guard, since);
            }
            match self {
                Delays if joins(client, guard) => packet.delay += 150 * MS,
                Creeps if way == (guard, client) => packet.delay += since / 2,
                Bunches if joins(client, guard) => packet.delay += until_next(400),
                Drops if way == (middle, guard) => packet.delay = FOR_EVER,
                DropsUp if way == (guard, middle) => packet.delay = FOR_EVER,
                Spoils if way == (middle, guard) => {
                    packet.bytes.iter_mut().skip(500).take(1).for_each(|byte| *byte ^= 1);
                }
                KillsLeg if joins(guard, middle) => packet.reset = true,
                Kills if joins(client, guard) => packet.reset = true,
                Freezes if joins(client, guard) => packet.delay = FOR_EVER,
                Revokes if way == (guard, client) && std::mem::take(&mut is_first) => {
                    let refusal = [&header(Kind::Close, NO_CIRCUIT, 1)[..], &[1]].concat();
                    packet.bytes.splice(..0, refusal);
                }
                CourierBunches if way == (courier, middle) => packet.delay += until_next(250),
                CourierStalls if way == (courier, middle) => {
                    packet.delay += (1500 * MS).saturating_sub(since);
                }
                CourierDies if joins(courier, middle) => packet.reset = true,
                MiddleStalls if way == (middle, guard) => {
                    packet.delay += (600 * MS).saturating_sub(since);
                }
                WatcherCuts if packet.from == client || packet.to == client => {
                    packet.delay += (3000 * MS).saturating_sub(since);
                }
                _ => {}
            }
        });
        cluster.server(&path[2]).set_courier_lie((self == CourierLies).then(wrong_bytes));
        sleep(ATTACK_TIME).await;
        cluster.server(&path[2]).set_courier_lie(None);
    }
}

/// A middle that keeps no time: 0.3 s of the disturbance shows on its other side.
fn plant(packet: &mut Packet, attack: Attack, guard: MachineId, since: Duration) {
    if (packet.to == guard) == (attack.lookout() != Lookout::CouriersAndHolders) && since > 200 * MS
    {
        packet.delay += 300 * MS;
    }
}

fn wrong_bytes() -> Lie {
    Arc::new(|honest, errand| {
        async move { Ok(honest.answer(errand).await?.iter().map(|byte| !byte).collect()) }.boxed()
    })
}
