//! `steward status` fails while anything is short, and says what.

use serde_json::Value;

use crate::support::{Net, eventually, program};

fn steward(net: &Net, index: usize, words: &str) -> std::process::Output {
    let dir = net.dir().join(format!("stewards/{index}"));
    program(&format!("steward {words}")).flag("--dir", dir).output()
}

/// Whether it passes, and what it prints.
fn status(net: &Net) -> (bool, Value) {
    let output = steward(net, 0, "status --json");
    (output.status.success(), serde_json::from_slice(&output.stdout).unwrap_or_default())
}

#[test]
fn b5001_twelve_servers_fail_from_a_loss_until_its_repair_and_give_the_true_figure() {
    let net = Net::up("--servers 12 --capacity 16MiB --grace 4s --repair-rate 1KB");
    eventually("all is well", || status(&net).1["shortfalls"]["short_blocks"] == 0);
    net.fault("kill", [1]);
    eventually("it counts as the disks do", || {
        let (passes, said) = status(&net);
        let short = net.census()["under_replicated"].as_u64().unwrap();
        let says = |words| said["problems"].to_string().contains(words);
        let warns = !passes && (says("lack a copy") || says("yet to count"));
        assert!(warns || short == 0, "{short} blocks are short: {said}");
        // Repair goes on between the two counts.
        10 * said["shortfalls"]["short_blocks"].as_u64().unwrap().abs_diff(short) <= short
    });
}
