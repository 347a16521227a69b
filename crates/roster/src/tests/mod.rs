mod contests;
mod model;
mod succession;

use std::{net::SocketAddr, sync::Arc, time::Duration};

use shelf_format::signing::PublicKey;

use crate::{
    identity::{Contact, Identity, ServerId},
    snapshot::Proof,
    *,
};

const NOW: Duration = Duration::from_secs(1_800_000_000);

pub fn key(seed: u8) -> Identity {
    Identity::from_seed([seed; 32])
}

pub fn council(seeds: &[u8]) -> Vec<Contact> {
    let address = SocketAddr::from(([127, 0, 0, 1], 1));
    seeds.iter().map(|seed| Contact { id: ServerId::of(&key(*seed)), address }).collect()
}

pub fn member(index: u8) -> Member {
    let address = SocketAddr::from(([127, 0, 0, 1], u16::from(index) + 1));
    Member::new(Contact { id: ServerId(PublicKey([index; 32])), address }, House::Guard, [7; 8])
}

pub fn network() -> Network {
    Network::new(council(&[0, 1, 2]), Duration::from_secs(20), true)
}

/// What `known` has, with `facts`, as these stewards sign it.
fn snapshot(known: &Known, signers: &[u8], facts: impl IntoIterator<Item = Fact>) -> Snapshot {
    let mut table = Table::clone(known.table());
    facts.into_iter().for_each(|fact| table.extend([table.next(fact)]));
    Snapshot::signed(table, known.network(), &Vec::from_iter(signers.iter().map(|it| key(*it))))
}

fn decide(known: &mut Known, signers: &[u8], fact: Fact) {
    let whole = snapshot(known, signers, [fact]).since(0);
    assert_eq!(known.apply(whole.into()), Ok(true));
}

/// Three stewards, and one server.
fn founded() -> Known {
    let mut known = Known::new(network());
    decide(&mut known, &[0, 1, 2], Fact::server(member(0)));
    known
}

fn tell(from: &Known, to: &mut Known) {
    let versions = to.versions();
    let table =
        from.snapshot().zip(from.base_for(&versions)).map(|(it, base)| it.since(base).into());
    let updates = from.chain_since(versions.amendments).into_iter().chain(table);
    updates.chain(from.lists_since(&versions)).for_each(|update| _ = to.apply(update));
}

#[test]
fn a_forged_stale_or_rival_snapshot_is_named_and_changes_nothing() {
    let (first, mut known) = (founded(), founded());
    decide(&mut known, &[0, 1], Fact::Revoked(member(0).id()));
    let (before, next) = (known.lasting(), || [Fact::server(member(1))]);
    let mut repeated = snapshot(&known, &[0], next()).since(0);
    let Proof::Signatures(signatures) = &mut repeated.seal.proof else { unreachable!() };
    signatures.push(signatures[0]);
    let whole = snapshot(&known, &[0, 1], next()).since(0);
    let short = Delta { rows: known.snapshot().unwrap().since(0).rows, ..whole };
    let rival =
        snapshot(&first, &[1, 2], [Fact::Retired(shelf_format::PassKey(PublicKey([1; 32])))]);
    for (delta, error) in [
        (snapshot(&known, &[0], next()).since(0), BadUpdate::Forged),
        (repeated, BadUpdate::Forged),
        (short, BadUpdate::Damaged),
        (first.snapshot().unwrap().since(0), BadUpdate::Stale),
        (rival.since(0), BadUpdate::Rival),
    ] {
        assert_eq!(known.apply(delta.into()), Err(error));
        assert_eq!(known.lasting(), before);
    }
    assert_eq!(known.rival().map(Snapshot::table), Some(rival.table()));
}

#[test]
fn no_altered_update_is_taken() {
    let mut known = founded();
    let list = List { silent: [Tag::of(&member(0).id())].into(), ..List::default() };
    known.take_list(list.sign(known.network(), &key(0), NOW).unwrap()).unwrap();
    decide(&mut known, &[0, 1], Fact::server(member(1)));
    let start = founded();
    let table = Update::from(known.snapshot().unwrap().since(1));
    for update in known.lists_since(&start.versions()).into_iter().chain([table]) {
        let (bytes, mut genuine) = (wire::encode(&update), start.clone());
        assert_eq!(genuine.apply(update), Ok(true));
        for bit in 0..bytes.len() * 8 {
            let (mut bytes, mut target) = (bytes.clone(), start.clone());
            bytes[bit / 8] ^= 1 << (bit % 8);
            if wire::decode(&bytes).is_ok_and(|update| target.apply(update) == Ok(true)) {
                assert!(target.table() == genuine.table() && target.lists().eq(genuine.lists()));
            }
        }
    }
}

#[test]
fn a_reader_follows_a_steward_that_went_on_from_another_list() {
    let sign = |known: &mut Known, server| {
        let old = known.lists().next().map_or_else(Arc::default, |it| it.list.clone());
        let silent = old.silent.iter().copied().chain([Tag::of(&member(server).id())]).collect();
        let list = List { silent, ..List::clone(&old) }.sign(known.network(), &key(0), NOW);
        known.take_list(list.unwrap()).unwrap();
    };
    let (mut lost, mut known) = (founded(), founded());
    sign(&mut lost, 1);
    [2, 3].into_iter().for_each(|server| sign(&mut known, server));
    assert_eq!(lost.apply(known.lists_since(&lost.versions()).remove(0)), Err(BadUpdate::Forged));
    tell(&known, &mut lost);
    assert!(lost.lists().eq(known.lists()));
}

#[test]
fn a_revocation_outranks_a_change_made_at_the_same_time_but_not_a_new_admission() {
    let admitted = Row::after(None, Fact::server(member(0)));
    let revoked = Row::after(Some(&admitted), Fact::Revoked(member(0).id()));
    let changed = Row::after(Some(&admitted), Fact::server(Member { points: 1, ..member(0) }));
    assert_eq!(Row::after(Some(&changed), revoked.fact.clone()), revoked);
    assert!(changed < revoked && revoked < Row::after(Some(&revoked), admitted.fact));
}

#[test]
fn two_nodes_with_rival_snapshots_each_get_the_others() {
    let (mut lower, mut higher) = (founded(), founded());
    decide(&mut lower, &[0, 1], Fact::server(member(1)));
    decide(&mut higher, &[1, 2], Fact::Revoked(member(0).id()));
    // The difference does not fit, and then the whole is a rival.
    (0..2).for_each(|_| tell(&higher, &mut lower));
    tell(&lower, &mut higher);
    let rivals = [&lower, &higher].map(|it| it.rival().map(Snapshot::table));
    assert_eq!(rivals, [Some(higher.table()), Some(lower.table())]);
}
