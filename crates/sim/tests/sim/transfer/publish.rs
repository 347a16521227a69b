use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, future::join_all};
use shelf_client::{Client, Draft, Kind, Progress, PublishError};
use shelf_format::{FileKey, Pass, STRIPE_DATA_BYTES, Stack, Stripe, StripeName};
use shelf_net::{
    errand::{Errand, Refusal},
    identity::ServerId,
    lane::Lane,
    placement,
    receipt::{Receipt, Stage, StripeReceipts},
    roster::House,
    wire,
};
use shelf_sim::{World, cluster::addresses};
use tokio::{
    io::{AsyncRead, AsyncReadExt},
    time::{Instant, sleep, timeout},
};

use super::rig::{File, Rig, flip_a_bit, lasting_courier};

async fn stacks(client: &Client, key: &FileKey) -> Vec<Stack> {
    let all = client.open(key).await.unwrap().stacks().map(Result::unwrap);
    let mut all: Vec<Stack> = all.collect().await;
    all.sort_by_key(|stack| stack.to_bytes());
    all.dedup();
    all
}

fn stored(heard: &[(ServerId, Errand)]) -> BTreeSet<StripeName> {
    let name = |(_, errand): &(_, Errand)| match errand {
        Errand::Store { name, .. } => Some(*name),
        _ => None,
    };
    heard.iter().filter_map(name).collect()
}

async fn publish(
    client: &Client,
    file: &Arc<File>,
    source: impl AsyncRead + Send + Unpin,
) -> Result<FileKey, PublishError> {
    let draft =
        Draft { checkpoint: Some(file.clone()), ..Draft::new("the secret memo", Kind::File) };
    client.publish(draft, source, &Progress::default()).await
}

#[test]
fn randomizers_are_distinct_and_sealing_follows_the_last_upload() {
    World::run(1, async |world| {
        // The file needs four fifths of what is stored, and still repeats nothing.
        let rig = Rig::new(&world, 15, 873);
        let publisher = rig.publisher(Lane::Newsroom).await;
        let key = publisher.publish_bytes("file", world.random_bytes(3_000_000)).await.unwrap();
        let heard = rig.heard();
        let (stacks, own) = (stacks(&publisher, &key).await, stored(&heard));
        let stripes: BTreeSet<_> = stacks.iter().flat_map(|stack| *stack.stripes()).collect();
        assert_eq!((stacks.len(), own.len(), stripes.len()), (6, 6, 18));

        let first_seal = heard.iter().position(|(_, errand)| errand.kind() == "seal").unwrap();
        assert!(stored(&heard[first_seal..]).is_empty());
        let sealed = heard.iter().filter_map(|(_, errand)| match errand {
            Errand::Seal { name, .. } => Some(*name),
            _ => None,
        });
        assert_eq!(sealed.collect::<BTreeSet<_>>(), stripes);
    });
}

#[test]
fn each_stack_has_randomizers_from_two_couriers_and_none_that_is_plain_or_its_own() {
    World::run(2, async |world| {
        let rig = Rig::new(&world, 0, 582);
        let plain = Stripe::encode(vec![b'a'; STRIPE_DATA_BYTES].into());
        rig.cluster.plant(&plain);
        // Each courier has one good stripe of its own to offer, and mostly offers bad ones.
        let couriers = rig.cluster.house(shelf_net::roster::House::Courier);
        let good: Vec<_> =
            couriers.map(|server| (server.id(), rig.cluster.plant_random())).collect();
        let (offers, mut own, mut turn) = (good.clone(), plain.name(), 0);
        rig.meddle(move |courier, errand, answer| {
            match errand {
                Errand::Store { name, .. } => own = *name,
                Errand::Pick { .. } => {
                    let good = offers.iter().find(|(id, _)| *id == courier).unwrap().1;
                    turn += 1;
                    let choices =
                        [plain.name(), StripeName([turn as u8; 32]), own, good, good, good, good];
                    return Ok(wire::encode(&vec![choices[turn * turn / 3 % 7]]).into());
                }
                _ => {}
            }
            answer
        });
        let publisher = rig.publisher(Lane::Desk).await;
        let key = publisher.publish_bytes("file", world.random_bytes(3_000_000)).await.unwrap();
        for stack in stacks(&publisher, &key).await {
            let offered = good.iter().filter(|(_, name)| stack.stripes().contains(name));
            assert_eq!(offered.count(), 2);
        }
    });
}

