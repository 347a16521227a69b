//! A download whose receiver keeps its parts fetches only those that it lacks.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
};

use bytes::Bytes;
use serde_json::{Value, json};
use shelf_reading::{Download, KEPT_PART_BYTES, Receiver, Refusal};
use shelf_sim::World;

use crate::Rig;

const PART: usize = KEPT_PART_BYTES as usize;
const SIZE: usize = 4 * PART + 1234;

#[derive(Default)]
struct Keeper {
    parts: RefCell<BTreeMap<u64, Bytes>>,
    /// How many parts it can keep.
    room: usize,
    /// It begins to keep once it has taken so many bytes.
    keeps_after: usize,
    taken: RefCell<Vec<u8>>,
    counted: Cell<usize>,
}

impl Receiver for Keeper {
    async fn take(&self, bytes: &[u8]) {
        self.taken.borrow_mut().extend(bytes);
    }

    async fn wait_after(&self, failure: &Refusal) {
        panic!("{}", failure.notice);
    }

    fn is_keeping(&self) -> bool {
        self.taken.borrow().len() >= self.keeps_after && self.parts.borrow().len() < self.room
    }

    async fn has(&self, number: u64) -> bool {
        self.parts.borrow().contains_key(&number)
    }

    async fn count_for_keeping(&self, bytes: usize) {
        self.counted.set(self.counted.get() + bytes);
    }

    async fn keep(&self, number: u64, part: &[u8]) {
        self.parts.borrow_mut().insert(number, Bytes::copy_from_slice(part));
    }

    async fn recall(&self, number: u64) -> Option<Bytes> {
        self.parts.borrow().get(&number).cloned()
    }
}

async fn published(rig: &Rig, content: &[u8]) -> Download {
    let key = rig.client.publish_bytes("a.bin", content.to_vec().into()).await.unwrap();
    let link = json!({ "key": key.expose_text() }).to_string();
    let opened = rig.room.clone().call("open", &link).await.unwrap();
    let opened: Value = serde_json::from_str(&opened).unwrap();
    let choice = serde_json::from_value(json!({ "item": opened["item"] })).unwrap();
    rig.room.download(&choice).await.unwrap()
}

#[test]
fn a_download_is_exact_whenever_keeping_begins_or_ends_and_a_repeat_fetches_only_the_rest() {
    World::run(1, async |world| {
        let rig = Rig::start(&world).await;
        let content = world.random_bytes(SIZE);
        let download = published(&rig, &content).await;
        let send = async |keeper: Keeper| {
            download.send(&rig.room, &keeper).await.unwrap();
            assert!(*keeper.taken.borrow() == content[..]);
            keeper
        };

        let late = send(Keeper { room: 2, keeps_after: PART + 1, ..Keeper::default() }).await;
        assert!(late.parts.borrow().keys().eq(&[1, 2]));

        let again = send(Keeper { parts: late.parts, room: 9, ..Keeper::default() }).await;
        assert_eq!(again.counted.get(), SIZE - 2 * PART);

        rig.machine.isolate();
        send(Keeper { parts: again.parts, room: 9, ..Keeper::default() }).await;
    });
}
