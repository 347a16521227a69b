mod recap;
mod succession;

use std::{collections::BTreeSet, net::SocketAddr, time::Duration};

use rand::{Rng, SeedableRng, rngs::StdRng};
use shelf_format::{
    pass::{Pass, PassKey},
    signing::PublicKey,
};

use super::*;
use crate::{
    identity::{Contact, Identity, ServerId},
    ring::DEPTH,
    wire,
};

const NOW: Duration = Duration::from_secs(1_800_000_000);

struct World {
    stewards: Vec<Identity>,
    members: Vec<Member>,
    file: NetworkFile,
    directory: Directory,
}

fn member(index: usize) -> Member {
    let key = *blake3::hash(&(index as u64).to_le_bytes()).as_bytes();
    let address = SocketAddr::from(([127, 0, 0, 1], index as u16 + 1));
    Member::new(Contact { id: ServerId(PublicKey(key)), address }, House::ALL[index % 3], [7; 8])
}

fn pass(seed: u8) -> PassKey {
    Pass::from_seed([seed; 32]).key()
}

impl World {
    fn new(servers: usize) -> Self {
        Self::of((0..servers).map(member).collect())
    }

    fn of(members: Vec<Member>) -> Self {
        let stewards: Vec<_> = (0..3).map(|seed| Identity::from_seed([seed; 32])).collect();
        let address = SocketAddr::from(([127, 0, 0, 1], 1));
        let contacts = stewards.iter().map(|key| Contact { id: ServerId::of(key), address });
        let network = Network::new(contacts.collect(), Duration::from_secs(20), true);
        let file = found(network, &stewards, &members, pass(1), NOW).unwrap();
        Self { directory: file.directory(), stewards, members, file }
    }

    fn amend(&self, stewards: &[usize], edit: impl Fn(&mut Draft)) {
        for &steward in stewards {
            let mut draft = self.directory.lists()[steward].amend(NOW);
            edit(&mut draft);
            let list = draft.sign(&self.file.network, &self.stewards[steward]).unwrap();
            assert_eq!(self.directory.adopt(list), Ok(true));
        }
    }

    fn set(&self, stewards: &[usize], server: usize, standing: Standing) {
        self.amend(stewards, |draft| draft.set_standing(&self.members[server].id(), standing));
    }

    /// Brings `other` up to date, and returns the bytes that took.
    fn update(&self, other: &Directory) -> usize {
        let bytes = wire::encode(&self.directory.updates_since(&other.versions()));
        for update in wire::decode::<Vec<Update>>(&bytes).unwrap() {
            assert_eq!(other.apply(update), Ok(true));
        }
        assert_eq!(other.lists(), self.directory.lists());
        bytes.len()
    }
}

/// Version 0.4 kept the salt, so its lists cannot tell this from a revocation that still waits.
#[test]
#[should_panic(expected = "B131:")]
fn known_bug_b131_a_revocation_is_not_offered_once_version_0_4_has_admitted_the_server_again() {
    let world = World::new(12);
    world.set(&[1, 2], 0, Standing::Stranger);
    world.amend(&[1], |draft| draft.admit(member(0)).unwrap());
    assert!(world.directory.current().admitted(&member(0).id()).is_some());
    let [ann, cy] = [0, 2].map(|it| ServerId::of(&world.stewards[it]));
    let offered = Ballots::of(&world.directory).to_second(&ann, &cy);
    assert_eq!(offered, [], "B131: an outdated revocation is offered");
}

#[test]
fn a_minority_changes_nothing_and_a_majority_does() {
    let moved = Contact { address: member(99).contact.address, ..member(0).contact };
    let edits: [&dyn Fn(&mut Draft); 11] = [
        &|draft| draft.admit(member(50)).unwrap(),
        &|draft| draft.set_standing(&member(0).id(), Standing::Silent),
        &|draft| draft.set_standing(&member(0).id(), Standing::Stranger),
        &|draft| draft.admit(Member { contact: moved, ..member(0) }).unwrap(),
        &|draft| draft.admit(Member { points: 9, ..member(0) }).unwrap(),
        &|draft| draft.admit(Member { points: 900, ..member(0) }).unwrap(),
        &|draft| draft.admit(Member { bandwidth: BANDWIDTH_MAX, ..member(0) }).unwrap(),
        &|draft| draft.set_front_page(Some("feed".into())).unwrap(),
        &|draft| draft.admit(Member { salt: [1; 8], ..member(0) }).unwrap(),
        &|draft| draft.set_pass(pass(2), PassState::Current).unwrap(),
        &|draft| draft.set_pass(pass(1), PassState::Retired).unwrap(),
    ];
    for edit in edits {
        let world = World::new(12);
        world.amend(&[0], edit);
        assert_eq!((world.directory.generation(), world.directory.revision()), (0, 1));
        world.amend(&[2], edit);
        assert_eq!(world.directory.generation(), 1);
    }
}

