use super::*;

#[test]
fn a_recap_serves_a_snapshot_of_any_age_in_a_few_times_the_bytes_that_it_lacks() {
    let (world, mut rng) = (World::new(300), StdRng::seed_from_u64(1));
    let mut snapshots = vec![NetworkFile::bare(world.file.network.clone())];
    for round in 0..120 {
        snapshots.push(world.directory.to_file());
        let server = rng.random_range(0..300);
        match round % 4 {
            0 => world.decide([Fact::server(member(300 + round))]),
            1 => world.miss(&[round % 3], &[]),
            _ => world.miss(&[0, 1, 2], &[server]),
        }
    }
    for snapshot in snapshots.iter().step_by(7) {
        let (client, mut recap, mut sent) = (snapshot.directory(), Recap::default(), 0);
        let lacking = world.directory.updates_since(&client.versions());
        let lacking: usize = lacking.iter().map(|update| wire::encode(update).len()).sum();
        while client.versions() != world.directory.versions() {
            let update = recap.next(&world.directory).expect("it ends with the whole table");
            let is_known = client.known().has_update(&update[..48]);
            assert_eq!(client.apply(wire::decode(&update).unwrap()) == Ok(false), is_known);
            sent += update.len();
        }
        assert!(sent <= 5 * lacking, "{sent} bytes for {lacking}");
    }
}
