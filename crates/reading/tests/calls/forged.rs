//! Nothing that a publisher or a link contains ends the client, whatever the page asks of it.

use std::{io::Write, sync::Arc};

use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use shelf_browse::{
    Browser, Link,
    search::{SearchError, Verdict},
};
use shelf_client::{Draft, Kind, Progress};
use shelf_format::{
    FileKey,
    folder::{Manifest, Units},
};
use shelf_index::{Builder, Numbers};
use shelf_reading::Room;
use shelf_sim::{World, fuzz::mutate};

use crate::{Rig, leak::Memory, zipped};

const PATHS: [&str; 4] = ["a.zip/in/b.txt", "a.zip/c.zip/d.txt", "court-filings/a.txt", "z/b"];

/// Changes a few bytes, mostly by a little, so that what they count stays believable.
fn forge(bytes: &mut [u8], random: &mut StdRng) {
    for _ in 0..random.random_range(1..3) {
        let byte = &mut bytes[random.random_range(0..bytes.len())];
        *byte = [byte.wrapping_add(1), byte.wrapping_sub(1), random.random()]
            [random.random_range(0..3)];
    }
}

/// A folder's stream, in which the seed forges the zip, the index or the list. Seed 0 is honest.
fn folder(seed: u64, random: &mut StdRng) -> Vec<u8> {
    let mut zip = zipped(&[("in/b.txt", b"pay ann"), ("c.zip", &zipped(&[("d.txt", b"pay ann")]))]);
    let (scratch, mut index) = (Memory::default(), Vec::new());
    let builder = Builder::new(&scratch, 1 << 20);
    for path in PATHS {
        let mut file = builder.file(path.into());
        file.push("pay ann").unwrap();
        file.finish().unwrap();
    }
    builder.finish(&Numbers::default(), &mut |block: &[u8]| index.write_all(block)).unwrap();
    match seed % 4 {
        1 => forge(&mut zip, random),
        2 => forge(&mut index, random),
        _ => {}
    }
    let (mut manifest, mut stream) = (Manifest::default(), Vec::new());
    for (parent, name, size) in [
        (None, "a.zip", Some(zip.len() as u64)),
        (None, "court-filings", None),
        (None, "z", None),
        (Some(1), "a.txt", Some(7)),
        (Some(2), "b", Some(7)),
    ] {
        manifest.push_in(parent, name.as_bytes(), size).unwrap();
    }
    let mut units = Units::new(|part| stream.write_all(part)).unwrap();
    units.content(&[&zip[..], b"pay annpay ann"].concat()).unwrap();
    units.search_block(&index).unwrap();
    units.finish(&manifest).unwrap();
    let name =
        stream.windows(14).rposition(|it| it == b"court-filings\x01" && it[13] == 1).unwrap();
    let totals = stream[..name].windows(7).rposition(|it| it == b"filings").unwrap() + 7;
    match seed % 4 {
        0 if seed > 0 => forge(&mut stream[totals..][..4], random),
        3 => forge(&mut stream[totals - 30..], random),
        _ => {}
    }
    stream
}

/// Asks all that the page can of one link, and says how many calls were answered.
async fn read(room: &Arc<Room>, key: &FileKey, path: Vec<u8>) -> usize {
    let call = async |name, body: Value| {
        let answer = room.clone().call(name, &body.to_string()).await.ok()?;
        serde_json::from_str::<Value>(&answer).ok()
    };
    let link = Link { key: key.clone(), path }.expose_text();
    let opened = call("open", json!({ "key": link })).await.expect("the head is sound");
    let (item, entry, mut answered) = (&opened["item"], &opened["linked"], 0);
    for (name, words, from) in [
        ("top", "", 0),
        ("search", "ann", 0),
        ("locate", "", 0),
        ("document", "", 0),
        ("files", "", 0),
        ("files", "txt", 0),
        ("files", "", u64::MAX),
        ("search", "\"pay ann\"", 0),
        ("search", "pay", u64::MAX),
        ("snippets", "ann", 0),
    ] {
        let body = json!({
            "item": item, "entry": entry, "entries": [0], "filter": words, "words": words, "from": from,
        });
        if name != "search" || entry.is_null() {
            answered += usize::from(call(name, body).await.is_some());
        }
    }
    answered
}

/// `FORGED_SEEDS=20000` runs it for longer.
#[test]
fn forged_folders_indexes_zips_and_links_get_answers_or_refusals() {
    let count = std::env::var("FORGED_SEEDS").map_or(200, |count| count.parse().unwrap());
    for first in (0..count).step_by(200) {
        World::run(1, async move |world| {
            let (rig, mut counts) = (Rig::start(&world).await, Vec::new());
            let Rig { client, room, .. } = &rig;
            for seed in first..first + 200 {
                let mut random = StdRng::seed_from_u64(seed);
                let (stream, progress) = (folder(seed, &mut random), Progress::default());
                let draft = Draft::new("leak", Kind::Folder);
                let Ok(key) = client.publish_from(draft, || Some(&stream[..]), &progress).await
                else {
                    continue;
                };
                let odd = mutate(&PATHS.map(Vec::from), &mut random);
                counts.push(read(room, &key, Vec::new()).await);
                for path in ["court-filings".into(), "a.zip/c.zip".into(), odd] {
                    read(room, &key, path).await;
                }
                if seed == 0 {
                    assert_eq!(counts, [9], "all but the top as a document");
                    assert_eq!(read(room, &key, b"a/".repeat(200_000)).await, 1);
                }
            }
            let sound = counts.iter().filter(|count| **count == 9).count();
            assert!(sound > 20 && counts.len() - sound > 20, "{counts:?}");
        });
    }
}

#[test]
fn an_index_that_names_a_file_twice_or_falsely_gives_no_hit() {
    World::run(1, async |world| {
        let rig = Rig::start(&world).await;
        let open = async |from: &[u8], to: &[u8]| {
            let mut stream = folder(0, &mut StdRng::seed_from_u64(0));
            let at = stream.windows(from.len()).position(|it| it == from).unwrap();
            stream[at..][..to.len()].copy_from_slice(to);
            let (draft, progress) = (Draft::new("leak", Kind::Folder), Progress::default());
            let key =
                rig.client.publish_from(draft, || Some(&stream[..]), &progress).await.unwrap();
            Browser::new(&rig.machine.host(), rig.client.open(&key).await.unwrap())
        };
        // The last path becomes the start of the path before it, and then its end.
        let twice = open(b"\0\x03z/b", b"\x10\x03txt").await;
        for words in ["ann", "\"pay ann\""] {
            let step = twice.search(words).await.unwrap().step(10).await;
            assert!(matches!(step, Err(SearchError::Index(_))));
        }
        let (changed, query) = (open(b"pay annpay ann", b"pay bob").await, "ann".parse().unwrap());
        assert!(matches!(
            changed.verdict(&query, PATHS[2].as_bytes()).await,
            Ok(Verdict::DoesNotMatch)
        ));
        assert!(matches!(changed.verdict(&query, b"z/b").await, Ok(Verdict::Matches(_))));
        assert!(matches!(changed.verdict(&query, b"z/c").await, Err(SearchError::Index(_))));
    });
}
