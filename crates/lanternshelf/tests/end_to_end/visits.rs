//! When a home gets a visit, and what it says about it.

use shelf_net::{lane::Lane, visit::steps};

use crate::support::{Home, Net, eventually};

/// Returns what the start said.
fn restart(net: &Net, home: &Home, flags: &str) -> String {
    home.run("client stop").ok();
    let start = home.run(&format!("client start {flags}"));
    let output = start.flag("--network", net.dir().join("network.toml")).output();
    assert!(output.status.success());
    String::from_utf8(output.stderr).unwrap()
}

fn rate_and_is_fast(home: &Home) -> (u64, bool) {
    let status = home.status();
    (status["down_bytes_per_second"].as_u64().unwrap(), status["fast_seconds_left"] != 0)
}

/// Whether one status has a visit, with the timetable's rate for the time that it has left.
fn has_the_rate_that_is_due(home: &Home) -> bool {
    let status = home.status();
    let left = status["fast_seconds_left"].as_u64().unwrap();
    let age = steps(Lane::Reader).last().unwrap().until.as_secs() - left;
    let due = steps(Lane::Reader).find(|step| age < step.until.as_secs());
    due.is_some_and(|step| status["down_bytes_per_second"] == step.lane.down_rate())
}

#[test]
fn every_start_of_a_new_home_is_a_visit_until_it_is_steady_or_has_had_its_ration() {
    let net = Net::up("--servers 12");
    let (home, file) = (net.newcomer("home"), net.file(1_000_000));
    let key = net.publisher("--lane desk").publish(&file);
    let steady = (32 << 10, false);
    // The burst lasts 110 s at least. A client that had none would have the due rate after that.
    let is_fast = || has_the_rate_that_is_due(&home) && rate_and_is_fast(&home).0 == 576 << 10;

    let said = restart(&net, &home, "");
    assert!(said.contains("It uses up to 24") && said.contains("a request at launch"), "{said}");
    eventually("it is fast", is_fast);
    home.assert_fetches(&key, &file);
    assert!(!restart(&net, &home, "").contains("It uses up to"));
    eventually("it is fast again", is_fast);

    for flags in ["--steady", ""] {
        assert!(!restart(&net, &home, flags).contains("visit"));
        assert_eq!(rate_and_is_fast(&home), steady);
    }

    let visits = home.path.join("saved-visits.toml");
    let record = std::fs::read_to_string(&visits).unwrap();
    std::fs::write(&visits, record.replace("parts = ", "parts = 7")).unwrap();
    let said = restart(&net, &home, "--no-steady");
    assert!(said.contains("It uses up to") && said.contains("a request at launch"), "{said}");
    assert_eq!(rate_and_is_fast(&home), steady);
}

#[test]
fn a_visit_that_is_only_cover_shows_in_the_status() {
    let net = Net::up("--servers 12");
    let home = net.publisher("--lane reader");
    restart(&net, &home, "--no-steady");
    eventually("it shows", || {
        String::from_utf8_lossy(&home.run("client status").output().stdout).contains("as cover")
    });
    assert!(!rate_and_is_fast(&home).1);
}

/// It never waits for the mark, which may be ten minutes off, or come at any moment.
#[test]
fn a_hold_is_for_one_hour_or_four_and_shows_in_the_status() {
    let net = Net::up("--servers 12");
    let home = net.reader("--lane reader");
    let said = |words: &str| String::from_utf8(home.run(words).output().stderr).unwrap();
    assert!(said("client hold --hours 2").contains("1 hour or 4"));
    assert!(said("client hold --cancel").contains("No hold"));
    assert!(home.status()["hold"].is_null());

    assert!(said("client hold --hours 4").contains("That uses 7."));
    let seconds = |name: &str| home.status()["hold"][name]["secs"].as_u64().unwrap();
    assert!(seconds("begins_in") <= 600 && seconds("ends_in") > 3 * 3600);
    let status = home.run("client status").output().stdout;
    assert!(String::from_utf8_lossy(&status).contains("Hold:        field, for 2"));
}

#[test]
fn a_client_starts_on_field_and_answers_its_commands() {
    let net = Net::up("--servers 12");
    assert_eq!(net.reader("--lane field --steady").status()["lane"], "field");
}

#[test]
fn an_older_home_stays_steady_and_is_told_so_once() {
    let net = Net::up("--servers 12");
    let home = net.newcomer("home");
    restart(&net, &home, "--offline");
    // As 0.5 wrote it, and then 0.4, which kept a record of visits that nobody had chosen.
    for choice in ["steady = true", ""] {
        home.run("client stop").ok();
        let settings = format!("version = 1\nlane = \"reader\"\nfront_page = true\n{choice}");
        std::fs::write(home.path.join("client.toml"), settings).unwrap();
        let visits = home.path.join("saved-visits.toml");
        std::fs::write(&visits, "version = 1\nlinked_at = 60\nstarts = 1\n").unwrap();
        let told = [(); 2].map(|()| restart(&net, &home, "").contains("--no-steady"));
        assert_eq!((told, rate_and_is_fast(&home).1), ([true, false], false));
        assert_eq!(visits.exists(), !choice.is_empty());
    }
}
