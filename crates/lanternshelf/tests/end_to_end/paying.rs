//! What the commands say that paid work will cost, and what it then costs.

use std::{fs, io::Write, process::Child, sync::Arc, time::SystemTime};

use rustix::process::Signal;
use shelf_format::STRIPE_DATA_BYTES as STRIPE;
use shelf_runtime::process::signal;
use shelf_sdk::{Error, Progress, source::Source};

use crate::{
    feeds,
    support::{Home, Net, contents, embedded, eventually, noise},
};

/// Enough that a publish on `desk` is far from its end when its first stripes are paid for.
const STRIPES: u64 = 16;

fn reporter(net: &Net) -> Home<'_> {
    let (pass, home) = (net.fresh_path(), net.newcomer("home"));
    net.testnet("pass --allowance 32MiB").flag("--output", &pass).ok();
    home.start("--lane desk").flag("--pass", &pass).ok();
    home
}

fn left(home: &Home) -> u64 {
    home.status()["allowance"]["balance"]["unspent"].as_u64().unwrap()
}

/// Starts `publish`, and returns once it has paid for two stripes.
fn under_way(home: &Home, publish: impl FnOnce() -> Child) -> Child {
    let (before, publish) = (left(home), publish());
    eventually("two stripes are paid for", || left(home) + 2 <= before);
    publish
}

/// `change` gives the source's new name. Returns what both tries have paid beyond one publish.
fn overpaid_after(change: impl FnOnce(&Home) -> &'static str) -> u64 {
    let net = Net::up("--servers 12 --capacity 94MiB");
    let home = reporter(&net);
    home.write("video", noise(STRIPES as usize * STRIPE - 100_000, 1));
    let before = left(&home);
    let publish = under_way(&home, || home.run("publish --yes video").begin());
    let name = change(&home);
    let output = publish.wait_with_output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(output.stdout.is_empty() && said.contains("allowance has been spent"), "{said}");
    assert!(before - left(&home) < STRIPES / 2, "it went on paying");

    let quoted = home.run("publish --dry-run").arg(name).json()["cost"]["bytes"].as_u64().unwrap();
    let between = left(&home);
    home.assert_fetches(&home.publish(name), &home.at(name));
    assert!(between - left(&home) <= quoted / STRIPE as u64);
    assert!(!home.path.join("saved-progress").exists());
    before - left(&home) - STRIPES
}

