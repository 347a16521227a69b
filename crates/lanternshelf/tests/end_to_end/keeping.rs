//! Kept follows and stories, across stops, kills and time without a network.

use std::{fs, os::fd::AsRawFd, path::Path, thread, time::Duration};

use futures::future::join_all;
use serde_json::Value;
use shelf_sdk::{FeedSecret, FileKey, Machine, Service, feeds::Post};

use crate::{
    feeds::{FLAGS, assert_shows_none, create, post, ready_stories},
    homes::has_containers,
    publishing::type_at_prompt,
    support::{Home, Net, Run, embedded, eventually, kill, program, proxy::Proxy, timed},
};

const PASSPHRASE: &str = "correct horse battery";
/// Two words in Windows-1251, and a file that version 0.4 kept under them.
const GARBLED: &[u8] = b"\xf2\xe0\xe9\xed\xfb\xe9 \xef\xe0\xf0\xee\xeb\xfc\r\n";
const KEPT_UNDER_GARBLED: &[u8] = include_bytes!("stored/garbled-kept-follows");

fn keep(home: &Home, flags: &str) {
    home.run(&format!("keep {flags}")).input(PASSPHRASE).ok();
}

fn restart(home: &Home, flags: &str) {
    home.run("client stop").ok();
    home.start(flags).ok();
}

fn restart_with_follows(home: &Home, file: &[u8]) {
    home.run("client stop").ok();
    fs::write(home.path.join("kept-follows"), file).unwrap();
    home.start("--offline").ok();
}

fn followed(home: &Home) -> Vec<String> {
    let feeds = home.run("follows").json();
    let address = |feed: &Value| feed["address"].as_str().unwrap().to_owned();
    let mut addresses: Vec<_> = feeds.as_array().unwrap().iter().map(address).collect();
    addresses.sort();
    addresses
}

/// New feeds, in the order that [`followed`] gives.
fn addresses<const N: usize>(home: &Home) -> [String; N] {
    let mut all = std::array::from_fn(|at| create(&home.at(&format!("{at}.feed")), "Feed"));
    all.sort();
    all.map(|address| address.trim().to_owned())
}

fn messages(run: Run) -> String {
    let output = run.output();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

#[test]
fn kept_stories_are_read_with_no_connection_and_only_later_ones_are_new() {
    let net = Net::up(FLAGS);
    let (reporter, reader) = (net.publisher("--lane desk"), net.reader("--lane desk"));
    let (feed, files) = (reporter.at("feed"), [700_000, 3000, 5000].map(|size| net.file(size)));
    let (address, keys) =
        (create(&feed, "Lantern"), files.each_ref().map(|it| reporter.publish(it)));
    keep(&reader, "--size 2MiB");
    let size = || reader.path.join("kept-stories").metadata().unwrap().len();
    assert_eq!(size(), 2 << 20);
    reader.run("follow").input(&address).ok();
    post(&reporter, &feed, "Long read", &keys[0]).ok();
    post(&reporter, &feed, "Short memo", &keys[1]).ok();
    ready_stories(&reader, 2);

    reader.run("client stop").ok();
    assert_eq!(size(), 2 << 20);
    assert_shows_none(&reader.path, &[&address, "Long read", &keys[0]]);
    let proxy = Proxy::start();
    let traffic = proxy.during(|| {
        reader.start(&format!("--offline --socks5 {}", proxy.address)).ok();
        assert!(messages(reader.run("stories")).contains("locked"));
        keep(&reader, "");
        let stories = reader.run("stories").json();
        assert!((0..2).all(|at| stories[at]["ready"] == true));
        assert_eq!(reader.run("stories --new").ok(), "");
        reader.assert_fetches(&keys[0], &files[0]);
        let other = || reader.fetch(&keys[2], "other").fails_with(&["without the network"]);
        assert!(timed(other).1 < Duration::from_secs(30));
        reader.run("open --no-browser").flag("--downloads", reader.at("")).ok();
        reader.start("").fails_with(&["offline", "stop"]);
    });
    assert!(traffic.is_empty() && proxy.users.lock().is_empty());

    post(&reporter, &feed, "Later", &keys[2]).ok();
    restart(&reader, "--no-socks5");
    reader.start("--offline").fails_with(&["online", "stop"]);
    keep(&reader, "");
    let later = ready_stories(&reader, 3).swap_remove(0);
    assert_eq!(reader.run("stories --new").json(), Value::Array(vec![later]));

    // With no guard, and with the stories' file cut short, the follows and titles are all there.
    reader.run("client stop").ok();
    net.fault("kill", 0..12);
    let stories = reader.path.join("kept-stories");
    fs::File::options().write(true).open(&stories).unwrap().set_len(100_000).unwrap();
    reader.run("open --no-browser").flag("--downloads", reader.at("")).ok();
    keep(&reader, "");
    let listed = reader.run("stories").json();
    assert!(listed[2]["title"] == "Long read" && listed[2]["ready"] == false, "{listed}");
    reader.run("keep --forget").ok();
    assert!(!stories.exists());
}

/// Until the result is dropped, whoever opens `path` to write waits, as on a slow disk.
#[allow(unsafe_code, reason = "no crate that we use wraps leases")]
fn hold_up_writers(path: &Path) -> fs::File {
    const F_SETSIG: libc::c_int = 10;
    let file = fs::File::open(path).unwrap();
    // SAFETY: both take a number. SIGURG, unlike the usual SIGIO, does not end this process.
    let lease = || unsafe {
        libc::fcntl(file.as_raw_fd(), F_SETSIG, libc::SIGURG) == 0
            && libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, libc::F_RDLCK) == 0
    };
    eventually("nobody writes the file", lease);
    file
}