#[test]
fn a_courier_that_alters_downloads_and_receipts_only_costs_time() {
    World::run(3, async |world| {
        let rig = Rig::new(&world, 8, 582);
        let publisher = rig.publisher(Lane::Desk).await;
        let bad = publisher.carrier().couriers()[0];
        rig.meddle(move |courier, errand, answer| {
            if courier == bad && errand.kind() != "pick" { flip_a_bit(answer) } else { answer }
        });
        let content = world.random_bytes(600_000);
        let key = publisher.publish_bytes("file", content.clone()).await.unwrap();
        assert_eq!(rig.cluster.census().under_replicated(), 0);
        assert!(publisher.fetch_bytes(&key).await.unwrap() == content);
    });
}

#[test]
fn a_courier_that_refuses_or_invents_every_pick_is_replaced() {
    for invents in [false, true] {
        World::run(11, async |world| {
            let rig = Rig::new(&world, 8, 582);
            let publisher = rig.publisher(Lane::Desk).await;
            let (bad, mut rng) = (lasting_courier(&publisher).await, world.rng());
            rig.meddle(move |courier, errand, answer| match errand {
                Errand::Pick { .. } if courier == bad && invents => {
                    Ok(wire::encode(&vec![StripeName(rand::Rng::random(&mut rng))]).into())
                }
                Errand::Pick { .. } if courier == bad => Err(Refusal::NotFound),
                _ => answer,
            });
            // More than the stock holds.
            publisher.publish_bytes("file", world.random_bytes(2_000_000)).await.unwrap();
        });
    }
}

#[test]
fn made_up_names_do_not_keep_a_publish_from_reusing_the_few_real_stripes() {
    World::run(1, async |world| {
        let rig = Rig::new(&world, 2, 582);
        let names = world.clone();
        rig.meddle(move |_, errand, answer| {
            let Errand::Pick { count: 2.., .. } = errand else { return answer };
            let mut offer: Vec<StripeName> = wire::decode(&answer?).unwrap();
            offer.insert(0, StripeName(rand::Rng::random(&mut names.rng())));
            Ok(wire::encode(&offer).into())
        });
        let content = world.random_bytes(1_200_000);
        let publisher = rig.publisher(Lane::Desk).await;
        let key = publisher.publish_bytes("file", content.clone()).await.unwrap();
        assert!(publisher.fetch_bytes(&key).await.unwrap() == content);
    });
}

#[test]
fn made_up_names_make_no_publish_repeat_a_randomizer() {
    World::run(1, async |world| {
        let (rig, names) = (Rig::new(&world, 30, 873), world.clone());
        let baits = rig.cluster.seed_stripes[..2].to_vec();
        // Lying holders put a made-up name, or one of the same two, before each honest offer.
        rig.meddle(move |_, errand, answer| {
            let Errand::Pick { .. } = errand else { return answer };
            let mut offer: Vec<StripeName> = wire::decode(&answer?).unwrap();
            let noise: [u8; 32] = rand::Rng::random(&mut names.rng());
            offer.insert(
                0,
                baits.get(usize::from(noise[0] % 4)).copied().unwrap_or(StripeName(noise)),
            );
            Ok(wire::encode(&offer).into())
        });
        let publisher = rig.publisher(Lane::Desk).await;
        let key = publisher.publish_bytes("file", world.random_bytes(4_000_000)).await.unwrap();
        let stacks = stacks(&publisher, &key).await;
        let stripes = BTreeSet::from_iter(stacks.iter().flat_map(|it| *it.stripes()));
        assert_eq!(stripes.len(), 3 * stacks.len(), "some stripes serve twice");
    });
}