#[test]
fn a_source_that_is_touched_added_to_and_renamed_stops_soon_and_is_paid_for_once() {
    let change = |home: &Home| {
        let mut file = fs::File::options().append(true).open(home.at("video")).unwrap();
        file.set_modified(SystemTime::now()).unwrap();
        file.write_all(b"the end").unwrap();
        fs::rename(home.at("video"), home.at("film")).unwrap();
        "film"
    };
    assert_eq!(overpaid_after(change), 0);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn an_editors_new_file_goes_on_from_the_old_one() {
    let change = |home: &Home| {
        let mut bytes = home.read("video");
        *bytes.last_mut().unwrap() ^= 1;
        home.write("draft", bytes);
        fs::rename(home.at("draft"), home.at("video")).unwrap();
        "video"
    };
    assert_eq!(overpaid_after(change), 0);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn a_source_that_has_lost_bytes_which_went_up_starts_afresh() {
    let change = |home: &Home| {
        let file = fs::File::options().write(true).open(home.at("video")).unwrap();
        std::os::unix::fs::FileExt::write_all_at(&file, b"[redacted]", STRIPE as u64 + 9).unwrap();
        "video"
    };
    assert!(overpaid_after(change) >= 2);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn b5341_a_checkpoint_from_a_backup_goes_on_only_with_a_source_that_has_not_changed() {
    let net = Net::up("--servers 12 --capacity 94MiB");
    let home = reporter(&net);
    let mut video = noise(STRIPES as usize * STRIPE - 100_000, 1);
    home.write("video", &video);
    let mut first = under_way(&home, || home.run("publish --yes video").begin());
    first.kill().and_then(|()| first.wait()).unwrap();
    home.run("client stop").ok();
    let checkpoints = home.path.join("saved-progress");
    let backup = contents(&checkpoints);
    // Written back in place, which is the hardest to tell from the original.
    backup
        .iter()
        .for_each(|(name, it)| fs::write(checkpoints.join(name), it.as_ref().unwrap()).unwrap());
    home.start("--lane desk").ok();
    let quote = || home.run("publish --dry-run video").json()["cost"]["bytes"].as_u64().unwrap();
    assert!(quote() < STRIPES * STRIPE as u64);

    // It stays a copy when it grows. The original may have got as far as the last byte.
    let mut second = under_way(&home, || home.run("publish --yes video").begin());
    second.kill().and_then(|()| second.wait()).unwrap();
    *video.last_mut().unwrap() ^= 1;
    home.write("video", &video);
    assert_eq!(quote(), STRIPES * STRIPE as u64);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn a_folder_that_takes_its_own_key_is_paid_for_once_and_so_is_one_that_an_app_publishes() {
    let net = Net::up("--servers 12 --capacity 94MiB");
    let home = reporter(&net);
    home.write("leak/video", noise(STRIPES as usize * STRIPE - 100_000, 2));
    let before = left(&home);
    let mut first = under_way(&home, || home.run("publish --yes leak").begin());
    first.kill().and_then(|()| first.wait()).unwrap();

    embedded(home.hand_over(), async |service| {
        let source = Arc::new(Source::survey(&home.at("leak"), false).unwrap());
        let progress = Progress::default();
        let touch = async {
            while progress.done() == 0 {
                tokio::time::sleep(std::time::Duration::from_millis(10)).await;
            }
            let file = fs::File::open(home.at("leak/video")).unwrap();
            file.set_modified(SystemTime::now()).unwrap();
        };
        let (outcome, ()) = tokio::join!(service.publish_source(source, &progress), touch);
        assert!(matches!(outcome, Err(Error::Stopped { spent: 2..8, .. })), "{outcome:?}");
    });

    home.start("--lane newsroom").ok();
    home.shell("shelf publish --yes leak >leak/key.txt 2>leak/errors.txt").ok();
    assert_eq!(before - left(&home), STRIPES);
    let listed = home.run("list").input(home.read("leak/key.txt")).ok();
    assert!(listed.contains("video") && !listed.contains(".txt"), "{listed}");
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn a_publish_that_starts_as_another_of_its_source_ends_pays_nothing() {
    let net = Net::up("--servers 12 --capacity 47MiB");
    let home = reporter(&net);
    home.write("video", noise(4 * STRIPE - 100_000, 3));
    let (before, first) = (left(&home), home.run("publish --yes video").begin());
    eventually("it has begun", || home.path.join("saved-progress").exists());
    let second = home.run("publish --yes video").output();
    let first = first.wait_with_output().unwrap();
    assert!(first.status.success() && (second.stdout.is_empty() || second.stdout == first.stdout));
    assert_eq!(before - left(&home), 4);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn the_cost_is_said_first_and_a_post_that_cannot_be_afforded_spends_nothing() {
    let net = Net::up("--servers 12 --capacity 47MiB");
    let (pass, home) = (net.fresh_path(), net.newcomer("home"));
    net.testnet("pass --allowance 4MiB").flag("--output", &pass).ok();
    home.write("memo", "twelve bytes");
    let dry_run = || home.run("publish --dry-run").arg(home.at("memo"));
    assert!(dry_run().ok().contains("Cost: 0.5 MiB of the allowance."));
    home.start("--lane newsroom").flag("--pass", &pass).ok();
    assert!(dry_run().ok().contains("Cost: 0.5 MiB of the allowance, which leaves 3.5 MiB."));
    assert_eq!(dry_run().json()["cost"]["leaves_bytes"], 7 << 19);
    let pass_id = home.status()["allowance"]["pass_id"].as_str().unwrap().to_owned();
    assert!(home.run("publish --dry-run").arg(net.file(5 << 20)).ok().contains(&pass_id));
    // Its compressed size is what counts.
    fs::write(home.at("zeros"), vec![0; 20 << 20]).unwrap();
    assert_eq!(
        home.run("publish --dry-run").arg(home.at("zeros")).json()["cost"]["bytes"],
        1 << 19
    );

    let (key, feed) = (home.publish(home.at("memo")), home.at("feed"));
    crate::support::program("feed create --name Lantern").flag("--output", &feed).ok();
    let post = |more: &str| {
        home.run(&format!("feed post --title Story {more}")).flag("--feed", &feed).input(&key)
    };
    post("--copies 10").fails_with(&["12.0 MiB", "3.5 MiB", &pass_id]);
    let said = post("--copies 3 --dry-run").ok();
    assert!(["Lantern", "memo", "Cost: 3.5 MiB"].iter().all(|it| said.contains(it)), "{said}");
    assert_eq!(post("--copies 3").ok().trim(), "1");
    assert_eq!(home.status()["allowance"]["left_bytes"], 0);
    assert!(!home.path.join("saved-progress").exists());
}

#[test]
fn a_killed_folder_resumes_and_its_next_edition_pays_for_what_differs() {
    let net = Net::up("--servers 12 --capacity 94MiB");
    let home = reporter(&net);
    (0..200).for_each(|at| home.write(&format!("leak/{}/{at}", at % 3), noise(25_000, at)));
    let quote = |flags: &str| {
        let summary = home.run(&format!("publish --dry-run {flags} leak")).json();
        summary["cost"]["bytes"].as_u64().unwrap() / STRIPE as u64
    };
    let (before, whole) = (left(&home), quote(""));
    let mut publish = under_way(&home, || home.run("publish --yes leak").begin());
    publish.kill().and_then(|()| publish.wait()).unwrap();
    home.write("first.key", home.publish("leak"));
    assert_eq!(before - left(&home), whole);

    home.write("leak/1/100", "struck out");
    let first = std::fs::read_to_string(home.at("first.key")).unwrap();
    home.write("leak/note", format!("> See {}\n> {}", &first[..30], &first[30..]));
    home.run("publish --yes --base first.key leak").fails_with(&["note", "earlier edition's key"]);
    std::fs::remove_file(home.at("leak/note")).unwrap();
    let due = quote("--base first.key");
    let key = home.run("publish --yes --base first.key leak").ok();
    assert!(whole >= 10 && due <= 3, "{due} of {whole}");
    assert_eq!(before - left(&home), whole + due);
    home.fetch(key, "copy").ok();
    assert!(contents(&home.at("copy")) == contents(&home.at("leak")));

    home.write("leak/film", noise(48 << 20, 1));
    home.run("publish --yes leak").fails_with(&["at least", "nothing was spent"]);
    home.write("file.key", home.publish("leak/1/100"));
    home.run("publish --yes --base file.key leak").fails_with(&["--base", "only a folder"]);
}

#[test]
fn copies_of_an_edition_are_priced_by_its_content() {
    let net = Net::up("--servers 12 --capacity 94MiB");
    let home = reporter(&net);
    home.write("leak/a", noise(2 * STRIPE, 0));
    home.write("first.key", home.publish("leak"));
    // The edition names the same pieces three times, and a copy stores each.
    ["leak/b", "leak/c"].into_iter().for_each(|name| home.write(name, noise(2 * STRIPE, 0)));
    let (key, feed) = (home.run("publish --yes --base first.key leak").ok(), home.at("feed"));
    crate::support::program("feed create --name Lantern").flag("--output", &feed).ok();
    let post = |more: &str| {
        let command = format!("feed post --title Story --copies 2 {more}");
        home.run(&command).flag("--feed", &feed).input(&key).ok()
    };
    let (said, before) = (post("--dry-run"), left(&home));
    post("");
    let paid = before - left(&home);
    let is_quoted = |stripes| said.contains(&format!("Cost: {:.1} MiB", stripes as f64 / 2.0));
    assert!(is_quoted(paid) || is_quoted(paid + 1), "{paid} stripes after {said}");
}

/// B1840.
#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn a_post_behind_one_with_more_copies_says_its_new_cost_and_goes_on() {
    let net = Net::up("--servers 12 --capacity 94MiB --grace 4s");
    let (ahead, behind) = (net.publisher("--lane newsroom"), reporter(&net));
    let (feed, memo) = (ahead.at("feed"), ahead.publish(net.file(1000)));
    let video = ahead.publish(net.file(STRIPES * STRIPE as u64 - 100_000));
    feeds::create(&feed, "Lantern");
    let before = left(&behind);
    let late = under_way(&behind, || {
        feeds::post(&behind, &feed, "Video", &video).flag("--copies", "2").begin()
    });
    signal(&behind.path, Signal::STOP).unwrap();
    let first = feeds::post(&ahead, &feed, "Memo", &memo).flag("--copies", "5").output();
    signal(&behind.path, Signal::CONT).unwrap();
    let late = late.wait_with_output().unwrap();
    let said = String::from_utf8(late.stderr).unwrap();
    assert_eq!([&first.stdout[..], &late.stdout[..]], [b"1\n", b"2\n"], "{said}");
    assert_eq!(said.matches("Cost: ").count(), 2, "{said}");
    // The story's copy, once, and five of the page.
    assert_eq!(before - left(&behind), STRIPES + 5, "{said}");
}

#[test]
fn b5037_a_stop_writes_the_tokens_anew_so_that_their_times_do_not_date_a_publish() {
    let net = Net::up("--servers 12 --capacity 24MiB");
    let home = reporter(&net);
    home.publish(net.file(1000));
    let changed = || fs::metadata(home.path.join("saved-tokens")).unwrap().modified().unwrap();
    let published = changed();
    // A disk's clock can be as coarse as this.
    std::thread::sleep(std::time::Duration::from_millis(50));
    home.run("client stop").ok();
    assert!(changed() > published);
}
