//! Folders, honest and hostile, and what a reporter is shown first.

use std::{
    ffi::OsStr,
    fs,
    os::unix::{ffi::OsStrExt, fs::symlink, net::UnixListener},
};

use crate::support::{Home, Net, contents, noise, program};
use lanternshelf::{
    commands::HomeArg,
    control::{Connection, Reply, Request},
};

#[test]
fn a_folder_keeps_every_name_and_leaves_out_what_it_should() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    let names =
        ["報告/é.txt", "報告/e\u{301}.txt", "A", "a", "-rf", "a b\\c", "\x1b[2J\n\u{202e}x"];
    for name in names {
        client.write(&format!("leak/{name}"), name);
    }
    client.write("leak/empty", "");
    fs::create_dir(client.at("leak/nothing")).unwrap();
    fs::write(client.at("leak").join(OsStr::from_bytes(b"latin-\xe9")), "old").unwrap();
    let expected = contents(&client.at("leak"));
    client.write("leak/.git/config", "my address");
    symlink("../home/secret", client.at("leak/link")).unwrap();
    UnixListener::bind(client.at("leak/socket")).unwrap();

    let published = client.run("publish --yes leak/").output();
    let skipped = String::from_utf8(published.stderr).unwrap();
    assert!([".git (hidden", "link (symbolic", "socket (pipe"].iter().all(|s| skipped.contains(s)));
    let key = published.stdout;
    client.fetch(&key, "copy").ok();
    assert_eq!(contents(&client.at("copy")), expected);
    client.fetch(&key, "copy").arg("--force").fails_with(&["already exists"]);

    let listing = client.run("list").input(&key).ok();
    assert_eq!(listing.lines().count(), expected.len());
    assert!(!listing.contains(['\x1b', '\u{202e}']) && listing.contains("-\tnothing/\n"));
    let wanted =
        [(names[0], names[0]), (r"\u{1b}[2J\n\u{202e}x", names[6]), ("-rf", "-rf"), ("empty", "")];
    for (listed, text) in wanted {
        client.fetch(&key, "one").arg("--force").flag("--only", listed).ok();
        assert_eq!(client.read("one"), text.as_bytes());
    }
    client.fetch(&key, "two").flag("--only", "absent").fails_with(&["no such file"]);

    let key = client.run("publish --yes --hidden leak").ok();
    assert!(client.run("list").input(key).ok().contains(".git/config"));
    assert!(client.partials().is_empty());
}

#[test]
fn many_small_files_are_packed_together() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    for number in 0..5000 {
        client.write(
            &format!("mail/{}/{number}.eml", number % 7),
            noise(number % 2000, number as u64),
        );
    }
    let key = client.publish("mail");
    client.fetch(&key, "copy").ok();
    assert!(contents(&client.at("copy")) == contents(&client.at("mail")));
    let report: serde_json::Value =
        serde_json::from_str(&client.run("check --json").input(key).ok()).unwrap();
    assert!(report["health"]["stripes"].as_u64().unwrap() <= 3 * 12);
}

#[test]
fn a_folder_is_listed_and_fetched_by_subfolders_without_what_was_excluded() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    for name in ["a/b/c", "a/b/c.log", "a/d", "a.txt", "a b/e", "drafts/f", "z"] {
        client.write(&format!("leak/{name}"), "text");
    }
    let published =
        client.run("publish --yes --exclude *.log --exclude leak/drafts/ --exclude typo leak");
    let std::process::Output { stdout: key, stderr, .. } = published.output();
    let said = String::from_utf8(stderr).unwrap();
    assert!(said.contains("drafts (excluded") && said.contains("fits --exclude typo"), "{said}");
    let list = |flags: &str| client.run(&format!("list {flags}")).input(&key);
    assert_eq!(
        list("").ok(),
        "-\ta/\n-\ta/b/\n4\ta/b/c\n4\ta/d\n-\ta b/\n4\ta b/e\n4\ta.txt\n4\tz\n"
    );
    assert_eq!(list("--in .").ok(), "-\ta/\n-\ta b/\n4\ta.txt\n4\tz\n");
    assert_eq!(list("--in ./a/").ok(), "-\ta/b/\n4\ta/d\n");
    list("--in drafts").fails_with(&["has no"]);
    client.fetch(&key, "part").flag("--only", "a").ok();
    fs::remove_file(client.at("leak/a/b/c.log")).unwrap();
    assert_eq!(contents(&client.at("part")), contents(&client.at("leak/a")));
}