#[test]
fn stop_waits_for_a_slow_save() {
    let net = Net::up(FLAGS);
    let (reporter, reader) = (net.publisher("--lane desk"), net.reader("--lane desk"));
    let (feed, key) = (reporter.at("feed"), reporter.publish(net.file(3000)));
    reader.run("follow").input(create(&feed, "Lantern")).ok();
    keep(&reader, "--size 1MiB");
    let slow_disk = hold_up_writers(&reader.path.join("kept-stories"));
    post(&reporter, &feed, "Memo", &key).ok();
    ready_stories(&reader, 1);
    let mut stop = reader.run("client stop").begin();
    thread::sleep(shelf_runtime::process::STOP_PATIENCE + Duration::from_secs(2));
    drop(slow_disk);
    assert!(stop.wait().unwrap().success());
    reader.start("--offline").ok();
    keep(&reader, "");
    assert_eq!(reader.run("stories").json()[0]["ready"], true);
}

/// B1096.
#[test]
fn a_story_stays_new_if_its_list_could_not_be_written() {
    let net = Net::up(FLAGS);
    let user = net.publisher("--lane desk");
    let (feed, key) = (user.at("feed"), user.publish(net.file(3000)));
    user.run("follow").input(create(&feed, "Lantern")).ok();
    keep(&user, "--size 0");
    post(&user, &feed, "Memo", &key).ok();
    eventually("its title comes", || user.run("follows").ok().contains("Lantern"));
    user.shell("shelf stories >/dev/full").fails_with(&["space"]);
    for is_new in [true, false] {
        restart(&user, "--offline");
        keep(&user, "");
        assert_eq!(user.run("stories --new").ok().contains("Memo"), is_new);
    }
}

/// B1240.
#[test]
fn follows_are_still_saved_after_a_failure_to_forget_them() {
    let net = Net::shared();
    let reader = net.reader("");
    if !has_containers(&reader) {
        return;
    }
    let added @ [address] = &addresses(&reader);
    keep(&reader, "--size 0");
    reader.run("client stop").ok();
    // A mount point can be neither replaced nor removed.
    let file = reader.path.join("kept-follows");
    let steps = format!(
        "set -e; mount --bind {file:?} {file:?}
        shelf client start --offline; trap 'shelf client stop' EXIT; echo {PASSPHRASE} | shelf keep
        echo {address} | shelf follow && exit 1
        shelf keep --forget && exit 1
        umount {file:?}"
    );
    reader.shell(&format!("unshare -rm {}", reader.shell_line(&steps))).ok();
    reader.start("--offline").ok();
    keep(&reader, "");
    assert_eq!(followed(&reader), *added);
}