/// Whether a publish repeats a randomizer, when so many of its couriers offer only the same two
/// stripes, with or without made-up ones, and pass no pick on.
fn repeats_beside_narrow_offers(seed: u64, liars: usize, made_up: u8) -> bool {
    World::run(seed, async |world| {
        let rig = Rig::new(&world, 30, 873);
        let publisher = rig.publisher(Lane::Desk).await;
        let baits = rig.cluster.seed_stripes[..2].to_vec();
        let all = rig.cluster.house(House::Courier).map(|it| it.id());
        let liars =
            Vec::from_iter(publisher.carrier().couriers().into_iter().chain(all).take(liars));
        let names = world.clone();
        rig.meddle(move |courier, errand, answer| match errand {
            Errand::Pick { .. } if liars.contains(&courier) => {
                let noise = (0..made_up).map(|_| StripeName(rand::Rng::random(&mut names.rng())));
                Ok(wire::encode(&Vec::from_iter(noise.chain(baits.clone()))).into())
            }
            Errand::PickVia { .. } if liars.contains(&courier) => Err(Refusal::Unreachable),
            _ => answer,
        });
        let key = publisher.publish_bytes("file", world.random_bytes(4_000_000)).await.unwrap();
        let stacks = stacks(&publisher, &key).await;
        BTreeSet::from_iter(stacks.iter().flat_map(|it| *it.stripes())).len() < 3 * stacks.len()
    })
}

#[test]
fn one_courier_that_offers_only_used_stripes_makes_no_publish_repeat_one() {
    assert_eq!([0, 1].map(|made_up| repeats_beside_narrow_offers(1, 1, made_up)), [false; 2]);
}

#[test]
fn nor_do_both_couriers_together() {
    assert_eq!(
        [(1, 0), (1, 1), (301, 1)]
            .map(|(seed, made_up)| repeats_beside_narrow_offers(seed, 2, made_up)),
        [false; 3]
    );
}

#[test]
#[should_panic(expected = "K60:")]
fn known_bug_k60_nor_do_all_that_the_client_has_a_path_to() {
    assert!(!repeats_beside_narrow_offers(1, usize::MAX, 0), "K60: some stripes serve twice");
}

/// One that stayed from circuit to circuit would link them (R20).
#[test]
fn each_circuit_draws_its_own_couriers_to_pass_picks_on_to() {
    World::run(1, async |world| {
        // The client's own six couriers are never drawn. Among four others, fair draws often agree.
        let rig = Rig::with_servers(&world, 60, 30, 873);
        let baits = rig.cluster.seed_stripes[..2].to_vec();
        rig.meddle(move |_, errand, answer| match errand {
            Errand::Pick { .. } => Ok(wire::encode(&baits).into()),
            _ => answer,
        });
        let publisher = rig.publisher(Lane::Desk).await;
        for _ in 0..4 {
            publisher.publish_bytes("file", world.random_bytes(2_000_000)).await.unwrap();
            sleep(Duration::from_secs(40)).await;
        }
        let mut first_asked = BTreeMap::new();
        for (via, errand) in rig.heard() {
            if let Errand::PickVia { courier, .. } = errand {
                first_asked.entry(via).or_insert(courier);
            }
        }
        assert!(first_asked.len() >= 4, "{first_asked:?}");
        assert!(BTreeSet::from_iter(first_asked.values()).len() >= 3, "{first_asked:?}");
    });
}

/// No courier can pass a pick on, which looks like a lie.
#[test]
fn a_publish_on_a_used_up_store_waits_only_one_turn_for_a_third_courier_that_is_dead() {
    World::run(1, async |world| {
        let rig = Rig::with_servers(&world, 9, 2, 873);
        rig.cluster.house(House::Courier).next().unwrap().kill();
        let (publisher, content) = (rig.publisher(Lane::Desk).await, world.random_bytes(3_000_000));
        let publish = publisher.publish_bytes("file", content.clone());
        let key = timeout(Duration::from_secs(80), publish).await.unwrap().unwrap();
        assert!(publisher.fetch_bytes(&key).await.unwrap() == content);
    });
}

