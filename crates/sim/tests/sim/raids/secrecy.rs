//! What spies, taken keys and seized disks can learn of spare copies.

use shelf_net::errand::Refusal;
use shelf_server::{
    holder::calls::Get,
    spares::calls::{Offer, Word},
};

use super::*;

#[test]
fn while_a_public_holder_serves_a_keeper_says_and_does_what_any_server_would() {
    World::run(1, async |world| {
        let cluster = Cluster::start(&world, spec(60));
        let address = addresses(File::publish(&cluster, 10_000).await.root()[0]).next().unwrap();
        let mut taken = public_holders(&cluster, &[address]);
        let spy = cluster.server(&taken.pop_first().unwrap());
        let (block, spy_machine) = (spy.store().get(&address).unwrap().unwrap(), spy.machine.id());
        freeze(&cluster, &taken);
        assert!(keepers(&cluster, address).len() > 1);
        let others = working(&cluster).count() - 1;

        let gets = ask_all(&cluster, spy.id(), Get { address }).await;
        assert!(gets.iter().all(|it| it.1 == Ok(None)));
        let heard = world.record(move |it| it.to == spy_machine && it.calls::<Get>().count() > 0);
        assert_eq!(suppliers(&cluster, spy.id(), &[address]).await.len(), others);
        assert_eq!((heard.take().len(), cluster.metric("spare_shown_blocks")), (others, 0.0));

        // With the key of a holder that gave a copy.
        let giver = taken.pop_first().unwrap();
        let due = now(&cluster).last_for(address.position());
        let offer = Offer { due, urgency: Urgency::Polite };
        working(&cluster).for_each(|it| it.machine.set_disk_hung(true));
        let words = ask_all(&cluster, giver, offer).await;
        assert!(words.iter().all(|it| it.1 == Ok(Word::Send)));
        let takers = ask_all(&cluster, giver, gift(&cluster, block.into_inner())).await;
        assert!(takers.iter().all(|it| it.1 == Ok(true)));
    });
}

#[test]
fn a_giver_writes_only_its_bookmark_and_a_holders_disk_and_key_lead_to_other_keepers() {
    World::run(2, async |world| {
        let plan = ClusterSpec { grace: MINUTE / 12, seed_stripes: 1, ..spec(90) };
        let cluster = Cluster::start(&world, plan);
        let places = || {
            let blocks = addresses(cluster.seed_stripes[0]);
            BTreeSet::from_iter(
                blocks
                    .flat_map(|at| keepers(&cluster, at).into_iter().map(move |it| (at, it.id()))),
            )
        };
        let written = || working(&cluster).map(|it| it.disk.bytes_written()).sum::<u64>();
        let before = written();
        sleep(MINUTE * 2 / 3).await;
        let first = places();
        // A bookmark is one page, which is written after each round and once more.
        let for_copies = 3 * COLUMNS * shelf_store::SLOT_BYTES;
        let for_bookmarks = (written() - before) as usize - for_copies;
        assert!(for_bookmarks <= (3 * COLUMNS + working(&cluster).count()) * 4096);

        first.iter().for_each(|(at, id)| cluster.server(id).store().remove_spare(at.position()));
        working(&cluster).for_each(|it| it.store().set_spare_note(&[]).unwrap());
        cluster.servers.iter().for_each(SimServer::restart);
        sleep(MINUTE * 2 / 3).await;
        assert!(first.len().min(places().len()) > 60 && places().intersection(&first).count() < 12);
    });
}

#[test]
fn a_made_up_key_starts_no_search_and_a_server_can_start_few() {
    World::run(3, async |world| {
        let cluster = Cluster::start(&world, spec(90));
        let (courier, spy) =
            (cluster.servers[2].with(|it| it.courier().clone()).unwrap(), cluster.servers[1].id());
        freeze(&cluster, &working(&cluster).skip(2).take(9).map(SimServer::id).collect());
        let seeks = world.record(|it| it.call_kind() == Some(Seek::KIND));
        for name in 0..20 {
            let read = Errand::Read {
                stripes: vec![StripeName([name; 32])],
                column: 0,
                offset: 0,
                len: 9,
            };
            let answer = courier.answer(read).await;
            assert!(matches!(answer, Err(Refusal::NotFound | Refusal::Unreachable)));
        }
        assert!(seeks.take().is_empty());

        let call = Seek(addresses(StripeName([0; 32])).collect());
        let rounds = join_all((0..14).map(|_| ask_all(&cluster, spy, call.clone()))).await;
        let answered = rounds.iter().flatten().filter(|it| it.1.is_ok()).count();
        assert_eq!(answered, 10 * rounds[0].len());
        assert!(!seeks.take().is_empty());
    });
}

