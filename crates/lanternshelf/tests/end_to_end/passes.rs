//! Reporters' passes on real processes.

use std::{fs, path::Path, thread};

use crate::support::{Home, Net, Run, eventually, program};

const MIB: u64 = 1 << 20;

fn reporter<'a>(net: &'a Net, pass: &Path) -> Home<'a> {
    let home = net.newcomer("home");
    home.start("--lane newsroom").flag("--pass", pass).ok();
    home
}

fn left(home: &Home) -> u64 {
    home.status()["allowance"]["left_bytes"].as_u64().unwrap()
}

fn steward(net: &Net, index: usize, words: &str) -> Run {
    program(&format!("steward {words}")).flag("--dir", net.dir().join(format!("stewards/{index}")))
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn a_pass_publishes_its_allowance_with_the_stewards_down_and_its_copies_get_no_more() {
    let (net, size) = (Net::up("--servers 12 --capacity 47MiB"), 400_000);
    let pass = net.fresh_path();
    net.testnet("pass --allowance 4MiB").flag("--output", &pass).ok();
    net.testnet("pass --allowance 4MiB").flag("--output", &pass).fails_with(&["exists"]);
    net.testnet("pass --allowance 4").flag("--output", net.fresh_path()).fails_with(&["unit"]);
    let seed = program("steward seed --count 1").flag("--network", net.dir().join("network.toml"));
    seed.flag("--pass", &pass).fails_with(&["reporter's pass"]);

    let home = reporter(&net, &pass);
    let second = reporter(&net, &pass);
    second.run("publish --yes").arg(net.file(size)).fails_with(&["Another home"]);
    net.fault("kill --stewards", 0..3);
    home.run("publish --yes").arg(net.file(5 * MIB)).fails_with(&["has 4.0 MiB", "this needs"]);
    let file = net.file(size);
    home.assert_fetches(&home.publish(&file), &file);
    assert_eq!(left(&home), 7 * MIB / 2);

    // Thieves with copies of the whole wallet spend it all at once.
    let thieves = [(); 3].map(|()| {
        let thief = net.newcomer("home");
        thief.start("--lane newsroom").ok();
        thief.run("client stop").ok();
        fs::copy(home.path.join("saved-tokens"), thief.path.join("saved-tokens")).unwrap();
        thief.start("").flag("--pass", &pass).ok();
        thief
    });
    let published: usize = thread::scope(|scope| {
        let spend_all = |home: &Home| {
            let works =
                |_: &_| home.run("publish --yes").arg(net.file(size)).output().status.success();
            (0..20).take_while(works).count()
        };
        let runs = thieves.iter().chain([&home]).map(|home| scope.spawn(move || spend_all(home)));
        runs.collect::<Vec<_>>().into_iter().map(|run| run.join().unwrap()).sum()
    });
    assert!((3..=7).contains(&published), "{published}");
    assert_eq!(left(&home), 0);
}

#[test]
fn a_start_with_no_pass_keeps_the_allowance() {
    let net = Net::up("--servers 12 --capacity 47MiB");
    let pass = net.fresh_path();
    net.testnet("pass --allowance 1MiB").flag("--output", &pass).ok();
    let home = reporter(&net, &pass);
    home.run("client stop").ok();
    home.start("--no-pass").ok();
    home.run("client stop").ok();
    home.start("").flag("--pass", &pass).ok();
    assert_eq!(left(&home), MIB);
    home.publish(net.file(1000));
}

#[test]
fn a_publish_whose_key_was_lost_at_the_very_end_does_not_pay_again() {
    let net = Net::up("--servers 12 --capacity 47MiB");
    let pass = net.fresh_path();
    net.testnet("pass --allowance 1MiB").flag("--output", &pass).ok();
    let home = reporter(&net, &pass);
    home.write("memo", "text");
    let said = home.shell("shelf publish --yes memo >/dev/full").fails_with(&["is published"]);
    let key = home.publish(home.at("memo"));
    assert_eq!(left(&home), MIB / 2);
    assert!(said.contains(key.trim()));
    assert!(!home.path.join("saved-progress").exists());
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn stewards_issue_raise_and_stop_and_what_a_retired_pass_stored_is_still_repaired() {
    let net = Net::up("--servers 12 --capacity 47MiB --grace 5s");
    net.await_status();
    let (old, file) = (net.publisher("--lane newsroom"), net.file(MIB));
    let key = old.publish(&file);
    let (folder, list) = (net.fresh_path(), net.fresh_path());
    let ids =
        steward(&net, 0, "pass issue --count 3 --allowance 512KiB").flag("--output", &folder).ok();
    fs::write(&list, format!("\u{feff}{}", ids.replace('\n', "\r\n"))).unwrap();
    steward(&net, 1, "pass accept").flag("--from", &list).ok();
    let id = ids.split(':').next().unwrap();
    let unknown = shelf_format::Pass::rationed([1; 32]).key().reporter_id();
    steward(&net, 2, &format!("pass raise {unknown} --allowance 1MiB"))
        .fails_with(&["does not know"]);

    // The third steward has accepted no pass, and gets them by itself.
    let has_all = || steward(&net, 2, "pass list").ok().matches(":512KiB").count() == 3;
    crate::support::eventually("the third steward has the passes", has_all);
    let status = |index, flags: &str| steward(&net, index, &format!("status {flags}")).ok();
    assert!(status(0, "").contains("has no limit"));
    let json: serde_json::Value = serde_json::from_str(&status(0, "--json")).unwrap();
    let unlimited = json["passes"][0]["id"].as_str().unwrap();
    for index in 0..3 {
        steward(&net, index, &format!("pass retire {unlimited}")).ok();
    }
    assert!(!status(2, "").contains("has no limit"));

    let home = reporter(&net, &folder.join(format!("{id}.pass")));
    old.run("publish --yes").arg(net.file(1000)).fails_with(&["retired"]);
    home.publish(net.file(1000));
    home.run("publish --yes").arg(net.file(1000)).fails_with(&["raise it"]);
    let export = steward(&net, 0, "export").flag("--output", net.fresh_path()).output();
    assert!(export.status.success() && !String::from_utf8_lossy(&export.stderr).contains("nobody"));
    for index in 0..2 {
        let raised = steward(&net, index, &format!("pass raise {id} --allowance 2MiB")).output();
        // Accepting the id that was typed would put its old allowance back.
        assert!(
            raised.status.success() && !String::from_utf8_lossy(&raised.stderr).contains("accept")
        );
        let listed = steward(&net, index, "pass list").output();
        let [ids, notes] = [listed.stdout, listed.stderr].map(|it| String::from_utf8(it).unwrap());
        assert!(ids.lines().count() == 3 && ids.contains(&format!("{id}:2MiB\n")));
        let waiting = format!(
            "{id}:2MiB is only this steward's vote, and waits for a majority. \
             In force is {id}:512KiB.\n"
        );
        assert_eq!(notes, if index == 0 { &waiting } else { "" });
    }
    assert_eq!(home.run("client allowance --refresh").json()["left_bytes"], 3 * MIB / 2);
    let paid = net.file(MIB);
    let paid_key = home.publish(&paid);

    steward(&net, 0, &format!("pass stop {id}")).ok();
    steward(&net, 0, &format!("pass raise {id} --allowance 1GiB")).fails_with(&["stays so"]);
    let listed = steward(&net, 0, "pass list").ok();
    assert_eq!([listed.matches(":stopped").count(), listed.matches(":512KiB").count()], [1, 2]);
    // Its list does not make the stop a second steward's.
    let list = net.fresh_path();
    fs::write(&list, &listed).unwrap();
    steward(&net, 1, "pass accept").flag("--from", &list).ok();
    assert!(!steward(&net, 1, "pass list").ok().contains(":stopped"));
    steward(&net, 1, &format!("pass stop {id}")).ok();
    let listed = steward(&net, 0, "pass list").ok();
    assert_eq!(listed.lines().filter(|it| it.ends_with(":stopped")).count(), 1);

    net.fault("kill", [1, 2]);
    net.fault("wipe", [1, 2]);
    net.fault("restart", [1, 2]);
    crate::support::eventually("repair", || net.is_whole());
    home.assert_fetches(&key, &file);
    home.assert_fetches(&paid_key, &paid);
}

#[test]
fn a_stewards_status_shows_versions_and_fails_while_another_is_down() {
    let (net, version) = (Net::up("--servers 12 --capacity 47MiB"), env!("CARGO_PKG_VERSION"));
    net.await_status();
    eventually("all have said", || steward(&net, 0, "status").json()["versions"][version] == 12);
    let text = steward(&net, 0, "status --all").ok();
    assert_eq!(text.matches(&format!("stewards, version {version}")).count(), 12, "{text}");
    assert!(steward(&net, 0, "unit").ok().contains(" steward run --dir \"/"));

    net.fault("kill --stewards", [1]);
    let output = steward(&net, 0, "status").output();
    assert!(!output.status.success());
    assert!(String::from_utf8(output.stderr).unwrap().contains("does not answer"));
}
