//! With every steward's records and seized disks, can one tell who paid for a stripe?
//!
//! The spies get more than that: every disk, every draw and its reply, and every token as its
//! courier saw it. The control is the same reporters with a pass each, whose stamps stay on disk.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::FutureExt;
use rand::seq::SliceRandom;
use shelf_format::Stamp;
use shelf_net::{
    errand::Errand,
    identity::ServerId,
    roster::House,
    token::{
        Payment, Token,
        draw::{DrawKey, Question},
    },
    wire,
};
use shelf_sim::{ClusterSpec, World};

use super::*;
use crate::stats::Auc;

/// All that the stewards and couriers were shown.
#[derive(Default)]
struct Seen {
    /// Each pass's key, blinded tokens and blind signatures.
    by_pass: BTreeMap<shelf_format::PassKey, Vec<Bytes>>,
    draws: usize,
    tokens: BTreeMap<StripeName, Token>,
}

/// What is known about one stripe.
struct Evidence {
    payer: usize,
    /// Its stamp on disk, and its token's key and signatures.
    marks: Vec<Bytes>,
    signers: Vec<u8>,
    /// For each disk that holds some of it, the first slot that does.
    slots: BTreeMap<ServerId, u32>,
}

fn eavesdrop(cluster: &Cluster) -> Arc<Mutex<Seen>> {
    let seen = Arc::new(Mutex::new(Seen::default()));
    let keys =
        cluster.stewards.iter().map(|it| (ServerId::of(&it.identity), DrawKey::of(&it.identity)));
    let (keys, log) = (Arc::new(keys.collect::<BTreeMap<_, _>>()), seen.clone());
    let spy: shelf_sim::cluster::Lie = Arc::new(move |honest, errand| {
        let (keys, log) = (keys.clone(), log.clone());
        async move {
            let (answer, mut log) = (honest.answer(errand.clone()).await, log.lock());
            match (errand, &answer) {
                (Errand::Draw { steward, draw }, Ok(reply)) => {
                    let (question, channel) = keys[&steward].open(&draw).unwrap();
                    // A request for the time is the same from every reporter.
                    let Question::Tokens(request) = question else { return answer };
                    let signatures = channel.read_reply(reply).unwrap().unwrap().signatures;
                    let own = log.by_pass.entry(request.pass()).or_default();
                    own.push(wire::encode(&request.pass()).into());
                    own.extend(request.blinded.into_iter().chain(signatures));
                    log.draws += 1;
                }
                (Errand::Store { name, payment: Payment::SaltedToken(token, _), .. }, _) => {
                    log.tokens.insert(name, token);
                }
                _ => {}
            }
            answer
        }
        .boxed()
    });
    cluster.house(House::Courier).for_each(|courier| courier.set_courier_lie(Some(spy.clone())));
    seen
}

/// The most leading bits that any of `one` shares with any of `other`.
fn likeness(one: &[Bytes], other: &[Bytes]) -> f64 {
    let start = |bytes: &Bytes| u128::from_be_bytes(*bytes.first_chunk().unwrap());
    let pairs = one.iter().flat_map(|a| other.iter().map(move |b| start(a) ^ start(b)));
    pairs.map(u128::leading_zeros).max().unwrap().into()
}

fn auc(scores: impl Iterator<Item = (bool, f64)>) -> Auc {
    let (same, other): (Vec<_>, Vec<_>) = scores.partition(|(is_same, _)| *is_same);
    let values = |group: Vec<(bool, f64)>| Vec::from_iter(group.into_iter().map(|it| it.1));
    Auc::of(&values(same), &values(other))
}

