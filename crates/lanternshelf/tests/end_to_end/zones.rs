//! Volunteers name zones, and stewards confirm or correct them.

use serde_json::Value;

use crate::support::{Net, eventually, program};

#[test]
fn a_zone_is_named_by_the_volunteer_and_takes_a_majority_of_the_stewards() {
    let net = Net::up("--servers 12 --capacity 16MiB --zones 4");
    let steward = |index: usize, words: &str| {
        let dir = net.dir().join(format!("stewards/{index}"));
        program(&format!("steward {words}")).flag("--dir", dir)
    };
    let zone = |name: &str| -> Vec<Value> {
        let status = steward(0, "status").json();
        status["servers"]
            .as_array()
            .unwrap()
            .iter()
            .filter(|it| it["zone"] == name)
            .cloned()
            .collect()
    };
    let agree = |words: &str| (0..2).for_each(|index| _ = steward(index, words).ok());
    net.await_status();
    assert_eq!(zone("zone3").len(), 3);
    assert!(!steward(0, "status").ok().contains("over a third"));

    for (index, typed) in [(1, "Hetzner"), (4, " hetzner\r\n")] {
        program("server apply").flag("--dir", net.server(index)).flag("--zone", typed).ok();
    }
    assert!(steward(0, "queue").ok().contains("CHANGE: zone zone1 to hetzner"));
    steward(0, "approve 1-2").ok();
    assert_eq!(zone("hetzner").len(), 0);
    steward(1, "approve 1-2").ok();
    eventually("the zone is in force", || zone("hetzner").len() == 2);
    assert!(steward(0, "status").ok().contains("zone hetzner has over a third of the middles"));

    // A new server's zone is corrected, and its later applications leave it so.
    let (dir, port) = (net.fresh_path(), std::net::TcpListener::bind("127.0.48.1:0").unwrap());
    let address = port.local_addr().unwrap();
    drop(port);
    let server = |words: &str| program(&format!("server {words}")).flag("--dir", &dir);
    let init = server(&format!("init --address {address}")).flag("--zone", "Hetzner Online GmbH");
    let line = init.flag("--network", net.dir().join("network.toml")).ok();
    server("apply --operator heron").ok();
    assert_eq!(steward(2, "queue").json()[2]["zone"], "hetzneronlinegmbh");
    agree("approve 3 --zone HETZNER");
    eventually("it is admitted", || steward(2, "queue").json()[2]["is_in_force"] == true);
    server("apply").ok();
    assert_eq!((zone("hetzner").len(), steward(0, "queue").ok().trim()), (3, ""));

    let card = line.split_whitespace().next().unwrap();
    agree(&format!("zone {card} --zone OVH"));
    eventually("it is moved", || zone("ovh").len() == 1);
    agree(&format!("zone {card} --none"));
    eventually("it has none", || zone("ovh").is_empty());
}

#[test]
fn b2221_a_first_zone_waits_beside_another_change_and_can_be_withdrawn() {
    let net = Net::up("--servers 12 --capacity 16MiB");
    let queue_after = |flags: &str| {
        program(&format!("server apply {flags}")).flag("--dir", net.server(1)).ok();
        program("steward queue").flag("--dir", net.dir().join("stewards/0")).ok()
    };
    assert!(queue_after("--zone typo").contains("typo"));
    assert!(queue_after("--capacity 32MiB").contains("typo"));
    assert!(!queue_after("--capacity 16MiB").contains("typo"));
}

#[test]
fn b5343_a_change_of_zone_waits_through_later_applications_until_it_is_withdrawn() {
    let net = Net::up("--servers 12 --capacity 16MiB --zones 4");
    let queue_after = |words: &str| {
        program(words).flag("--dir", net.server(1)).ok();
        program("steward queue").flag("--dir", net.dir().join("stewards/0")).ok()
    };
    for flags in [" --zone ovh", " --capacity 32MiB", ""] {
        assert!(queue_after(&format!("server apply{flags}")).contains("zone0 to ovh"), "{flags}");
    }
    assert!(!queue_after("server apply --zone zone0").contains("ovh"));
    assert!(!queue_after("server apply").contains("ovh"));
}
