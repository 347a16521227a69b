//! `steward seed` on a network that is short of room.

use std::time::Duration;

use shelf_client::{Draft, Kind, Progress};
use tokio::{io::AsyncReadExt, time::sleep};

use crate::support::{Net, embedded, noise, program};

#[test]
fn a_steward_whose_room_a_publish_has_taken_is_told_what_a_steward_can_do() {
    let net = Net::up("--servers 12 --capacity 35MiB");
    let seed = program("steward seed --count 10")
        .flag("--network", net.dir().join("network.toml"))
        .flag("--pass", net.dir().join("publish.pass"));
    embedded(net.publisher("--lane newsroom").hand_over(), async |service| {
        // It takes 30 of about 40 stripes, and then stands still.
        let (_open, stuck) = tokio::io::duplex(1);
        let (start, progress) = (noise(10 << 20, 1), Progress::default());
        let draft = Draft::new("file", Kind::File).of_stripes(30);
        let refusal = async {
            while progress.done() < 6 << 20 {
                sleep(Duration::from_millis(100)).await;
            }
            let words = ["publishes have taken the room", "lower --count"];
            service.host().blocking(move || seed.fails_with(&words)).await
        };
        tokio::select! {
            outcome = service.publish(draft, None, start[..].chain(stuck), &progress) => panic!("{outcome:?}"),
            _ = refusal => {}
        }
    });
}