#[test]
fn a_server_changes_in_place_on_a_bare_majority() {
    let world = World::new(12);
    world.set(&[2], 0, Standing::Stranger);
    let contact = Contact { address: member(99).contact.address, ..member(0).contact };
    let changed = Member { contact, points: 900, bandwidth: 2 * BANDWIDTH_USUAL, ..member(0) };
    let listed = || world.directory.current().member(&contact.id).copied();
    world.amend(&[0], |draft| draft.admit(changed).unwrap());
    assert_eq!(listed(), Some(member(0)));
    world.amend(&[1], |draft| draft.admit(changed).unwrap());
    assert_eq!(listed(), Some(changed));
    let mut list = world.directory.lists().remove(0).amend(NOW);
    list.expire_alternates(u64::MAX);
    let list = list.sign(&world.file.network, &world.stewards[0]).unwrap();
    assert_eq!((list.alternates().count(), list.member(&contact.id)), (0, Some(&changed)));
}

/// Version 0.2 wrote the file, and printed the fingerprint and the holders.
#[test]
fn a_version_1_file_verifies_and_keeps_its_fingerprint_and_ring() {
    let old = NetworkFile::parse(include_str!("version_1.toml")).unwrap();
    let migrated = NetworkFile::parse(&old.to_toml()).unwrap();
    assert_eq!((old.lists.len(), &old), (3, &migrated));
    let roster = migrated.directory().current();
    assert!(roster.members().all(|member| member.bandwidth == BANDWIDTH_USUAL));
    let holder = |(step, house): (u64, House)| {
        let first = roster.ring().candidates(step << 59, house).next().unwrap();
        format!(" {:?}", first.id())
    };
    let holders: String = (0..32).zip(House::ALL.into_iter().cycle()).map(holder).collect();
    assert_eq!(old.network.fingerprint() + &holders, include_str!("version_1.txt").trim());
    let reader = Directory::new(old.network.clone(), []);
    for update in old.directory().updates_since(&reader.versions()) {
        assert_eq!(reader.apply(update), Ok(true));
    }
    assert_eq!(reader.lists(), old.lists);
}

#[test]
fn silent_servers_differ_from_strangers_and_retired_passes_from_unknown_ones() {
    let world = World::new(12);
    world.set(&[0, 1], 0, Standing::Silent);
    world.set(&[0, 1], 3, Standing::Stranger);
    world.amend(&[0, 1], |draft| draft.set_pass(pass(1), PassState::Retired).unwrap());
    let roster = world.directory.current();
    let standings = [0, 3, 6].map(|server| roster.standing(&member(server).id()));
    assert_eq!(standings, [Standing::Silent, Standing::Stranger, Standing::Present]);
    assert_eq!((roster.house(House::Guard).len(), roster.admitted_in(House::Guard).len()), (2, 3));
    assert_eq!(
        [pass(1), pass(2)].map(|p| roster.pass(&p)),
        [PassState::Retired, PassState::Unknown]
    );
}

#[test]
fn one_revocation_neither_revives_a_silent_server_nor_keeps_it_from_being_dropped() {
    let world = World::new(12);
    let standing = |server| world.directory.current().standing(&member(server).id());
    world.set(&[0, 1], 0, Standing::Silent);
    world.set(&[0], 0, Standing::Stranger);
    assert_eq!(standing(0), Standing::Silent);
    world.set(&[0], 1, Standing::Stranger);
    assert_eq!(standing(1), Standing::Present);
    world.set(&[1], 1, Standing::Silent);
    assert_eq!(standing(1), Standing::Silent);
}

#[test]
fn an_update_costs_what_changed_however_old_the_asker_is() {
    let world = World::new(900);
    let reader = world.file.directory();
    for round in 0..40 {
        world.set(&[0, 1, 2], round % 4, [Standing::Silent, Standing::Present][round / 4 % 2]);
    }
    world.amend(&[0, 1, 2], |draft| draft.admit(member(900)).unwrap());
    assert!(world.update(&reader) < 3 * (90 + 4 * 5 + 65));
}

