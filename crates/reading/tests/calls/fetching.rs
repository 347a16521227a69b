//! What lies in a mailbox or a zip is not fetched again and again.

use std::{
    cell::{Cell, RefCell},
    io::{Cursor, Read, Write},
};

use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use shelf_browse::{BrowseError, Browser, Link};
use shelf_reading::{Cause, Receiver, Refusal};
use shelf_sim::World;
use tokio::time::Instant;

use crate::{Rig, zipped};

/// Its first bytes cut the network, until the download says so.
struct Unlucky<'a> {
    rig: &'a Rig,
    bytes: RefCell<Vec<u8>>,
    has_waited: Cell<bool>,
}

impl Receiver for Unlucky<'_> {
    async fn take(&self, bytes: &[u8]) {
        if self.bytes.borrow().is_empty() {
            self.rig.machine.isolate();
        }
        self.bytes.borrow_mut().extend(bytes);
    }

    async fn wait_after(&self, failure: &Refusal) {
        assert_eq!(failure.cause, Cause::Outage, "{}", failure.notice);
        self.has_waited.set(true);
        self.rig.machine.heal();
    }
}

#[test]
fn a_download_from_a_zip_outlasts_an_outage_and_lists_changed_names() {
    World::run(1, async |world| {
        let (rig, files) =
            (Rig::start(&world).await, [(); 2].map(|()| world.random_bytes(1 << 20)));
        let zip = zipped(&[("in/memo:1", &files[0]), ("in/memo_1", &files[1])]);
        let key = rig.client.publish_bytes("a.zip", zip.into()).await.unwrap();
        let link = json!({ "key": Link { key, path: b"in".into() }.expose_text() });
        let opened = rig.room.clone().call("open", &link.to_string()).await.unwrap();
        let opened: Value = serde_json::from_str(&opened).unwrap();
        let choice = json!({ "item": opened["item"], "entry": opened["linked"] });
        let download = rig.room.download(&serde_json::from_value(choice).unwrap()).await.unwrap();
        let receiver =
            Unlucky { rig: &rig, bytes: RefCell::default(), has_waited: Cell::default() };
        let renamed = download.send(&rig.room, &receiver).await.unwrap();
        assert_eq!(Vec::from_iter(renamed.iter().map(|it| &it.text)), ["memo:1 as memo_1 (2)"]);
        assert!(receiver.has_waited.get());
        let mut saved = zip::ZipArchive::new(Cursor::new(receiver.bytes.take())).unwrap();
        for (name, expected) in ["memo_1 (2)", "memo_1"].into_iter().zip(files) {
            let mut bytes = Vec::new();
            saved.by_name(name).unwrap().read_to_end(&mut bytes).unwrap();
            assert!(bytes == expected, "{name}");
        }
    });
}

#[test]
fn many_paths_into_one_mailbox_cost_one_fetch_of_it() {
    World::run(1, async |world| {
        let (rig, mut random) = (Rig::start(&world).await, StdRng::seed_from_u64(1));
        let client = &rig.client;
        let mut mailbox = vec![0; 17 << 20];
        for message in mailbox.chunks_mut(1 << 20) {
            random.fill(message);
            (&mut *message).write_all(b"\nFrom a@b Fri Mar  1 09:00 2024\nSubject: A\n\n").unwrap();
        }
        let key = client.publish_bytes("a.mbox", mailbox.into()).await.unwrap();
        let (publication, start) = (client.open(&key).await.unwrap(), Instant::now());
        publication.read_bytes(0..17 << 20).await.unwrap();
        let (once, browser) = (start.elapsed(), Browser::new(client.carrier().host(), publication));
        for number in (1..=17).rev() {
            // This program has no worker, which is missed only once the message has come.
            let found = browser.find(format!("{number} A.eml")).await;
            assert!(matches!(found, Err(BrowseError::Document(shelf_document::Error::NoWorker))));
        }
        assert!(start.elapsed() - once < once * 3 / 2, "{once:?}, then {:?}", start.elapsed());
    });
}
