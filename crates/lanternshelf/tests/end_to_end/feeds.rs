//! Feeds, from `feed create` to a story that opens with every server down.

use std::{fs, path::Path, thread};

use memchr::memmem;
use serde_json::{Value, json};

use crate::support::{Home, Net, Run, contents, eventually, program};

const SERVERS: usize = 12;
/// It sets the time between release times.
pub const FLAGS: &str = "--servers 12 --grace 4s";
const PASSPHRASE: &str = "correct horse, café\n";

pub fn create(file: &Path, name: &str) -> String {
    program("feed create").flag("--output", file).flag("--name", name).ok()
}

pub fn post(home: &Home, feed: &Path, title: &str, key: &str) -> Run {
    home.run("feed post").flag("--feed", feed).flag("--title", title).input(key)
}

fn stories(home: &Home) -> Vec<Value> {
    home.run("stories").json().as_array().unwrap().clone()
}

pub fn ready_stories(home: &Home, count: usize) -> Vec<Value> {
    eventually("the stories arrive", || {
        stories(home).iter().filter(|story| story["ready"] == true).count() == count
    });
    stories(home)
}

pub fn assert_shows_none(folder: &Path, secrets: &[&str]) {
    for entry in folder.read_dir().unwrap().map(Result::unwrap) {
        let bytes = fs::read(entry.path()).unwrap_or_default();
        let shown = secrets.iter().find(|it| memmem::find(&bytes, it.trim().as_bytes()).is_some());
        assert_eq!(shown, None, "{}", entry.path().display());
    }
}

#[test]
fn a_followed_story_and_its_correction_arrive_and_open_with_every_server_down() {
    let net = Net::up(FLAGS);
    let (reporter, reader) = (net.publisher("--lane desk"), net.reader("--lane desk --no-steady"));
    eventually("the visit is noted", || reader.path.join("saved-visits.toml").exists());
    let (feed, name) = (reporter.at("feed"), "The Lantern \u{1b}[2J\u{202e}");
    let address = create(&feed, name);
    reader.run("follow").input(format!("> Follow us:\r\n> {}", address.to_uppercase())).ok();
    let before = contents(&reader.path);

    let (first, second) = (net.file(1_000_000), net.file(10_000));
    let keys = [&first, &second].map(|file| reporter.publish(file));
    assert_eq!(post(&reporter, &feed, "Minister met lobbyist", &keys[0]).ok().trim(), "1");
    let correction = post(&reporter, &feed, "--on Tuesday", &keys[1]).flag("--replaces", "1");
    assert_eq!(correction.ok().trim(), "2");

    let listed = ready_stories(&reader, 2);
    let fields = |story: &Value| {
        json!(["feed", "number", "title", "key", "replaced_by"].map(|it| &story[it]))
    };
    assert_eq!(fields(&listed[0]), json!([name, 2, "--on Tuesday", keys[1].trim(), null]));
    assert_eq!(fields(&listed[1]), json!([name, 1, "Minister met lobbyist", keys[0].trim(), 2]));
    for words in ["stories", "stories --json", "follows"] {
        assert!(!reader.run(words).ok().contains(['\u{1b}', '\u{202e}']), "{words}");
    }

    net.fault("kill", 0..SERVERS);
    reader.assert_fetches(&keys[0], &first);
    reader.assert_fetches(&keys[1], &second);
    assert!(contents(&reader.path).keys().eq(before.keys()), "following wrote a file");
    let secrets = [&address, "The Lantern", "Minister met", &keys[0]];
    (0..SERVERS).for_each(|index| assert_shows_none(&net.server(index), &secrets));
    assert_shows_none(&reader.path, &secrets);

    net.fault("restart", 0..SERVERS);
    let newcomer = net.reader("--lane desk");
    newcomer.run("follow").input(&address).ok();
    assert_eq!(ready_stories(&newcomer, 2), listed);
    newcomer.run("unfollow").input(&address).ok();
    assert_eq!(stories(&newcomer), [] as [Value; 0]);
    newcomer.run("unfollow").input(&address).fails_with(&["no feed"]);
}

#[test]
fn machines_that_post_at_once_get_different_numbers_and_a_closed_feed_takes_no_more() {
    let net = Net::up(FLAGS);
    let homes = [(); 3].map(|()| net.publisher("--lane desk"));
    let (feed, key) = (homes[0].at("feed"), homes[0].publish(net.file(1000)));
    let address = create(&feed, "Desk");
    let mut numbers: Vec<(String, String)> = thread::scope(|scope| {
        let posts = [0, 1, 2].map(|at| (post(&homes[at], &feed, &format!("From {at}"), &key), at));
        let posts = posts
            .map(|(post, at)| scope.spawn(move || (post.ok().trim().into(), format!("From {at}"))));
        posts.map(|post| post.join().unwrap()).into()
    });
    numbers.sort();

    let reader = &homes[0];
    reader.run("follow").input(&address).ok();
    let listed = ready_stories(reader, 3).into_iter().rev();
    let row = |story: Value| (story["number"].to_string(), story["title"].as_str().unwrap().into());
    assert_eq!(listed.map(row).collect::<Vec<_>>(), numbers);

    assert_eq!(post(&homes[2], &feed, &numbers[0].1, &key).ok().trim(), "1");

    let closed = net.reader("").run("feed close --after 2 --yes").flag("--feed", &feed).output();
    let closed = String::from_utf8(closed.stderr).unwrap();
    let is_listed = |(_, title): &(String, String)| closed.contains(title);
    assert_eq!(numbers.iter().map(is_listed).collect::<Vec<_>>(), [true, true, false], "{closed}");
    post(&homes[2], &feed, "Late", &key).fails_with(&["closed"]);
    eventually("the closing appears", || reader.run("follows").json()[0]["closed"] == true);
    let disowned: Vec<_> = stories(reader).iter().map(|story| story["disowned"] == true).collect();
    assert_eq!(disowned, [true, false, false]);
}

