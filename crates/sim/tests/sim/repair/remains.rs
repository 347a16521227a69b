//! A restart forgets which copies are unsaved. They are then permanent, whatever others say (C3).

use std::future::ready;

use shelf_net::errand::Errand;
use shelf_server::holder::calls::{Held, Holdings};

use super::{
    retiring::{upload, waiting},
    *,
};

const SECOND: Duration = Duration::from_secs(1);

fn unsaved(server: &SimServer) -> usize {
    server.metric("holder_unsaved_blocks") as usize
}

#[test]
fn they_get_three_copies_after_a_restart_and_nobody_is_charged() {
    World::run(8, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let (holder, name) = (&cluster.servers[1], upload(&cluster).await);
        sleep(2 * SECOND).await;
        let own = Vec::from_iter(addresses(name).filter(|it| holder.store().contains(it)));
        holder.restart();
        sleep(4 * PROMPT).await;
        assert!(!own.is_empty() && own.iter().all(|it| holders(&cluster, it).len() >= 3));
        let stored: usize = addresses(name).map(|it| holders(&cluster, &it).len()).sum();
        assert_eq!(stored - cluster.metric("holder_unsaved_blocks") as usize, 3 * own.len());
        assert_eq!(cluster.metric("repair_charged_blocks"), 0.0);
    });
}

#[test]
fn they_do_not_hold_up_a_retirement_after_the_others_copies_have_given_way() {
    World::run(2, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let remains = Vec::from_iter(addresses(upload(&cluster).await));
        let retiring = &cluster.servers[1];
        retiring.restart();
        sleep(8 * PROMPT).await;
        for other in all_holders(&cluster).iter().skip(1) {
            other.store().remove_all(&remains).unwrap();
            other.restart();
        }
        retiring.with(|server| server.retire());
        sleep(6 * PROMPT).await;
        assert_eq!(waiting(retiring), 0);
    });
}

#[test]
fn a_seal_saves_them_whenever_it_comes() {
    crate::in_parallel((0..40).step_by(3), |seconds| {
        World::run(3, async |world| {
            let cluster = settled(&world, ClusterSpec::default()).await;
            let name = upload(&cluster).await;
            cluster.servers[1].restart();
            sleep(SECOND + *seconds * SECOND).await;
            cluster.courier().answer(Errand::seal(name, [0; 16], &cluster.pass)).await.unwrap();
            sleep(8 * PROMPT).await;
            assert_eq!(unsaved(&cluster.servers[1]), 0, "sealed after {seconds} s");
        });
    });
}

#[test]
fn all_other_operators_cannot_have_the_last_copies_of_a_saved_stripe_give_way() {
    World::run(4, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        let (all, lost) = (all_holders(&cluster), addresses(cluster.seed_stripes[0]));
        let lost = Vec::from_iter(lost);
        all[1..].iter().for_each(|it| it.store().remove_all(&lost).unwrap());
        for liar in &all[1..] {
            liar.restart_answering(|_, router| {
                router.route::<Holdings>(|_, it| ready(vec![Held::Unsaved; it.0.len()]));
            });
        }
        all[0].restart();
        sleep(P4).await;
        assert_eq!(unsaved(all[0]), 0);
    });
}

#[test]
#[should_panic(expected = "K36:")]
fn known_bug_k36_they_give_their_room_back_when_all_holders_restart_at_once() {
    World::run(5, async |world| {
        let cluster = settled(&world, ClusterSpec::default()).await;
        upload(&cluster).await;
        all_holders(&cluster).iter().for_each(|it| it.restart());
        sleep(P4).await;
        let unsaved = cluster.metric("holder_unsaved_blocks") as usize;
        assert_eq!(unsaved, 3 * COLUMNS, "K36: copies that nobody sealed no longer give way");
    });
}