#[test]
fn changes_while_the_follows_are_locked_outlast_a_kill() {
    let net = Net::shared();
    let reader = net.reader("");
    let [dropped, kept, added, regretted] = addresses(&reader);
    reader.run("follow").input(format!("{kept}\n{dropped}\n")).ok();
    keep(&reader, "--size 0");
    restart(&reader, "");
    for words in ["follows", "follows --json", "stories", "stories --json"] {
        let said = messages(reader.run(words));
        assert!(said.contains("locked") && !said.contains("No "), "{words}: {said}");
    }
    reader.run("unfollow").input(&dropped).fails_with(&["locked"]);
    reader.run("follow").input([&added, &regretted, &dropped].map(|it| &it[..]).join(" ")).ok();
    [&regretted, &dropped].iter().for_each(|it| drop(reader.run("unfollow").input(it).ok()));
    assert_shows_none(&reader.path, &[&added]);

    kill(reader.pid());
    reader.start("").ok();
    keep(&reader, "");
    assert_eq!(followed(&reader), [kept, added]);
    assert!(!reader.path.join("kept-changes").exists());
}

#[test]
fn a_list_is_followed_whole_or_not_at_all_and_an_unknown_feed_is_not_called_empty() {
    let net = Net::shared();
    let reader = net.reader("--lane desk");
    let all @ [one, two, three] = &addresses(&reader);
    let damaged = format!("Courts, {one}\r\nPolice, {}\r\nSport, {three}\r\n", &two[..50]);
    reader.run("follow").input(damaged).fails_with(&["address 2 of 3", "damaged"]);
    assert!(followed(&reader).is_empty());
    let list = format!("# Our feeds\n- [Courts]({one})\n- {two}, {three}\n- again: {one}\n");
    assert!(messages(reader.run("follow").input(list)).contains("3 feeds"));
    assert_eq!(followed(&reader), all);
    eventually("a feed is not found", || reader.run("follows").ok().contains("another network"));
}

#[test]
fn the_first_entries_of_a_kept_feed_are_new_unless_it_was_never_checked() {
    let net = Net::up(FLAGS);
    let (reporter, reader) = (net.publisher("--lane desk"), net.reader("--lane desk"));
    let ([empty, old], key) =
        (["empty", "old"].map(|it| reporter.at(it)), reporter.publish(net.file(3000)));
    let [empty_address, old_address] = [&empty, &old].map(|feed| create(feed, "Lantern"));
    post(&reporter, &old, "Before the follow", &key).ok();
    // Once its release time has come, it is older than the follow.
    reporter.run("follow").input(&old_address).ok();
    ready_stories(&reporter, 1);
    keep(&reader, "--size 0");
    reader.run("follow").input(&empty_address).ok();
    eventually("the feed is checked", || reader.run("follows").json()[0]["checking"] == false);
    restart(&reader, "--offline");
    keep(&reader, "");
    reader.run("follow").input(old_address).ok();
    reader.run("client stop").ok();

    post(&reporter, &empty, "While away", &key).ok();
    // The reporter sees the release time come, so that the reader's first lookup finds the entry.
    reporter.run("follow").input(&empty_address).ok();
    ready_stories(&reporter, 2);
    reader.start("").ok();
    keep(&reader, "");
    ready_stories(&reader, 2);
    let new = reader.run("stories --new").json();
    assert!(new[0]["title"] == "While away" && new[1].is_null(), "{new}");
}

#[test]
fn entries_are_new_since_a_follow_that_was_made_before_the_passphrase() {
    assert_new_since_an_offline_follow(false);
}

#[test]
fn entries_are_new_since_a_follow_whose_feed_was_not_read_before_the_stop() {
    assert_new_since_an_offline_follow(true);
}