#[test]
fn replayed_receipts_give_no_key() {
    World::run(4, async |world| {
        let rig = Rig::new(&world, 4, 582);
        // Each seal is answered with the true receipts for the nonce of the seal before it.
        let mut earlier = BTreeMap::new();
        rig.meddle(move |_, errand, answer| match errand {
            Errand::Seal { name, .. } => earlier.insert(*name, answer).unwrap_or(Ok(Bytes::new())),
            _ => answer,
        });
        let outcome = rig.publisher(Lane::Desk).await.publish_bytes("file", "memo".into()).await;
        assert!(matches!(outcome, Err(PublishError::TooFewReceipts)));
    });
}

#[test]
fn a_courier_that_stages_and_never_seals_gets_no_key() {
    World::run(4, async |world| {
        let rig = Rig::new(&world, 4, 582);
        let publisher = rig.publisher(Lane::Desk).await;
        // Each seal is answered with the holders' true receipts for its nonce, but staged ones.
        let (roster, servers) =
            (publisher.carrier().directory().current(), rig.cluster.servers.clone());
        rig.meddle(move |_, errand, answer| {
            let Errand::Seal { name, nonce, .. } = errand else { return answer };
            let mut receipts = StripeReceipts::default();
            for address in addresses(*name) {
                for holder in placement::holders(roster.ring(), address.position()) {
                    let key = &servers.iter().find(|it| it.id() == holder.id()).unwrap().identity;
                    receipts
                        .add(address.column, Receipt::sign(key, &address, nonce, Stage::Staged));
                }
            }
            Ok(wire::encode(&receipts).into())
        });
        let outcome = publisher.publish_bytes("file", "memo".into()).await;
        assert!(matches!(outcome, Err(PublishError::TooFewReceipts)));
    });
}

#[test]
fn refusals_that_waiting_cannot_mend_come_quickly() {
    World::run(5, async |world| {
        let rig = Rig::new(&world, 4, 88);
        let refusal = async |pass: Option<&Pass>| {
            let client = rig.client(Lane::Newsroom, pass).await;
            let publish = client.publish_bytes("file", world.random_bytes(10_000_000));
            timeout(Duration::from_secs(15), publish).await.unwrap().unwrap_err()
        };
        assert!(matches!(refusal(None).await, PublishError::NoPass));
        assert!(matches!(
            refusal(Some(&Pass::from_seed([9; 32]))).await,
            PublishError::PassRefused
        ));
        assert!(matches!(refusal(Some(&rig.cluster.pass)).await, PublishError::NetworkFull));
    });
}

#[test]
fn an_empty_network_must_be_seeded_first() {
    World::run(6, async |world| {
        let rig = Rig::new(&world, 0, 582);
        let publisher = rig.publisher(Lane::Desk).await;
        let outcome = publisher.publish_bytes("file", "memo".into()).await;
        assert!(matches!(outcome, Err(PublishError::NoRandomizers)));
        publisher.seed(4).await.unwrap();
        let census = rig.cluster.census();
        assert_eq!((census.stripes().len(), census.under_replicated()), (4, 0));
        publisher.publish_bytes("file", "memo".into()).await.unwrap();
    });
}

/// Four randomizers take 4 s to come, and a stripe 2 s on its one circuit. The rest is the luck of the
/// paths: picks are slower if both circuits have one courier, and both stripes go on one circuit
/// while the other is being replaced.
#[test]
fn a_stocked_desk_publishes_a_megabyte_without_downloading() {
    let runs = crate::in_parallel(7..67, |seed| {
        World::run(*seed, async |world| {
            let rig = Rig::new(&world, 16, 582);
            let (publisher, mut times) = (rig.publisher(Lane::Desk).await, Vec::new());
            for idle in [0, 15] {
                sleep(Duration::from_secs(idle)).await;
                let began = Instant::now();
                publisher.publish_bytes("file", world.random_bytes(1_000_000)).await.unwrap();
                times.push(began.elapsed().as_secs_f64());
            }
            (times[0], times[1])
        })
    });
    assert!(runs.iter().all(|(cold, stocked)| *cold < 8.0 && *stocked < 5.0), "{runs:?}");
    let prompt = runs.iter().filter(|(cold, stocked)| *cold < 7.0 && *stocked < 3.5).count();
    assert!(2 * prompt >= runs.len(), "{runs:?}");
}