/// Publishes any bytes as a folder, as a changed program could.
fn publish_as_folder(client: &Home<'_>, stream: Vec<u8>) -> String {
    let home = HomeArg { home: Some(client.path.clone()) }.locate().unwrap();
    let request = Request::Publish {
        reuse: shelf_client::Reuse::ALL,
        due_max: None,
        name: "../x".into(),
        folder: true,
        ticket: None,
        stored_bytes_min: 0,
        stand_out: false,
        base: None,
    };
    let connection = Connection::open(&home, &request).unwrap();
    for chunk in [stream, Vec::new()] {
        connection.uploader().send(chunk).unwrap();
    }
    let Reply::Published(key) = connection.finish(drop).unwrap() else { panic!("no key") };
    key.to_string()
}

#[test]
fn a_hostile_folder_writes_nothing() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    client.write("inside/keep", "mine");
    let before = contents(&client.at("inside"));
    let climbs = &b"\0\x02..\0\x01\x02..\0\x02\x04keep\x01\0"[..];
    let flat = [climbs, b"\0\x0a../../keep\x01\0", b"\0\x01a\x01\0\0\x01a\x01\0"];
    let flat = flat.map(|records| [&[1, records.len() as u8, 0, 0, 0], records].concat());
    // Each is the one leaf of a tree, whose label counts one empty file at the top.
    let trees = [&b"\0\0\x01\x07../keep\0"[..], b"\0\0\x01\x01a\0\x01\x01b\0"];
    let trees = trees.map(|leaf| [&[2, 3, leaf.len() as u8, 1, 1, 1, 1, 0, 0], leaf].concat());
    for stream in flat.into_iter().chain(trees) {
        let key = publish_as_folder(&client, stream);
        client.fetch(&key, "inside/out").fails_with(&["cannot be saved"]);
        client.run("list").input(&key).fails_with(&["cannot be saved"]);
        assert_eq!(contents(&client.at("inside")), before);
    }
}

#[test]
fn the_summary_names_details_time_and_unchecked_formats() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("a.pdf"), "%PDF-1.4\n<</Author (Clerk \\033[2J)>>").unwrap();
    fs::write(folder.path().join("b.png"), b"\x89PNG").unwrap();
    let command = program("publish --dry-run --home");
    let summary = command.arg(folder.path().join("none")).arg(folder.path()).ok();
    for part in
        ["2 files", "Time: about", r"Clerk \u{1b}[2J", "not checked (1 file):", "cannot be undone"]
    {
        assert!(summary.contains(part), "{summary}");
    }
    let command = program("publish --dry-run --home");
    let summary = command.arg(folder.path().join("none")).arg(folder.path()).json();
    assert_eq!(summary["files"][0]["details"][0]["value"], r"Clerk \u{1b}[2J");
    assert_eq!(summary["files"][1]["coverage"], "not_checked");
    // Were it accepted alone, a script that meant to look would publish.
    let refusal = program("publish --yes --json").arg(folder.path()).output();
    assert_eq!(refusal.status.code(), Some(2));
}

#[test]
fn a_file_that_crashes_the_check_costs_only_the_rest_of_that_file() {
    let folder = tempfile::tempdir().unwrap();
    // Each filter makes these bytes 64 times as many, which is past the worker's memory.
    let bomb = [
        format!("%PDF-1.4\n{}<</Author(Ann)>>\n", " ".repeat(3 << 20)).as_bytes(),
        b"1 0 obj <</Filter[/RunLengthDecode/RunLengthDecode/RunLengthDecode]>> stream\n",
        &[129; 7000],
        // The three filters' end marks, each inside the next.
        b"\x02\0\x80\x80\x80endstream endobj",
    ]
    .concat();
    fs::write(folder.path().join("a.pdf"), bomb).unwrap();
    fs::write(folder.path().join("b.pdf"), "%PDF-1.4\n<</Author(Bo)>>").unwrap();
    let command = program("publish --dry-run --home");
    let files = &command.arg(folder.path().join("none")).arg(folder.path()).json()["files"];
    assert_eq!(files[0]["unread"][0]["reason"], "broke_off");
    assert_eq!([0, 1].map(|at| &files[at]["details"][0]["value"]), ["Ann", "Bo"]);
    assert_eq!([0, 1].map(|at| &files[at]["coverage"]), ["partial", "checked"]);
}

#[test]
fn a_clients_home_is_never_published() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    client.write("memo", "text");
    client.run("publish --yes --hidden home").fails_with(&["home"]);
    let key = client.run("publish --yes --hidden .").ok();
    assert_eq!(client.run("list").input(key).ok(), "4\tmemo\n");
}