#[test]
fn random_histories_reach_readers_of_any_age() {
    let mut rng = StdRng::seed_from_u64(1);
    let world = World::new(9);
    let empty = Directory::new(world.file.network.clone(), []);
    let readers = [empty, world.file.directory(), world.file.directory()];
    for _ in 0..300 {
        let (server, choice) = (member(rng.random_range(0..20)), rng.random_range(0..6u8));
        world.amend(&[rng.random_range(0..3)], |draft| match choice {
            0 | 1 => draft.admit(Member { points: 1 + u16::from(choice), ..server }).unwrap(),
            2 => draft.set_standing(&server.id(), Standing::Silent),
            3 => draft.set_standing(&server.id(), Standing::Present),
            4 => draft.set_standing(&server.id(), Standing::Stranger),
            _ => draft.set_pass(pass(server.id().as_bytes()[0]), PassState::Current).unwrap(),
        });
        if let Some(reader) = readers.get(rng.random_range(0..20)) {
            world.update(reader);
            assert!(reader.current() == world.directory.current());
        }
    }
}

#[test]
fn altered_and_replayed_updates_are_refused() {
    let world = World::new(12);
    let reader = world.file.directory();
    world.set(&[0], 1, Standing::Silent);
    let update = world.directory.updates_since(&reader.versions()).remove(0);
    let bytes = wire::encode(&update);
    for bit in 0..bytes.len() * 8 {
        let mut bytes = bytes.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        let target = world.file.directory();
        if wire::decode(&bytes).is_ok_and(|update| target.apply(update) == Ok(true)) {
            assert_eq!(target.lists(), world.directory.lists());
        }
    }
    world.set(&[0], 1, Standing::Present);
    world.update(&reader);
    assert_eq!(reader.apply(update), Ok(false));
}

#[test]
fn a_reader_follows_a_steward_that_went_on_from_an_older_list() {
    let (lost, world) = (World::new(12), World::new(12));
    lost.set(&[0], 1, Standing::Silent);
    world.set(&[0, 0], 2, Standing::Silent);
    let delta = world.directory.updates_since(&lost.directory.versions()).remove(0);
    assert_eq!(lost.directory.apply(delta), Err(BadList::Forged));
    world.update(&lost.directory);
}

#[test]
fn an_operator_stays_in_one_house() {
    let mut draft = World::new(3).file.lists[0].amend(NOW);
    let operator = member(0).operator;
    assert_eq!(draft.admit(Member { operator, ..member(3) }), Ok(()));
    let refusal = draft.admit(Member { operator, ..member(4) });
    assert_eq!(refusal, Err(DraftError::OtherHouse(House::Guard)));
}

#[test]
fn a_public_network_names_no_private_address() {
    let mut file = World::new(12).file;
    file.network.private = false;
    assert!(file.directory().current().is_empty());
    assert!(matches!(NetworkFile::parse(&file.to_toml()), Err(BadNetwork::Address(_))));
}

#[test]
fn a_network_file_survives_editors_and_shows_damage() {
    let file = World::new(12).file;
    let text = file.to_toml();
    let saved_on_windows = format!("\u{feff}{}", text.replace('\n', " \r\n"));
    assert_eq!(NetworkFile::parse(&saved_on_windows).unwrap(), file);
    let line = text.lines().find(|line| line.len() == 96 && !line.contains(' ')).unwrap();
    let mistake = NetworkFile::parse("version = 2\n\nid = = 1").unwrap_err().to_string();
    assert!(mistake.contains("line 3"), "{mistake}");
    let damaged = NetworkFile::parse(&text.replacen(line, "", 1));
    assert!(matches!(damaged, Err(BadNetwork::Damaged(_))));
}

#[test]
fn neighbours_are_in_the_next_house_and_allow_for_an_old_roster() {
    let world = World::new(300);
    let (guard, before) = (member(0).id(), world.directory.current());
    let lost: Vec<_> = before.neighbours(&guard).iter().take(5).map(Member::id).collect();
    world.amend(&[0, 1], |draft| {
        lost.iter().for_each(|id| draft.set_standing(id, Standing::Silent))
    });
    let after = world.directory.current();
    for (view, other) in [(&before, &after), (&after, &before)] {
        let neighbours = view.neighbours(&guard);
        assert_eq!(neighbours.len(), NEIGHBOURS);
        assert!(neighbours.iter().all(|to| to.house == House::Middle));
        assert!(neighbours.iter().all(|to| other.may_relay(&guard, &to.id())));
    }
    assert_eq!(before.members().filter(|to| before.may_relay(&guard, &to.id())).count(), 32);
}

