mod ports;
mod recap;
mod standings;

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
        Self { directory: file.directory(), stewards, file }
    }

    fn decide(&self, facts: impl IntoIterator<Item = Fact>) {
        assert_eq!(self.directory.decide(&self.stewards[..2], facts), Ok(true));
    }

    /// Has these stewards miss those servers, and no others.
    fn miss(&self, stewards: &[usize], servers: &[usize]) {
        for &steward in stewards {
            let ids = servers.iter().map(|it| member(*it).id());
            assert_eq!(self.directory.set_silent(&self.stewards[steward], ids, NOW), Ok(true));
        }
    }

    /// Brings `other` up to date, and returns the bytes that took.
    fn update(&self, other: &Directory) -> usize {
        let bytes = wire::encode(&self.directory.updates_since(&other.versions()));
        for update in wire::decode::<Vec<Update>>(&bytes).unwrap() {
            assert_eq!(other.apply(update), Ok(true));
        }
        assert!(
            other.versions() == self.directory.versions()
                && other.current() == self.directory.current()
        );
        bytes.len()
    }
}

#[test]
fn a_minority_changes_nothing_and_a_majority_does() {
    let contact = Contact { address: member(99).contact.address, ..member(0).contact };
    let other_address = Some("[::1]:9".parse().unwrap());
    for fact in [
        Fact::server(member(50)),
        Fact::Revoked(member(0).id()),
        Fact::server(Member { contact, ..member(0) }),
        Fact::server(Member { points: 9, ..member(0) }),
        Fact::server(Member { bandwidth: BANDWIDTH_MAX, ..member(0) }),
        Fact::server(Member { salt: [1; 8], ..member(0) }),
        Fact::server(Member { zone: "heron".parse().ok(), other_address, ..member(0) }),
        Fact::server(Listing { web_address: Some("wss://a.example/".into()), ..member(0).into() }),
        Fact::FrontPage(Some("feed".into())),
        Fact::Pass(pass(2)),
        Fact::Retired(pass(1)),
    ] {
        let World { directory, stewards, .. } = World::new(12);
        assert_eq!(directory.decide(&stewards[..1], [fact.clone()]), Err(BadUpdate::Forged));
        assert_eq!((directory.generation(), directory.revision()), (0, 0));
        assert_eq!(directory.decide(&stewards[1..], [fact.clone()]), Ok(true));
        assert_eq!(directory.generation(), 1);
        let saved = NetworkFile::parse(&directory.to_file().to_toml()).unwrap().directory().table();
        assert_eq!(saved.get(&fact.subject()).unwrap().fact, fact);
    }
    let world = World::new(12);
    world.miss(&[0], &[0]);
    assert_eq!((world.directory.generation(), world.directory.revision()), (0, 1));
    world.miss(&[2], &[0]);
    assert_eq!(world.directory.generation(), 1);
}

/// Version 0.2 wrote the file, and printed the fingerprint and the holders.
#[test]
fn a_version_1_file_verifies_and_keeps_its_fingerprint_and_ring() {
    let old = NetworkFile::parse(include_str!("version_1.toml")).unwrap();
    let migrated = NetworkFile::parse(&old.to_toml()).unwrap();
    assert_eq!((old.directory().known().old_lists().count(), &old), (3, &migrated));
    let roster = migrated.directory().current();
    assert!(roster.members().all(|member| member.bandwidth == BANDWIDTH_USUAL));
    let holder = |(step, house): (u64, House)| {
        let first = roster.ring().candidates(step << 59, house).next().unwrap();
        format!(" {:?}", first.id())
    };
    let holders: String = (0..32).zip(House::ALL.into_iter().cycle()).map(holder).collect();
    assert_eq!(old.network.fingerprint() + &holders, include_str!("version_1.txt").trim());
    let reader = NetworkFile::bare(old.network.clone()).directory();
    for update in old.directory().updates_since(&reader.versions()) {
        assert_eq!(reader.apply(update), Ok(true));
    }
    assert_eq!(reader.to_file(), old);
}

