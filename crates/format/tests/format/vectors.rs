//! The bytes of the stored formats, which must never change. `docs/reference/format.md` gives the inputs.

use std::fmt::Write;

use data_encoding::HEXLOWER;
use shelf_format::{
    BlockAddress, Pass, Stack, Stripe,
    layout::{Kind, v1::Writer},
    xor_into,
};

use crate::{
    shelf::{Shelf, noise},
    trees::stream,
};

#[test]
fn the_pinned_vectors_still_hold() {
    let mut found = String::new();
    let mut line = |name: &str, value: &str| writeln!(found, "{name} {value}").unwrap();
    let hex = |bytes: &[u8]| HEXLOWER.encode(bytes);

    let [first, second] = [1, 2].map(|filler| Stripe::padded(b"", &[filler; 32]));
    let pass = Pass::from_seed([3; 32]);
    let block = first.block(17, pass.stamp(&first.name()));
    line("stripe.name", &hex(&first.name().0));
    line("stripe.data_start", &hex(&first.data()[..32]));
    line("block.data_start", &hex(&block.data[..32]));
    line("block.proof", &hex(block.proof.as_flattened()));
    let position = BlockAddress { stripe: first.name(), column: 17 }.position();
    line("block.position", &hex(&position.to_be_bytes()));
    line("pass.text", &pass.expose_text());
    line("pass.stamp", &hex(block.stamp.signature.0.as_flattened()));

    let mut writer = Writer::new([4; 32], "memo.txt".into(), Kind::File);
    assert!(writer.push(b"Meet at noon.\n").is_empty() && writer.end_level().is_empty());
    let root = writer.climb(&[]).unwrap();
    let mut used = root.load.to_vec();
    for randomizer in [&first, &second] {
        xor_into(&mut used, &randomizer.data()[..root.load.len()]);
    }
    let new = Stripe::padded(&used, &[5; 32]);
    line("memo.load", &hex(&root.load));
    line("memo.new_stripe", &hex(&new.name().0));
    let stack = Stack::new([first.name(), second.name(), new.name()]).unwrap();
    line("memo.key", &root.into_key(stack).expose_text());

    let memo = b"Meet at noon.\n";
    let files = [("a".into(), [("memo.txt".into(), memo.into())].into())].into();
    let mut shelf = Shelf::default();
    let keys =
        [shelf.publish(4, "memo.txt", memo), shelf.publish_tree(4, &stream(&files, &[]), None)];
    line("file.load", &hex(shelf.read(&keys[0].root_span())));
    line("tree.load", &hex(shelf.read(&keys[1].root_span())));

    let large = noise("large", 20_000_000);
    let writer = Writer::new([6; 32], "large".into(), Kind::File).with_short_root();
    line("large.key", &Shelf::default().write_v1(writer, [&large[..]].into_iter()).expose_text());
    let writer = Writer::new([6; 32], "large".into(), Kind::File);
    line(
        "large.full_root_key",
        &Shelf::default().write_v1(writer, [&large[..]].into_iter()).expose_text(),
    );

    assert!(found == include_str!("../vectors.txt"), "the vectors are now:\n{found}");
}
