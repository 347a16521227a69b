use shelf_format::{
    STRIPE_DATA_BYTES as STACK,
    layout::{
        Kind, NAME_BYTES_MAX, OpenError, PIECE_BYTES as PIECE,
        v1::{self, FANOUT},
    },
    looks_random,
};

use crate::shelf::{Shelf, noise, text};

const NODE: usize = PIECE * FANOUT as usize;
const ALL: std::ops::Range<u64> = 0..u64::MAX;

#[test]
fn files_around_every_boundary_come_back_exact() {
    let sources = [noise("a", NODE + 1), text(NODE + 1), vec![0; NODE + 1]];
    let edges = [1, PIECE, STACK, 2 * STACK, 3 * STACK, NODE];
    for size in edges.into_iter().flat_map(|edge| [edge - 1, edge, edge + 1]) {
        for source in &sources {
            let mut shelf = Shelf::default();
            let key = shelf.publish(1, "доклад.pdf", &source[..size]);
            let head = shelf.head(&key).unwrap();
            assert_eq!((&*head.about().name, head.about().size), ("доклад.pdf", size as u64));
            assert!(shelf.fetch(&key, ALL).unwrap() == source[..size], "size {size}");
        }
    }
}

#[test]
fn the_head_tells_about_how_much_a_fetch_brings() {
    let mixed = [noise("a", NODE), text(NODE), vec![0; NODE]].concat();
    for source in [&text(NODE / 2)[..], &vec![0; 2 * NODE], &mixed[..NODE + 1], &mixed] {
        let mut shelf = Shelf::default();
        let key = shelf.publish(1, "memo", source);
        let stored: usize = shelf.loads.values().map(|load| load.len()).sum();
        let told = shelf.head(&key).unwrap().stored_bytes().unwrap() as usize;
        assert!(told.abs_diff(stored) < stored / 20, "{told} for {stored}");
    }
}

#[test]
fn the_root_never_overflows_however_closely_the_tail_fits() {
    let (source, name) = (noise("b", 2 * STACK), "n".repeat(NAME_BYTES_MAX));
    for size in (STACK - 2500..STACK).chain(2 * STACK - 3000..2 * STACK).step_by(17) {
        let mut shelf = Shelf::default();
        let key = shelf.publish(1, &name, &source[..size]);
        assert!(shelf.fetch(&key, ALL).unwrap() == source[..size], "size {size}");
    }
}

#[test]
fn documents_take_the_fewest_stacks_and_fill_the_root() {
    let small = [(0, 1), (10_000, 1), (520_000, 1), (530_000, 2), (1_000_000, 2)];
    for (size, stacks) in small.into_iter().chain([(2 * STACK, 3), (NODE + 1, 33)]) {
        let mut shelf = Shelf::default();
        let key = shelf.publish(1, "memo", &noise("c", size));
        assert_eq!(shelf.loads.len(), stacks, "size {size}");
        assert!(key.root_span().bytes.len() >= size.min(STACK - 2 * PIECE));
    }
}

#[test]
fn a_file_whose_first_nodes_are_made_on_the_way_finds_any_piece() {
    let (part, mut shelf) = (noise("d", NODE), Shelf::default());
    let key = shelf.publish_chunks(1, "disk image", std::iter::repeat_n(&part[..], 18));
    for number in (0..18 * FANOUT).step_by(149).chain([18 * FANOUT - 1]) {
        let at = number * PIECE as u64;
        assert!(shelf.fetch(&key, at..at + 1).unwrap() == part[at as usize % NODE..][..PIECE]);
    }
}

#[test]
#[ignore = "writes 56 GiB, which takes minutes"]
fn an_index_of_three_levels_finds_any_piece() {
    let (zeros, last) = (vec![0; NODE], noise("d", 100));
    let (mut shelf, v1) =
        (Shelf::default(), v1::Writer::new([1; 32], "disk image".into(), Kind::File));
    let chunks = |count| std::iter::repeat_n(&zeros[..], count).chain([&last[..]]);
    for (count, key) in
        [(512, shelf.write_v1(v1, chunks(512))), (3072, shelf.publish_chunks(1, "", chunks(3072)))]
    {
        let end = NODE as u64 * count;
        assert_eq!(shelf.head(&key).unwrap().top().level(), 2);
        assert!(
            shelf
                .fetch(&key, end - 1..end + 1)
                .unwrap()
                .ends_with(&[&zeros[..PIECE], &last].concat())
        );
        assert!(shelf.fetch(&key, end / 3..end / 3 + 1).unwrap().starts_with(&zeros[..PIECE]));
    }
}

#[test]
fn the_layout_of_0_5_still_opens_and_takes_more_room() {
    for content in [text(NODE + 1), text(PIECE + 1)] {
        let mut shelf = Shelf::default();
        let writer = v1::Writer::new([1; 32], "memo".into(), Kind::File);
        let keys =
            [shelf.write_v1(writer, content.chunks(NODE)), shelf.publish(1, "memo", &content)];
        assert!(shelf.fetch(&keys[0], ALL).unwrap() == content);
        let [old, new] = keys.map(|key| shelf.head(&key).unwrap().stored_bytes().unwrap());
        assert!(100 * new < 82 * old, "{new} for {old}");
    }
}

#[test]
fn a_flipped_bit_anywhere_is_caught() {
    let content = [noise("e", STACK), text(3 * PIECE + 5)].concat();
    let mut shelf = Shelf::default();
    let key = shelf.publish(1, "memo", &content);
    for (stack, load) in shelf.loads.clone() {
        for at in (0..load.len()).step_by(4999) {
            let mut bent = load.to_vec();
            bent[at] ^= 1;
            shelf.loads.insert(stack, bent.into());
            assert_eq!(shelf.fetch(&key, ALL).err(), Some(OpenError::Wrong), "byte {at}");
        }
        shelf.loads.insert(stack, load);
    }
}

#[test]
fn the_same_file_under_two_salts_shares_nothing() {
    let content = text(4 * STACK);
    let loads = [1, 2].map(|salt| {
        let mut shelf = Shelf::default();
        shelf.publish(salt, "memo", &content);
        shelf.loads.into_values().max_by_key(|load| load.len()).unwrap()
    });
    let difference: Vec<u8> = loads[0].iter().zip(&loads[1]).map(|(a, b)| a ^ b).collect();
    assert!(looks_random(&loads[0][..8 * PIECE]) && looks_random(&difference[..8 * PIECE]));
}

#[test]
fn a_changed_file_under_the_same_salt_reuses_no_key_stream() {
    let mut content = noise("f", PIECE);
    let mut load = || {
        content[0] ^= 1;
        let mut shelf = Shelf::default();
        shelf.publish(1, "memo", &content);
        shelf.loads.pop_first().unwrap().1
    };
    let difference: Vec<u8> = load().iter().zip(load()).map(|(a, b)| a ^ b).collect();
    assert!(looks_random(&difference[..PIECE]));
}
