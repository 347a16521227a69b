//! A server's port came after signatures on rosters had been stored.

use super::*;

#[test]
fn a_server_without_a_port_has_the_bytes_of_version_0_7() {
    for other_address in [None, Some("[::1]:9".parse().unwrap())] {
        let server = Member { other_address, ..member(0) };
        let Member { contact, house, points, operator, salt, bandwidth, zone, .. } = server;
        let old = (contact, house, points, operator, salt, bandwidth, zone, other_address);
        assert_eq!(wire::encode(&server), wire::encode(&old));
        assert_eq!(wire::decode(&wire::encode(&old)), Ok(server));
        assert_eq!(server.peak_rate(), bandwidth);
    }
}

#[test]
fn a_port_is_signed_and_stored_and_raises_the_files_version() {
    let world = World::new(6);
    assert!(world.directory.to_file().to_toml().contains("\nversion = 3\n"));
    let follower = world.file.directory();
    let server = Member { port: Some(2 * BANDWIDTH_USUAL), ..member(0) };
    world.decide([Fact::server(server)]);
    world.update(&follower);

    let text = follower.to_file().to_toml();
    assert!(text.contains("\nversion = 4\n"));
    let read = NetworkFile::parse(&text).unwrap().directory();
    assert_eq!(read.current().member(&server.id()), Some(&server));

    let hash =
        |port| Table::from_iter([Row::after(None, Fact::server(Member { port, ..server }))]).hash();
    assert_ne!(hash(server.port), hash(Some(3 * BANDWIDTH_USUAL)));
}

#[test]
fn a_port_is_faster_than_the_bandwidth_and_in_range() {
    let is_sound = |port| Fact::server(Member { port: Some(port), ..member(0) }).is_sound();
    assert!(is_sound(BANDWIDTH_USUAL + 1) && is_sound(BANDWIDTH_MAX));
    assert!(!is_sound(0) && !is_sound(BANDWIDTH_USUAL) && !is_sound(BANDWIDTH_MAX + 1));
}
