//! When a home gets a fast start, and what it says about it.

use std::{thread::sleep, time::Duration};

use crate::support::{Net, eventually};

#[test]
fn a_home_is_steady_until_its_user_asks_for_fast_starts() {
    let net = Net::up("--servers 12");
    let home = net.newcomer("home");
    // Says whether it warned, and whether it is steady.
    let start = |flags: &str| {
        home.run("client stop").ok();
        let start = home.run(&format!("client start --lane pocket {flags}"));
        let output = start.flag("--network", net.dir().join("network.toml")).output();
        assert!(output.status.success());
        let warned = String::from_utf8(output.stderr).unwrap().contains("can often tell");
        (warned, home.status()["steady"] == true)
    };
    assert_eq!(start(""), (false, true));
    assert_eq!(home.status()["fast_seconds_left"], 0);
    assert!(!home.path.join("saved-visits.toml").exists());
    assert_eq!(start("--no-steady --offline"), (true, false));
    assert_eq!([start(""), start("--no-steady")], [(false, false); 2]);

    // What 0.4 wrote unless it was given --steady.
    let settings = "version = 1\nlane = \"pocket\"\nfront_page = true\n";
    home.run("client stop").ok();
    std::fs::write(home.path.join("client.toml"), settings).unwrap();
    let visits = home.path.join("saved-visits.toml");
    std::fs::write(&visits, "version = 1\nlinked_at = 60\nstarts = 1\n").unwrap();
    assert_eq!(start(""), (false, true));
    home.run("client stop").ok();
    assert!(!visits.exists(), "it has never chosen fast starts, so it needs no record");
    assert_eq!(start("--no-steady"), (true, false));
    assert_eq!([start("--steady"), start("")], [(false, true); 2]);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn a_home_starts_fast_at_first_and_after_an_absence_unless_it_is_steady() {
    let net = Net::up("--servers 12 --grace 10s");
    let file = net.file(50_000);
    let key = net.publisher("--lane desk").publish(&file);
    let home = net.newcomer("home");
    let start = |flags: &str| {
        home.run("client stop").ok();
        let start = home.run(&format!("client start --lane pocket {flags}"));
        let output = start.flag("--network", net.dir().join("network.toml")).output();
        assert!(output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    let rate_and_fast = || {
        let status = home.status();
        (status["down_bytes_per_second"].as_u64().unwrap(), status["fast_seconds_left"] != 0)
    };
    let (steady, fast) = ((4096, false), (16_384, true));

    assert!(!start("--steady").contains("fast start"));
    assert!(!start("").contains("fast start") && rate_and_fast() == steady);
    assert!(!home.path.join("saved-visits.toml").exists());

    assert!(start("--no-steady").contains("A fast start uses up to 11."));
    eventually("it is fast", || rate_and_fast() == fast);
    home.assert_fetches(&key, &file);
    assert!(!start("").contains("fast start") && rate_and_fast() == steady);

    home.run("client stop").ok();
    sleep(Duration::from_secs(23));
    start("");
    eventually("it is fast again", || rate_and_fast() == fast);

    // Time on the steady lane is no absence.
    start("--steady");
    sleep(Duration::from_secs(23));
    start("--no-steady");
    sleep(Duration::from_secs(2));
    assert_eq!(rate_and_fast(), steady);
}