fn assert_new_since_an_offline_follow(is_unlocked: bool) {
    let net = Net::up(FLAGS);
    let (reporter, reader) = (net.publisher("--lane desk"), net.reader("--lane desk"));
    let (feed, key) = (reporter.at("feed"), reporter.publish(net.file(3000)));
    let address = create(&feed, "Lantern");
    reporter.run("follow").input(&address).ok();
    post(&reporter, &feed, "Before the follow", &key).ok();
    ready_stories(&reporter, 1);
    keep(&reader, "--size 0");
    restart(&reader, "--offline");
    if is_unlocked {
        keep(&reader, "");
    }
    reader.run("follow").input(address).ok();
    reader.run("client stop").ok();

    post(&reporter, &feed, "While away", &key).ok();
    ready_stories(&reporter, 2);
    reader.start("").ok();
    keep(&reader, "");
    ready_stories(&reader, 2);
    let new = reader.run("stories --new").json();
    assert!(new[0]["title"] == "While away" && new[1].is_null(), "{new}");
}

#[test]
fn a_client_that_was_started_offline_refuses_a_post_in_words() {
    let net = Net::shared();
    let reporter = net.publisher("--lane desk");
    let (feed, key) = (reporter.at("feed"), reporter.publish(net.file(100)));
    create(&feed, "Lantern");
    restart(&reporter, "--offline");
    post(&reporter, &feed, "Memo", &key).fails_with(&["started without the network"]);
}

#[test]
fn b414_a_passphrase_with_a_tab_is_the_same_from_a_pipe_and_a_terminal() {
    let (net, passphrase) = (Net::shared(), "correct horse\tbattery");
    let reader = net.reader("--offline");
    reader.run("keep --size 0").input(passphrase).ok();
    let shown = type_at_prompt(&reader, "shelf keep", "Passphrase: ", || (), passphrase);
    assert!(shown.contains("Follows are kept"), "{shown}");
    reader.run("keep").input(passphrase).ok();

    // Version 0.6 wrote this, with the tab from a pipe.
    restart_with_follows(&reader, include_bytes!("stored/tabbed-kept-follows"));
    reader.run("keep").input(passphrase).ok();
}

#[test]
fn a_new_passphrase_keeps_the_size_for_stories() {
    let net = Net::shared();
    let reader = net.reader("--offline");
    let size = || reader.path.join("kept-stories").metadata().unwrap().len();
    keep(&reader, "--size 1MiB");
    let chosen = size();
    reader.run("keep --forget").ok();
    reader.run("keep").input("another long passphrase").ok();
    assert_eq!(size(), chosen);
}

#[test]
fn a_home_that_was_named_through_another_folder_outlasts_that() {
    let root = tempfile::tempdir().unwrap();
    let [work, home] = ["work", "home"].map(|name| root.path().join(name));
    [&work, &home].iter().for_each(|folder| fs::create_dir(folder).unwrap());
    let named = shelf_sdk::home::Home::at(&work.join("../home")).unwrap();
    fs::remove_dir(work).unwrap();
    assert_eq!(named.path().canonicalize().unwrap(), home.canonicalize().unwrap());
}

#[test]
fn a_passphrase_that_has_lost_letters_is_refused_but_opens_what_was_kept_under_it() {
    let net = Net::shared();
    let reader = net.reader("--offline");
    for passphrase in [GARBLED, b"?????? ??????"] {
        reader.run("keep --size 0").input(passphrase).fails_with(&["UTF-8"]);
        assert!(!reader.path.join("kept-follows").exists());
    }

    restart_with_follows(&reader, KEPT_UNDER_GARBLED);
    assert!(messages(reader.run("keep").input(GARBLED)).contains("keep --forget"));
    reader.run("keep --forget").ok();
    reader.run("keep --size 0").input("тайный пароль").ok();
    restart(&reader, "--offline");
    reader.run("keep").input(GARBLED).fails_with(&["wrong"]);
    reader.run("keep").input("тайный пароль").ok();
    assert_eq!(followed(&reader).len(), 1);
}