#[test]
fn kept_follows_come_back_only_with_their_passphrase() {
    let net = Net::shared();
    let reader = net.reader("");
    let address = create(&reader.at("feed"), "Kept");
    let follows = || reader.run("follows").json().as_array().unwrap().len();
    let restart = || (reader.run("client stop").ok(), reader.start("").ok());

    reader.run("follow").input(&address).ok();
    reader.run("keep").input("short").fails_with(&["passphrase"]);
    reader.run("keep").input(PASSPHRASE).ok();
    assert_shows_none(&reader.path, &[&address]);
    restart();
    reader.run("keep").input("another passphrase").fails_with(&["wrong"]);
    assert_eq!(follows(), 0);
    reader.run("keep").input("\u{feff}correct horse, cafe\u{301}\r\n").ok();
    assert_eq!(reader.run("follows").json()[0]["address"], address.trim());

    reader.run("keep --forget").ok();
    restart();
    assert!(follows() == 0 && !reader.path.join("kept-follows").exists());
}

#[test]
fn mistakes_are_named_and_lose_nothing() {
    let net = Net::shared();
    let (reporter, reader) = (net.publisher("--lane desk"), net.reader(""));
    let (feed, key) = (reporter.at("feed"), reporter.publish(net.file(1000)));
    let address = create(&feed, "Careful");
    let create_again = || program("feed create").flag("--output", &feed);
    create_again().flag("--name", "Other").fails_with(&["exists"]);
    create_again().flag("--name", " ").fails_with(&["name"]);
    assert_eq!(program("feed address").flag("--feed", &feed).ok(), address);

    post(&reader, &feed, "Title", &key).fails_with(&["pass"]);
    post(&reporter, &feed, "Title", &address).fails_with(&["key"]);
    post(&reporter, &feed, &"x".repeat(1001), &key).fails_with(&["title"]);
    post(&reporter, &feed, "\u{200b}\u{3164}", &key).fails_with(&["title"]);
    post(&reporter, &feed, "Title", &key)
        .flag("--replaces", "1")
        .fails_with(&["no entry 1 on the servers that answer"]);
    post(&reporter, &feed, "Title", &key).flag("--copies", "25").fails_with(&["copies"]);
    post(&reporter, &net.dir().join("publish.pass"), "Title", &key).fails_with(&["secret"]);
    reporter.run("publish --yes").arg(&feed).fails_with(&["secret"]);
    reporter.shell("shelf feed close --feed feed").fails_with(&["--yes"]);
    reader.run("follow").input(&key).fails_with(&["address"]);
    reader.run("follow").input(&address[..40]).fails_with(&["damaged"]);
    assert_eq!(post(&reporter, &feed, "Title", &key).ok().trim(), "1");
}

#[test]
fn a_closing_after_more_entries_than_there_are_calls_none_unreadable() {
    let net = Net::up(FLAGS);
    let reporter = net.publisher("--lane desk");
    let (feed, key) = (reporter.at("feed"), reporter.publish(net.file(1000)));
    create(&feed, "Short");
    post(&reporter, &feed, "Title", &key).ok();
    let closed = reporter.run("feed close --after 99 --yes").flag("--feed", &feed).output();
    let said = String::from_utf8(closed.stderr).unwrap();
    assert!(said.contains("newest entry is 1.") && !said.contains("could not be read"), "{said}");
}

/// The count of each class in a benchmark's report.
fn benchmark(flags: &str) -> (Value, impl Fn(&str) -> u64) {
    let report = program(&format!("bench {FLAGS} --lane desk --size-max 20KB {flags}")).json();
    assert_eq!(report["failures"], 0, "{report}");
    let classes = report["classes"].as_array().unwrap().clone();
    (report, move |name: &str| {
        let named = classes.iter().filter(|it| it["name"].as_str().unwrap().starts_with(name));
        named.map(|class| class["count"].as_u64().unwrap()).sum()
    })
}

#[test]
fn the_news_benchmark_ends_with_every_follower_reading_offline() {
    let flags = "--mode news --clients 3 --feeds 1 --follows 1 --files 2 --duration 1s --rest 50ms";
    let (report, count) = benchmark(flags);
    assert_eq!(count("open the largest, every server down"), 2, "{report}");
    assert!(count("other file, following nothing") > 0, "{report}");
}

#[test]
fn the_headline_benchmark_counts_a_holders_calls() {
    let (report, count) = benchmark("--mode headline --clients 3");
    assert_eq!(count("edition to ready"), 3, "{report}");
    let calls = |kind: &str| report["busiest_holder_calls"][kind].as_u64().unwrap();
    assert!((1..=calls("all")).contains(&calls("about_blocks")), "{report}");
}