#[test]
fn a_resumed_publish_skips_what_is_staged_and_its_record_tells_nothing() {
    World::run(8, async |world| {
        let rig = Rig::new(&world, 8, 582);
        let (publisher, file) = (rig.publisher(Lane::Newsroom).await, Arc::new(File::default()));
        let mut content = world.random_bytes(8 * STRIPE_DATA_BYTES - 9000).to_vec();
        let (_open, stuck) = tokio::io::duplex(1);
        let cut_short = publish(&publisher, &file, content[..7 * STRIPE_DATA_BYTES].chain(stuck));
        assert!(timeout(Duration::from_secs(10), cut_short).await.is_err());
        let first = stored(&rig.heard());
        assert_eq!(first.len(), 6);
        let record = file.0.lock().clone();
        let secrets = first.iter().map(|name| &name.0[..8]).chain([&content[..8], b"secret m"]);
        secrets.for_each(|secret| assert!(record.windows(8).all(|window| window != secret)));

        // With the old salt, a key would let a courier test guesses at a byte that has gone up.
        let mut struck_out = content.clone();
        struck_out[STRIPE_DATA_BYTES + 1] ^= 1;
        for other in [&struck_out[..], &content[..6 * STRIPE_DATA_BYTES]] {
            let outcome = publish(&publisher, &file, other).await;
            assert!(matches!(outcome, Err(PublishError::OtherContent)));
            assert!(stored(&rig.heard()).is_empty());
        }

        // One record is torn, and the file has changed past what was sent.
        file.0.lock().truncate(record.len() - 10);
        content[7 * STRIPE_DATA_BYTES + 1] ^= 1;
        let key = publish(&publisher, &file, &content[..]).await.unwrap();
        assert!((2..=3).contains(&stored(&rig.heard()).len()));
        assert!(publisher.fetch_bytes(&key).await.unwrap() == content);
    });
}

#[test]
fn a_publish_that_an_older_version_began_is_cut_as_it_was_then() {
    World::run(8, async |world| {
        let rig = Rig::new(&world, 8, 582);
        let publisher = rig.publisher(Lane::Newsroom).await;
        let content = world.random_bytes(2 * STRIPE_DATA_BYTES);
        for (version, root_kib) in [(1, 129), (2, 129), (3, 481)] {
            let file = Arc::new(File::default());
            file.0.lock().extend([version; 141]);
            let key = publish(&publisher, &file, &content[..]).await.unwrap();
            assert_eq!(key.root_span().bytes.len() / 1024, root_kib);
            assert!(publisher.fetch_bytes(&key).await.unwrap() == content);
        }
    });
}

/// A tag follows from the salt and the cut. If one changes, an unfinished publish pays again.
#[test]
fn each_version_of_a_checkpoint_finds_a_stack_by_a_pinned_tag() {
    World::run(8, async |world| {
        let rig = Rig::new(&world, 8, 582);
        let publisher = rig.publisher(Lane::Newsroom).await;
        let mut content = vec![0; STRIPE_DATA_BYTES + 100_000];
        blake3::Hasher::new().finalize_xof().fill(&mut content);
        for (version, pinned) in [
            (1, "8d9e6a9aa7a713266620a6df43250800"),
            (2, "6ddbcc0d3ea46edc91913143e1d86076"),
            (3, "a1e21e506f6868c4cb8587270e84e2a0"),
            (4, "974a0880a4e3aa76e10e372e65029909"),
        ] {
            let file = Arc::new(File::default());
            file.0.lock().extend([version; 141]);
            publish(&publisher, &file, &content[..]).await.unwrap();
            let saved = file.0.lock().clone();
            let tags: Vec<_> =
                saved.chunks(141).map(|it| data_encoding::HEXLOWER.encode(&it[..16])).collect();
            assert!(tags.iter().any(|tag| tag == pinned), "version {version}: {tags:?}");
        }
    });
}

