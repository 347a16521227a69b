//! Transfers that are killed part of the way.

use std::{fs, os::unix::fs::FileExt, process::Child, thread::sleep, time::Duration};

use crate::support::{Net, contents, embedded, eventually, noise};
use shelf_format::{COLUMNS, STRIPE_DATA_BYTES, layout::PIECE_BYTES};
use shelf_sdk::{FileKey, Progress, saving::Destination};

/// A publish's header, and its notes of one stack, with the length, nonce and tag that the home adds.
const HEADER_BYTES: usize = 141 + 32;
const NOTE_BYTES: usize = 2 * 141 + 32;

fn kill(mut command: Child) {
    command.kill().unwrap();
    assert!(!command.wait().unwrap().success(), "the transfer ended before the kill");
}

#[test]
fn a_killed_fetch_mends_its_file_after_the_client_restarts() {
    let net = Net::shared();
    let (writer, reader) = (net.publisher("--lane newsroom"), net.publisher("--lane desk"));
    let bytes = noise(2 << 20, 1);
    writer.write("video", &bytes);
    let key = writer.publish("video");

    let fetch = reader.fetch(&key, "video").begin();
    let part = || Some(reader.partials().pop()?.join("file"));
    eventually("the transfer gets that far", || {
        part()
            .and_then(|path| fs::read(path).ok())
            .is_some_and(|part| part.starts_with(&bytes[..1000]))
    });
    reader.run("client stop").ok();
    assert!(!fetch.wait_with_output().unwrap().status.success());
    assert!(!reader.at("video").exists());

    let file = fs::File::options().write(true).open(part().unwrap()).unwrap();
    file.write_all_at(b"rot", 500).unwrap();
    file.write_all_at(b"past the end", 3 << 20).unwrap();
    reader.start("").ok();
    reader.fetch(&key, "video").ok();
    assert!(reader.read("video") == bytes && reader.partials().is_empty());
}

#[test]
fn a_killed_folder_fetch_asks_only_for_what_is_missing_or_damaged() {
    let net = Net::shared();
    let (writer, reader) = (net.publisher("--lane newsroom"), net.publisher("--lane desk"));
    for number in 0..9 {
        writer.write(&format!("files/{number}"), noise(500_000, number));
    }
    let key = writer.publish("files");

    let fetch = reader.fetch(&key, "files").begin();
    let part = |name: &str| Some(reader.partials().pop()?.join("0").join(name));
    let arrived = |name: &str| {
        part(name).and_then(|path| fs::read(path).ok())
            == Some(writer.read(&format!("files/{name}")))
    };
    eventually("the transfer gets that far", || ["0", "1", "2", "3"].into_iter().all(arrived));
    kill(fetch);
    assert!(!reader.at("files").exists());

    fs::write(part("3").unwrap(), "damaged").unwrap();
    reader.run("client stop").ok();
    // Only an app can see how much was reused. The pieces that lie wholly in 0, 1 and 2 must be.
    let (to, progress) = (Destination::new(reader.at("files")), Progress::default());
    reader.start("--lane newsroom").ok();
    embedded(reader.hand_over(), async |service| {
        service.save(&FileKey::find(&key).unwrap(), to, &progress).await.unwrap();
    });
    assert!(contents(&reader.at("files")) == contents(&writer.at("files")));
    assert!(progress.reused() >= (1_500_000 - PIECE_BYTES) as u64, "{}", progress.reused());
}

#[test]
fn a_killed_publish_keeps_the_stacks_that_it_had_stored() {
    // A network of its own, because it counts blocks.
    let net = Net::up("--servers 12 --capacity 59MiB");
    let stripes = || {
        let census = net.testnet("census --json").ok();
        let census: serde_json::Value = serde_json::from_str(&census).unwrap();
        census["blocks"].as_u64().unwrap() as usize / COLUMNS
    };
    let (client, before) = (net.publisher("--lane desk"), stripes());
    let bytes = noise(8 * STRIPE_DATA_BYTES + 1000, 2);
    client.write("video", &bytes);
    let notes = || {
        let mut files = contents(&client.path.join("saved-progress"));
        files.retain(|name, _| name.extension().is_none());
        files.into_values().flatten().flatten().count()
    };

    let publish = client.run("publish --yes video").begin();
    eventually("the transfer gets that far", || stripes() >= before + 2);
    kill(publish);
    client.run("client stop").ok();
    let noted = notes() / NOTE_BYTES;
    assert!(noted >= 2 && notes() % NOTE_BYTES == HEADER_BYTES);
    // Holders may still be writing an upload that had just reached its courier.
    eventually("the first try's writes end", || {
        let seen = stripes();
        sleep(Duration::from_secs(1));
        stripes() == seen
    });
    let first_try = stripes() - before;

    client.start("--lane newsroom").ok();
    let key = client.publish("video");
    let second_try = stripes() - before - first_try;
    assert!(
        first_try >= 2 && first_try + second_try == 9,
        "{first_try} stacks, {noted} noted, then {second_try}"
    );
    client.fetch(key, "copy").ok();
    assert!(!client.path.join("saved-progress").exists());
    assert!(client.read("copy") == bytes);
}
