//! Publishes that begin in an outage, and are told to go on through it.

use std::{
    io::{BufRead, BufReader},
    process::Child,
};

use serde_json::json;

use crate::{
    page::Site,
    support::{Net, contents, eventually, noise},
};

/// Returns once the command has said that it is still trying, and fails if it ends first.
fn until_still_trying(publish: &mut Child) {
    let mut said = BufReader::new(publish.stderr.as_mut().unwrap()).lines().map(Result::unwrap);
    let last = said.find(|line| line == "Still trying." || line.starts_with("error"));
    assert_eq!(last.as_deref(), Some("Still trying."));
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn b5052_a_publish_that_begins_in_an_outage_goes_on_after_it() {
    let net = Net::up("--servers 12 --capacity 94MiB --grace 1h");
    let (home, pass) = (net.newcomer("home"), net.fresh_path());
    net.testnet("pass --allowance 32MiB").flag("--output", &pass).ok();
    home.start("--lane desk --steady").flag("--pass", &pass).ok();
    home.write("leak/a.txt", "one");
    home.write("first.key", home.publish("leak"));
    home.write("leak/b.txt", "two");
    home.write("photo", noise(2_000_000, 1));
    home.write("film", noise(2_000_000, 2));
    let mut site = Site::at(&home.run("open --no-browser").flag("--downloads", home.at("")).ok());
    site.enter();
    let place = home.at("film").into_os_string().into_encoded_bytes();
    let review = site.call("review", json!({ "place": place, "hidden": false }));
    let row = || site.call("state", json!({}))["transfers"][0].clone();

    net.fault("pause", (0..12).step_by(3));
    site.call("publish", json!({ "id": review["id"] }));
    let mut publishes = ["photo", "--base first.key leak"]
        .map(|what| home.run(&format!("publish --yes --keep-trying {what}")).begin());
    publishes.iter_mut().for_each(until_still_trying);
    eventually("the page has given up its first try", || row()["phase"] != "running");
    assert_eq!(row()["phase"], "waiting", "{}", row());
    net.fault("resume", (0..12).step_by(3));

    let [photo, edition] = publishes.map(|publish| {
        let output = publish.wait_with_output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    });
    home.assert_fetches(&photo, &home.at("photo"));
    home.fetch(edition, "copy").ok();
    assert!(contents(&home.at("copy")) == contents(&home.at("leak")));
    eventually("the page has its key", || row()["phase"] == "done");
    home.assert_fetches(row()["key"].as_str().unwrap(), &home.at("film"));
}