#[test]
fn the_ring_follows_weights_and_a_loss_moves_only_the_lost_servers_blocks() {
    let mut members: Vec<_> = (0..30).map(member).collect();
    members[0].points *= 3;
    let world = World::of(members);
    let before = world.directory.current();
    world.set(&[0, 1], 0, Standing::Silent);
    let after = world.directory.current();
    let (mut rng, mut heavy) = (StdRng::seed_from_u64(2), 0);
    for position in (0..4000).map(|_| rng.random()).chain([0, u64::MAX]) {
        let order = |roster: &Roster| -> Vec<_> {
            roster.ring().candidates(position, House::Guard).map(Member::id).collect()
        };
        let mut expected = order(&before);
        assert_eq!((expected.len(), expected.iter().collect::<BTreeSet<_>>().len()), (10, 10));
        heavy += usize::from(expected[0] == member(0).id());
        expected.retain(|id| *id != member(0).id());
        assert_eq!(order(&after), expected);
    }
    assert!((850..1150).contains(&heavy), "a quarter of the points took {heavy} of 4000");
}

#[test]
fn arcs_and_segments_agree_with_candidates() {
    let world = World::new(15);
    world.set(&[0, 1], 1, Standing::Silent);
    let roster = world.directory.current();
    let ring = roster.ring();
    let first = |position, house, depth| -> Vec<_> {
        ring.candidates(position, house).take(depth).map(Member::id).collect()
    };
    for depth in [1, 2, DEPTH] {
        let mut covered = 0u128;
        for id in roster.admitted_in(House::Middle).iter().map(Member::id) {
            for (start, end) in ring.arcs(&id, depth).into_iter().map(|arc| arc.into_inner()) {
                covered += u128::from(end - start) + 1;
                let holds = |position| first(position, House::Middle, depth).contains(&id);
                assert!(holds(start) && holds(end));
                assert!(!start.checked_sub(1).is_some_and(holds));
                assert!(!end.checked_add(1).is_some_and(holds));
                assert_eq!(*ring.segment_in(&House::ALL, start).start(), start);
                let (from, to) = ring.segment_in(&House::ALL, end).into_inner();
                assert_eq!(to, end);
                assert!(House::ALL.iter().all(|h| first(from, *h, DEPTH) == first(to, *h, DEPTH)));
            }
        }
        assert_eq!(covered, (depth.min(4) as u128) << 64);
    }
}

#[test]
fn a_fleet_of_small_disks_gets_as_many_points_as_one_of_large_disks() {
    let mut network = World::new(3).file.network;
    let large = Member::points_for(128 << 30, network.usual_capacity);
    network.usual_capacity = 1 << 30;
    let text = NetworkFile { network, lists: Vec::new() }.to_toml();
    let usual = NetworkFile::parse(&text).unwrap().network.usual_capacity;
    assert_eq!((Member::points_for(512 << 20, usual), large), (256, 256));
    assert_eq!((Member::points_for(1, usual), Member::points_for(u64::MAX, usual)), (1, 4096));
}

/// As stewards on version 0.4 vote: a proposal takes back the vote for what is in force.
#[test]
#[should_panic(expected = "B37:")]
fn known_bug_b37_the_front_page_stays_while_two_old_stewards_propose_different_ones() {
    let world = World::new(3);
    for (stewards, feed) in [(&[0, 1, 2][..], "old"), (&[0], "one"), (&[1], "other")] {
        world.amend(stewards, |draft| draft.set_front_page(Some(feed.into())).unwrap());
    }
    let roster = world.directory.current();
    assert_eq!(roster.front_page(), Some(&b"old"[..]), "B37: no majority ended the front page");
}

/// As a steward on version 0.4 votes: a revocation takes back the vote for the admission.
#[test]
#[should_panic(expected = "B37:")]
fn known_bug_b37_one_signer_cannot_undo_an_admission_that_the_third_steward_never_saw() {
    let (world, new) = (World::new(3), member(9));
    let standing = || world.directory.current().standing(&new.id());
    world.amend(&[0, 1], |draft| draft.admit(new).unwrap());
    assert_eq!(standing(), Standing::Present);
    world.amend(&[0], |draft| draft.revoke(new).unwrap());
    assert_eq!(standing(), Standing::Present, "B37: one steward put a server out");
}