#[test]
fn a_source_that_fails_at_its_last_read_gives_no_key() {
    struct Changed;
    impl AsyncRead for Changed {
        fn poll_read(
            self: std::pin::Pin<&mut Self>,
            _: &mut std::task::Context<'_>,
            _: &mut tokio::io::ReadBuf<'_>,
        ) -> std::task::Poll<io::Result<()>> {
            std::task::Poll::Ready(Err(io::Error::other("the file changed")))
        }
    }
    World::run(9, async |world| {
        let rig = Rig::new(&world, 4, 582);
        let publisher = rig.publisher(Lane::Desk).await;
        let content = world.random_bytes(8 * STRIPE_DATA_BYTES);
        let outcome = publish(&publisher, &Arc::default(), content[..].chain(Changed)).await;
        assert!(matches!(outcome, Err(PublishError::Source(_))));
        assert!(rig.heard().iter().all(|(_, errand)| errand.kind() != "seal"));
    });
}

#[test]
fn a_store_that_is_mostly_staged_still_offers_randomizers() {
    World::run(12, async |world| {
        let rig = Rig::new(&world, 2, 3273);
        let (_open, stuck) = tokio::io::duplex(1);
        let (content, first) =
            (world.random_bytes(80_000_000), rig.publisher(Lane::Newsroom).await);
        let (file, lane_time) = (Arc::default(), Duration::from_secs(12));
        assert!(
            timeout(lane_time, publish(&first, &file, content[..].chain(stuck))).await.is_err()
        );
        assert_eq!(stored(&rig.heard()).len(), 151);
        rig.meddle(|_, _, answer| answer.inspect_err(|refusal| panic!("{refusal}")));
        rig.published(&"memo".into()).await;
    });
}

#[test]
fn an_upload_outlasts_roving_circuits_on_the_reader_lane() {
    World::run(13, async |world| {
        let rig = Rig::new(&world, 8, 582);
        let publisher = rig.publisher(Lane::Reader).await;
        for _ in 0..2 {
            let publish = publisher.publish_bytes("file", world.random_bytes(60_000));
            timeout(Duration::from_secs(150), publish).await.unwrap().unwrap();
        }
    });
}

#[test]
fn a_dead_network_fails_a_publish_in_a_minute() {
    World::run(14, async |world| {
        let rig = Rig::new(&world, 8, 582);
        let (publisher, began) = (rig.publisher(Lane::Desk).await, Instant::now());
        sleep(Duration::from_millis(100)).await;
        rig.cluster.servers.iter().for_each(|server| server.kill());
        let outcome = publisher.publish_bytes("file", "memo".into()).await;
        assert!(matches!(outcome, Err(PublishError::Offline)));
        assert!((60..62).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
    });
}

#[test]
fn more_publishes_than_places_all_finish() {
    World::run(10, async |world| {
        let rig = Rig::new(&world, 8, 873);
        let publisher = rig.publisher(Lane::Newsroom).await;
        let publishes =
            (0..14).map(|_| publisher.publish_bytes("file", world.random_bytes(1_100_000)));
        assert!(join_all(publishes).await.iter().all(Result::is_ok));
    });
}

#[test]
fn stalled_pipes_keep_no_other_publish_waiting() {
    World::run(15, async |world| {
        let rig = Rig::new(&world, 8, 1746);
        let (publisher, start) =
            (rig.publisher(Lane::Newsroom).await, world.random_bytes(1_600_000));
        let (ends, pipes): (Vec<_>, Vec<_>) = (0..30).map(|_| tokio::io::duplex(1)).unzip();
        let stalled = join_all(pipes.into_iter().zip([0, start.len()].into_iter().cycle()).map(
            async |(pipe, len)| {
                publish(&publisher, &Arc::default(), start[..len].chain(pipe)).await
            },
        ));
        let memo = async {
            let memo = publisher.publish_bytes("file", "memo".into());
            timeout(Duration::from_secs(20), memo).await.unwrap().unwrap();
            drop(ends);
        };
        assert!(futures::join!(stalled, memo).0.iter().all(Result::is_ok));
    });
}