/// With every disk in hand as each key comes: how often the new stripe has the fewest spare copies
/// of its stack, and how often the most.
fn guesses(is_restarted: bool, is_control: bool) -> [f64; 2] {
    const FILES: usize = 24;
    World::run(4, async |world| {
        let plan = ClusterSpec { slots: 378, grace: MINUTE / 12, seed_stripes: 12, ..spec(45) };
        let cluster = Cluster::start(&world, plan);
        sleep(MINUTE * 2 / 3).await;
        cluster.servers.iter().filter(|_| is_restarted).for_each(SimServer::restart);
        let client = cluster.client(Lane::Desk).await;
        let (mut known, mut scores) = (cluster.seed_stripes.clone(), [0.0; 2]);
        let (mut of_new, mut seeds) = (0.0, Vec::new());
        for _ in 0..FILES {
            let key = client.publish_bytes("file", world.random_bytes(10_000)).await.unwrap();
            let stack = *key.root_span().stack.stripes();
            let new = stack.iter().position(|it| !known.contains(it)).unwrap();
            known.push(stack[new]);
            of_new += spare_copies(&cluster, stack[new]) as f64 / FILES as f64;
            // Nothing renews a copy, so the control puts them back for when the stripe is reused.
            let mut withheld = Vec::new();
            for block in addresses(stack[new]).take(4).filter(|_| is_control) {
                for store in keepers(&cluster, block).into_iter().map(SimServer::store) {
                    withheld.push((store.get_spare(block.position()).unwrap(), store.clone()));
                    store.remove_spare(block.position());
                }
            }
            let copies = stack.map(|it| spare_copies(&cluster, it));
            withheld.iter().for_each(|(block, store)| store.put_spare(block, None).unwrap());
            let is_seed = |at: &usize| cluster.seed_stripes.contains(&stack[*at]);
            seeds.extend((0..3).filter(is_seed).map(|at| copies[at]));
            for (score, odd) in scores.iter_mut().zip([copies.iter().min(), copies.iter().max()]) {
                let tied = copies.iter().filter(|it| Some(*it) == odd).count();
                *score += f64::from(Some(&copies[new]) == odd) / (tied * FILES) as f64;
            }
        }
        // Most randomizers are nearly as new, so the seeds that were reused are compared too.
        let of_seeds = seeds.iter().sum::<usize>() as f64 / seeds.len() as f64;
        println!("{of_new:.1} copies of a new stripe, and {of_seeds:.1} of a seed");
        assert!((of_new / of_seeds - 1.0).abs() < 0.05);
        let (server, all) = (&cluster.servers[1], usize::MAX);
        assert_eq!(
            server.seized_store().spare_positions(.., all),
            server.store().spare_positions(.., all)
        );
        let mut secrets = shelf_sim::check::noise::Secrets::default();
        known.iter().for_each(|it| secrets.add(&it.0));
        assert_eq!(secrets.check_disk(server), Ok(()));
        println!("restarted {is_restarted}, control {is_control}: {scores:.2?}");
        scores
    })
}

#[test]
fn the_spare_copies_on_all_disks_do_not_show_which_stripe_was_new() {
    // A third, and three standard deviations.
    const LIMIT: f64 = 0.62;
    let cases = [(false, false), (true, false), (false, true)];
    let scores =
        crate::in_parallel(cases, |&(is_restarted, is_control)| guesses(is_restarted, is_control));
    assert!(scores[..2].as_flattened().iter().all(|it| *it < LIMIT) && scores[2][0] > LIMIT);
}