#[test]
fn silent_servers_differ_from_strangers_and_retired_passes_from_unknown_ones() {
    let world = World::new(12);
    world.miss(&[0, 1], &[0]);
    world.decide([Fact::Revoked(member(3).id()), Fact::Retired(pass(1))]);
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
fn a_fleet_of_3000_has_a_small_file_and_one_change_costs_a_client_under_a_kilobyte() {
    let world = World::new(3000);
    let (reader, mut silent) = (world.file.directory(), Vec::from_iter(0..300));
    world.miss(&[0, 1, 2], &silent);
    world.decide((3000..3100).map(|it| Fact::Revoked(member(it).id())));
    world.update(&reader);
    let bytes = world.directory.to_file().to_toml().len();
    assert!(bytes < 350_000, "{bytes}");
    silent.push(300);
    world.miss(&[0, 1, 2], &silent);
    assert!(world.update(&reader) < 1000);
    for fact in [Fact::server(member(4000)), Fact::Revoked(member(1).id())] {
        world.decide([fact]);
        assert!(world.update(&reader) < 1000);
    }
}

#[test]
fn an_update_costs_what_changed_however_old_the_asker_is() {
    let world = World::new(900);
    let reader = world.file.directory();
    for round in 0..40 {
        world.miss(&[0, 1, 2], &[round % 4]);
        world.decide([Fact::server(Member { points: 1 + round as u16, ..member(round % 4) })]);
    }
    assert!(world.update(&reader) < 3 * 90 + 4 * 75 + 180);
}

#[test]
fn random_histories_reach_readers_of_any_age() {
    let mut rng = StdRng::seed_from_u64(1);
    let world = World::new(9);
    let empty = NetworkFile::bare(world.file.network.clone()).directory();
    let readers = [empty, world.file.directory(), world.file.directory()];
    for _ in 0..300 {
        let (index, choice) = (rng.random_range(0..20), rng.random_range(0..6u8));
        match choice {
            0 | 1 => world
                .decide([Fact::server(Member { points: 1 + u16::from(choice), ..member(index) })]),
            2 | 3 => world.miss(&[rng.random_range(0..3)], &[index, index / 2, 3]),
            4 => world.decide([Fact::Revoked(member(index).id())]),
            _ => world.decide([Fact::Pass(pass(index as u8))]),
        }
        if let Some(reader) = readers.get(rng.random_range(0..20)) {
            world.update(reader);
        }
    }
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
    let mut named = file.clone();
    named.network.site = Some("https://example.org/Read/".parse().unwrap());
    assert_eq!(NetworkFile::parse(&named.to_toml()).unwrap().network, named.network);
    assert_ne!(named.network.fingerprint(), file.network.fingerprint());
    let mistake = NetworkFile::parse("version = 2\n\nid = = 1").unwrap_err().to_string();
    assert!(mistake.contains("line 3"), "{mistake}");
    let damaged = NetworkFile::parse(&text.replacen(line, "", 1));
    assert!(matches!(damaged, Err(BadNetwork::Snapshot(BadUpdate::Damaged))));
}

#[test]
fn neighbours_are_in_the_next_house_and_allow_for_an_old_roster() {
    let world = World::new(300);
    let (guard, before) = (member(0).id(), world.directory.current());
    let lost: Vec<_> = before.neighbours(&guard).iter().take(5).map(Member::id).collect();
    for steward in &world.stewards {
        world.directory.set_silent(steward, lost.clone(), NOW).unwrap();
    }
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
    world.miss(&[0, 1], &[0]);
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
    world.miss(&[0, 1], &[1]);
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
    let text = NetworkFile::bare(network).to_toml();
    let usual = NetworkFile::parse(&text).unwrap().network.usual_capacity;
    assert_eq!((Member::points_for(512 << 20, usual), large), (256, 256));
    assert_eq!((Member::points_for(1, usual), Member::points_for(u64::MAX, usual)), (1, 4096));
}

#[test]
fn rival_snapshots_are_logged_ever_more_rarely() {
    thread_local!(static LINES: std::cell::Cell<usize> = const { std::cell::Cell::new(0) });
    struct Counter;
    impl log::Log for Counter {
        fn enabled(&self, _: &log::Metadata<'_>) -> bool {
            true
        }
        fn log(&self, record: &log::Record<'_>) {
            LINES.set(LINES.get() + usize::from(record.args().to_string().contains("rival")));
        }
        fn flush(&self) {}
    }
    log::set_logger(&Counter).unwrap();
    log::set_max_level(log::LevelFilter::Warn);

    let [ours, rivals @ ..] = [0, 1, 2].map(|index| {
        let world = World::new(3);
        world.decide([Fact::Revoked(member(index).id())]);
        world.directory
    });
    let lines_after = |senders: &[usize]| {
        for &sender in senders {
            let whole = rivals[sender].known().snapshot().unwrap().since(0);
            assert_eq!(ours.apply(whole.into()), Err(BadUpdate::Rival));
        }
        LINES.get()
    };
    assert_eq!(lines_after(&[0; 10]), 1);
    assert_eq!(lines_after(&[1, 0].repeat(50)), 7);
}
