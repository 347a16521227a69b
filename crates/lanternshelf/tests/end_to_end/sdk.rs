//! The documented example of an app that embeds the client.

#[expect(dead_code, reason = "its `main` only reads the arguments")]
#[path = "../../../sdk/examples/fetch.rs"]
mod example;

use std::fs;

use crate::support::Net;

#[tokio::test]
async fn the_example_fetches_a_key_on_its_callers_runtime() {
    let net = Net::shared();
    let file = net.file(40_000);
    let key = net.publisher("--lane desk").publish(&file);
    let (network, home, copy) =
        (net.dir().join("network.toml"), net.fresh_path(), net.fresh_path());
    example::fetch(&key, [&network, &home, &copy]).await.unwrap();
    assert_eq!(fs::read(copy).unwrap(), fs::read(file).unwrap());
}