#[test]
#[should_panic(expected = "B85:")]
fn known_bug_b85_what_0_4_kept_under_lost_letters_opens_with_no_other_words() {
    let net = Net::shared();
    let reader = net.reader("--offline");
    restart_with_follows(&reader, KEPT_UNDER_GARBLED);
    let other = reader.run("keep").input(b"\xe0\xe0\xe0\xe0\xe0\xe0 \xe0\xe0\xe0\xe0\xe0\xe0");
    assert!(!other.output().status.success(), "B85: other words of the same lengths open it");
}

#[test]
fn a_follow_that_could_not_be_kept_is_refused_while_a_file_of_version_0_3_is_locked() {
    let net = Net::shared();
    let reader = net.reader("--offline");
    let [address] = addresses(&reader);
    // Of a locked file, only the version is read.
    restart_with_follows(&reader, &[1; 1000]);
    reader.run("follow").input(address).fails_with(&["nothing was followed", "lanternshelf keep"]);
    assert!(followed(&reader).is_empty());
}

#[test]
fn a_story_is_called_kept_just_when_it_would_outlast_a_kill() {
    let net = Net::up(FLAGS);
    let (reporter, reader) = (net.publisher("--lane desk"), net.reader("--lane desk"));
    let (feed, key) = (reporter.at("feed"), reporter.publish(net.file(3000)));
    reader.run("follow").input(create(&feed, "Lantern")).ok();
    keep(&reader, "--size 1MiB");
    let mut called_kept = Vec::new();
    // It ends without a last save, and makes no timed one.
    embedded(reader.hand_over(), async |service| {
        service.keep_follows(PASSPHRASE, None).await.unwrap();
        for (count, title) in [(1, "Saved"), (2, "Not saved")] {
            service.save_follows().await.unwrap();
            let (posting, feeds) = (post(&reporter, &feed, title, &key), service.feeds().clone());
            let arrival = move || {
                posting.ok();
                let ready = || feeds.stories().iter().filter(|it| it.ready).count();
                eventually("the story is ready", || ready() == count);
            };
            tokio::task::spawn_blocking(arrival).await.unwrap();
            assert!(!service.is_kept(&service.feeds().stories()[0]));
        }
        let kept = service.feeds().stories().into_iter().filter(|it| service.is_kept(it));
        called_kept.extend(kept.map(|story| story.title));
    });
    assert_eq!(called_kept, ["Saved"]);
    reader.start("--offline").ok();
    keep(&reader, "");
    let story = || reader.run("stories").json()[0].clone();
    assert!(story()["title"] == "Saved" && story()["ready"] == true && story()["kept"] == true);
    keep(&reader, "--size 0");
    assert!(story()["ready"] == true && story()["kept"] == false);
    keep(&reader, "--size 1MiB");
    assert!(story()["kept"] == true);
    reader.run("keep --forget").ok();
    assert!(story()["kept"] == false);
}

#[tokio::test]
async fn a_home_has_one_client_be_it_an_app_or_the_program() {
    let net = Net::shared();
    let reader = net.reader("--offline");
    let home = shelf_sdk::home::Home::at(&reader.path).unwrap();
    let start = || Service::start_offline(&Machine::on_current_runtime(), home.clone());
    let is_refused = || start().is_err_and(|error| error.to_string().contains("already running"));
    assert!(is_refused());
    reader.run("client stop").ok();
    let app = start().unwrap();
    assert!(is_refused());
    // Asking must not end the claim, as closing a locked file would.
    home.running();
    reader.run("client run --offline").fails_with(&["already running"]);
    drop(app);
    drop(start().unwrap());
    reader.start("--offline").ok();
}

#[tokio::test(start_paused = true)]
async fn a_client_that_has_run_for_long_still_saves_every_few_seconds() {
    let net = Net::shared();
    let reader = net.reader("--offline");
    let service = Service::start_offline(&Machine::on_current_runtime(), reader.hand_over());
    let (service, path) = (service.unwrap(), reader.path.join("kept-follows"));
    service.keep_follows(PASSPHRASE, Some(0)).await.unwrap();
    let watch = async {
        for _ in 0..8 {
            let before = fs::read(&path).unwrap();
            tokio::time::sleep(Duration::from_secs(11)).await;
            assert!(fs::read(&path).unwrap() != before, "a kill would lose over 10 s of stories");
        }
    };
    tokio::select! {
        () = service.maintain() => unreachable!(),
        () = watch => {}
    }
}