/// How well each clue names a payer, or pairs two stripes: with tokens, and in the control.
fn measure(reporters: usize, each: usize) -> Vec<(&'static str, Auc, Option<Auc>)> {
    World::run(1, async |world| {
        let slots = 200 + reporters * each * 12;
        let cluster = Cluster::start(&world, ClusterSpec { slots, ..ClusterSpec::default() });
        let seen = eavesdrop(&cluster);
        let passes = join_all((0..reporters).map(|_| new_pass(&cluster, each as u32 + 3))).await;
        let homes = join_all(passes.iter().map(|pass| Home::new(&cluster, pass))).await;
        let records = || Vec::from_iter(cluster.stewards.iter().map(|it| it.ledger.lock().clone()));
        let (ledgers, draws) = (records(), seen.lock().draws);

        let mut turns: Vec<_> = (0..reporters * each).map(|turn| turn % reporters).collect();
        turns.shuffle(&mut world.rng());
        let mut payers = BTreeMap::new();
        for payer in turns {
            let key = homes[payer].memo(&cluster).await.unwrap();
            let stripes = *key.root_span().stack.stripes();
            let is_new =
                |it: &StripeName| !payers.contains_key(it) && !cluster.seed_stripes.contains(it);
            payers.insert(stripes.into_iter().find(is_new).unwrap(), payer);
        }
        // Publishing changed no steward's records by a byte, and no steward heard of it.
        assert!(records() == ledgers && seen.lock().draws == draws);

        let (seen, mut slots) = (seen.lock(), BTreeMap::<_, BTreeMap<_, _>>::new());
        for server in &cluster.servers {
            server.scan(|slot, block| {
                assert!(block.stamp == Stamp::NONE || !payers.contains_key(&block.address.stripe));
                slots.entry(block.address.stripe).or_default().entry(server.id()).or_insert(slot);
            });
        }
        let evidence = |has_stamps: bool| {
            let one = |(name, &payer): (&StripeName, &usize)| {
                let token = &seen.tokens[name];
                let stamp = if has_stamps { passes[payer].stamp(name) } else { token.stamp };
                let signatures = token.signatures.iter().map(|it| it.1.clone());
                let signers = token.signatures.iter().flat_map(|it| wire::encode(&it.0));
                let marks = signatures.chain([wire::encode(&stamp).into()]).collect();
                Evidence { payer, marks, signers: signers.collect(), slots: slots[name].clone() }
            };
            payers.iter().map(one).collect::<Vec<_>>()
        };
        let naming = |stripes: &[Evidence]| {
            auc(stripes.iter().flat_map(|stripe| {
                let records = passes.iter().map(|pass| &seen.by_pass[&pass.key()]).enumerate();
                records.map(|(who, own)| (who == stripe.payer, likeness(&stripe.marks, own)))
            }))
        };
        let pairing = |stripes: &[Evidence], score: fn(&Evidence, &Evidence) -> f64| {
            let pairs =
                (0..stripes.len()).flat_map(|a| (0..a).map(move |b| [&stripes[a], &stripes[b]]));
            auc(pairs.map(|[a, b]| (a.payer == b.payer, score(a, b))))
        };
        let by_marks = |a: &Evidence, b: &Evidence| likeness(&a.marks, &b.marks);
        let by_signers = |a: &Evidence, b: &Evidence| f64::from(a.signers == b.signers);
        let by_slots = |a: &Evidence, b: &Evidence| {
            let gaps =
                a.slots.iter().filter_map(|(disk, at)| Some(at.abs_diff(*b.slots.get(disk)?)));
            -f64::from(gaps.sum::<u32>())
        };
        let (real, control) = (evidence(false), evidence(true));
        vec![
            ("which reporter, by bytes", naming(&real), Some(naming(&control))),
            ("one payer, by bytes", pairing(&real, by_marks), Some(pairing(&control, by_marks))),
            ("one payer, by signers", pairing(&real, by_signers), None),
            ("one payer, by slots", pairing(&real, by_slots), None),
        ]
    })
}

fn check(reporters: usize, each: usize) {
    for (clue, real, control) in measure(reporters, each) {
        println!(
            "{clue}: {real}; control {}",
            control.as_ref().map_or("none".into(), Auc::to_string)
        );
        assert!(real.is_chance() && control.is_none_or(|it| it.value > 0.99), "{clue}");
    }
}

#[test]
fn stewards_and_disks_name_no_payer() {
    check(4, 6);
}

#[test]
#[ignore = "the full-size run that journal/rationed-passes.md quotes"]
fn stewards_and_disks_name_no_payer_among_300_stripes() {
    check(10, 30);
}
