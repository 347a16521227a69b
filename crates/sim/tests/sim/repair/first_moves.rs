//! After a growth, one copy of each block reaches a newcomer before any second one does (B2200).

use futures::future::join_all;
use shelf_format::{BLOCK_BYTES, PARITY_COLUMNS};
use shelf_server::{Limits, steward::Order};

use super::*;

const FOUNDERS: usize = 12;
const STRIPES: usize = 20;

/// The seconds from an admission until each stage of the moves.
#[derive(Debug, Default)]
struct Timeline {
    /// The founders' loss would destroy none of these few stripes.
    stripes_safe: Option<u64>,
    /// They have every copy of at most one block in 80, which is safe for a full-size fleet too.
    blocks_safe: Option<u64>,
    /// Every block is on its rightful holders.
    in_place: Option<u64>,
    /// The blocks that the founders had sent by then.
    sent_by_founders: f64,
}

/// Every server sends and receives one block in four seconds.
async fn grown(world: &World, newcomers: usize) -> Cluster {
    let limits = Limits { repair_rate: Some(BLOCK_BYTES as u64 / 4), ..Limits::default() };
    let plan = ClusterSpec { newcomers, seed_stripes: STRIPES, limits, ..ClusterSpec::default() };
    let cluster = settled(world, plan).await;
    let newcomers = cluster.servers[FOUNDERS..].iter();
    join_all(newcomers.map(|it| cluster.order(Order::Admit(it.member)))).await;
    cluster
}

async fn follow_the_moves(cluster: &Cluster) -> Timeline {
    let newcomers = &cluster.servers[FOUNDERS..];
    let is_exposed = |block: &BlockAddress| newcomers.iter().all(|it| !it.store().contains(block));
    let mut timeline = Timeline::default();
    for second in (5..P4.as_secs()).step_by(5) {
        sleep(Duration::from_secs(5)).await;
        let roster = cluster.servers[0].directory().current();
        let is_in_place = |block: BlockAddress| {
            let rightful = placement::holders(roster.ring(), block.position());
            rightful.iter().all(|it| cluster.server(&it.id()).store().contains(&block))
        };
        let exposed_in = |stripe: &StripeName| addresses(*stripe).filter(is_exposed).count();
        let exposed = Vec::from_iter(cluster.seed_stripes.iter().map(exposed_in));
        if exposed.iter().all(|columns| *columns <= PARITY_COLUMNS) {
            timeline.stripes_safe.get_or_insert(second);
        }
        // Some blocks belong on three founders still.
        let stays = |block: &BlockAddress| is_exposed(block) && is_in_place(*block);
        let unmoved = exposed.iter().sum::<usize>() - blocks(cluster).filter(stays).count();
        if second > 30 && unmoved <= STRIPES * COLUMNS / 80 {
            timeline.blocks_safe.get_or_insert(second);
        }
        if second > 30 && blocks(cluster).all(is_in_place) {
            timeline.in_place = Some(second);
            let founders = cluster.servers[..FOUNDERS].iter();
            timeline.sent_by_founders = founders.map(|it| it.metric("repair_blocks_sent")).sum();
            break;
        }
    }
    timeline
}

#[test]
fn b2200_the_founders_need_to_send_each_block_only_once_before_their_loss_is_harmless() {
    /// What the 8 holders among the founders need to send each block once.
    const ONE_COPY_SECONDS: u64 = (STRIPES * COLUMNS * 4 / 8) as u64;
    let timelines = crate::in_parallel([24, 48], |newcomers| {
        World::run(1, async |world| follow_the_moves(&grown(&world, *newcomers).await).await)
    });
    println!("{timelines:?}");
    for timeline in &timelines {
        assert!(timeline.sent_by_founders <= 1.15 * (STRIPES * COLUMNS) as f64, "{timelines:?}");
        assert!(timeline.stripes_safe.unwrap() <= ONE_COPY_SECONDS, "{timelines:?}");
        assert!(timeline.in_place.unwrap() <= ONE_COPY_SECONDS * 5 / 3, "{timelines:?}");
    }
}

#[test]
fn a_newcomer_that_accepts_moves_and_fetches_none_holds_up_no_other() {
    use std::future::ready;

    use shelf_server::repair::calls::{Digest, Digests, Intake, Possession, Supply, Which};

    World::run(2, async |world| {
        let cluster = grown(&world, 24).await;
        let idler = &cluster.servers[FOUNDERS + 1];
        idler.restart_answering(|_, router| {
            let room = Intake::Open;
            router
                .route::<Digest>(move |_, _| {
                    ready(Digests { room, is_empty: false, summaries: Vec::new() })
                })
                .route::<Which>(move |_, it| ready((room, vec![Possession::Lacks; it.0.len()])))
                .route::<Supply>(|_, it| ready(vec![true; it.0.len()]));
        });
        sleep(P4).await;
        let roster = cluster.servers[0].directory().current();
        for block in blocks(&cluster) {
            let mut rightful = placement::holders(roster.ring(), block.position());
            rightful.retain(|it| it.id() != idler.id());
            assert!(rightful.iter().all(|it| cluster.server(&it.id()).store().contains(&block)));
        }
    });
}