#[test]
fn an_unfollowed_front_page_stays_away() {
    let net = Net::up(FLAGS);
    let reader = net.reader("");
    let [front] = addresses(&reader);
    for steward in ["stewards/0", "stewards/1"] {
        program("steward front-page").arg(&front).flag("--dir", net.dir().join(steward)).ok();
    }
    eventually("the front page is followed", || followed(&reader).len() == 1);
    reader.run("unfollow").input(&front).ok();
    restart(&reader, "");
    assert!(followed(&reader).is_empty());
    restart(&reader, "--front-page");
    assert_eq!(followed(&reader), [front]);
}

/// Posts the same 20 stories to each of 25 feeds, which fetch and keep a copy each.
#[tokio::main]
async fn post_500(reporter: &Home, keys: &[String]) -> String {
    reporter.run("client stop").ok();
    let home = shelf_sdk::home::Home::at(&reporter.path).unwrap();
    let service = Service::start(&Machine::on_current_runtime(), home).unwrap();
    let post = |key: &String| Post {
        title: "Story".into(),
        key: FileKey::find(key).unwrap(),
        replaces: None,
        copies: 1,
    };
    let feeds = (0..25).map(async |seed| {
        let feed = FeedSecret::new([seed; 32], "Feed").unwrap();
        service.feeds().post_all(&feed, keys.iter().map(post).collect()).await.unwrap();
        feed.address().expose_text().to_string()
    });
    join_all(feeds).await.join("\n")
}

#[test]
#[ignore = "takes minutes, and prints a time"]
fn five_hundred_kept_stories_come_back_quickly_and_no_kill_loses_a_follow() {
    let net = Net::up(FLAGS);
    let reporter = net.publisher("--lane newsroom");
    let files: Vec<_> = (0..20).map(|at| net.file(4000 + 3000 * at)).collect();
    let keys: Vec<_> = files.iter().map(|file| reporter.publish(file)).collect();
    let addresses = post_500(&reporter, &keys);
    let reader = net.reader("--lane reader --no-steady");
    reader.run("follow").input(addresses).ok();
    let ready = || {
        let stories = reader.run("stories").json();
        stories.as_array().unwrap().iter().filter(|story| story["ready"] == true).count()
    };
    (0..200).take_while(|_| ready() < 500).for_each(|_| thread::sleep(Duration::from_secs(1)));
    keep(&reader, "");
    for _ in 0..5 {
        restart(&reader, "--offline");
        let (count, took) = timed(|| (keep(&reader, ""), ready()).1);
        println!("{count} stories were listed {took:?} after the passphrase");
        assert_eq!(count, 500);
    }

    // Each change of size rewrites most stories, and the kill comes a little later each time.
    let (stories, whole) = (reader.path.join("kept-stories"), reader.at("whole"));
    keep(&reader, "--size 20MiB");
    fs::copy(&stories, &whole).unwrap();
    for round in 0..20 {
        keep(&reader, "--size 1MiB");
        let (pid, resize) = (reader.pid(), reader.run("keep --size 20MiB").input(PASSPHRASE));
        let mut saving = resize.begin();
        while stories.metadata().unwrap().len() <= 1 << 20 {
            assert!(saving.try_wait().unwrap().is_none(), "the save never began");
        }
        thread::sleep(Duration::from_millis(4 * round));
        kill(pid);
        saving.wait().unwrap();
        reader.start("--offline").ok();
        keep(&reader, "");
        println!("{} stories are left", ready());
        assert_eq!(followed(&reader).len(), 25);
        let listed = reader.run("stories").json();
        assert_eq!(listed.as_array().unwrap().len(), 500);
        let story = listed.as_array().unwrap().iter().find(|it| it["ready"] == true).unwrap();
        let at = story["number"].as_u64().unwrap() as usize - 1;
        reader.assert_fetches(&keys[at], &files[at]);
        reader.run("client stop").ok();
        fs::copy(&whole, &stories).unwrap();
        reader.start("--offline").ok();
    }
}
