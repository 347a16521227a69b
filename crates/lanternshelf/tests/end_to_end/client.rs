//! The client's life, and single files.

use std::{
    fs,
    io::Write,
    os::unix::{fs::PermissionsExt, net::UnixListener},
    thread,
    time::Duration,
};

use crate::support::{Net, contents, eventually, noise, program, proxy::Proxy};
use lanternshelf::control::{self, Reply};
use shelf_format::{BLOCK_BYTES, STRIPE_DATA_BYTES};

#[test]
fn a_client_remembers_its_settings_in_a_private_home_of_any_length() {
    let net = Net::shared();
    let client = net.newcomer(&"long-name/".repeat(30));
    client.run("client status").fails_with(&["client start"]);
    client.run("client start").fails_with(&["--network"]);
    let started = client.start("--lane desk").output();
    assert!(String::from_utf8_lossy(&started.stderr).contains("too small"));
    let status = client.status();
    assert!(status["ready"] == true && status["lane"] == "desk" && status["pid"].is_u64());

    client.start("").ok();
    client.start("--lane reader").fails_with(&["client stop"]);
    assert_eq!(client.status()["pid"], status["pid"]);
    client.run("publish --yes -").input("text").fails_with(&["pass"]);

    let secret = fs::read(client.path.join("secret")).unwrap();
    client.run("client stop").ok();
    client.run("client stop").ok();
    client.run("client start").ok();
    assert_eq!(client.status()["lane"], "desk");
    assert_eq!(fs::read(client.path.join("secret")).unwrap(), secret);
    for name in contents(&client.path).into_keys().chain([".".into()]) {
        let mode = client.path.join(&name).metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "{name:?}");
    }
}

#[test]
fn a_start_beside_a_client_of_another_version_asks_it_once() {
    let net = Net::shared();
    let client = net.reader("");
    let socket = client.path.join(shelf_sdk::home::SOCKET);
    fs::remove_file(&socket).unwrap();
    let listener = UnixListener::bind(socket).unwrap();
    let refuse_once = thread::spawn(move || {
        let (mut command, _) = listener.accept().unwrap();
        command.write_all(&control::frame(&Reply::Failed("another version".into()))).unwrap();
        command
    });
    client.start("").fails_with(&["another version"]);
    refuse_once.join().unwrap();
}

#[test]
fn files_of_every_awkward_size_come_back_exact_all_at_once() {
    let net = Net::shared();
    let (writer, reader) = (&net.publisher("--lane newsroom"), &net.publisher("--lane newsroom"));
    let edges = [1, BLOCK_BYTES, STRIPE_DATA_BYTES].map(|size| [size - 1, size, size + 1]);
    thread::scope(|scope| {
        for size in edges.into_iter().flatten() {
            scope.spawn(move || {
                let (name, bytes) = (size.to_string(), noise(size, 1));
                writer.write(&name, &bytes);
                reader.fetch(writer.publish(&name), &name).ok();
                assert!(reader.read(&name) == bytes, "{size} bytes");
            });
        }
    });
    assert!(reader.partials().is_empty());
}

#[test]
fn a_memo_goes_from_a_pipe_to_a_reader_and_leaves_nothing_in_the_home() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    let key = client.run("publish --yes --name mole.txt -").input("the minister knew").ok();
    assert_eq!(client.run("list").input(&key).ok(), "17\tmole.txt\n");
    let mail = format!("Read this:\r\n> {}\r\n> {}", &key[..70], &key[70..]).to_uppercase();
    client.fetch(mail, "memo").ok();
    assert_eq!(client.read("memo"), b"the minister knew");

    client.write("mine", "precious");
    client.fetch(&key, "mine").fails_with(&["already exists"]);
    assert_eq!(client.read("mine"), b"precious");
    client.fetch(&key, "mine").arg("--force").ok();
    assert_eq!(client.read("mine"), b"the minister knew");

    let damaged = format!("{}{}", &key[..50], &key[51..]);
    for text in [&damaged, "", "hello"] {
        client.fetch(text, "other").fails_with(&["key"]);
    }
    client.fetch(&key, "no/such/folder").fails_with(&["a folder that you can write to"]);
    client.run("publish --yes absent").fails_with(&["cannot read absent"]);
    assert!(!client.at("other").exists() && client.partials().is_empty());

    let report = client.run("check").input(format!("{key}{damaged}")).output();
    let lines = String::from_utf8(report.stdout).unwrap();
    let states: Vec<_> = lines.lines().map(|line| line.split('\t').nth(1).unwrap()).collect();
    assert!(states == ["healthy", "failed"] && !report.status.success(), "{lines}");
    assert!(program("qr").input(&key).ok().contains("█▀▀▀▀▀█"));

    for bytes in contents(&client.path).into_values().flatten() {
        let text = String::from_utf8_lossy(&bytes);
        assert!(["minister", "mole.txt", &key[20..60]].iter().all(|trace| !text.contains(trace)));
    }
    client.run("client erase --yes").ok();
    assert!(!client.path.exists());
}

#[test]
fn erase_spares_what_is_not_the_clients() {
    let net = Net::shared();
    let client = net.newcomer("papers");
    client.write("papers/thesis", "years of work");
    client.run("client erase --yes").fails_with(&["not a client's home", "nothing was erased"]);
    client.start("").ok();
    client.run("client erase --yes").ok();
    assert_eq!(contents(&client.path).len(), 1);
    assert_eq!(client.read("papers/thesis"), b"years of work");
}

#[test]
fn a_file_that_changes_gives_no_key() {
    let net = Net::shared();
    let client = net.publisher("--lane desk");
    client.write("log", noise(3 * STRIPE_DATA_BYTES, 2));
    let publish = client.run("publish --yes log").begin();
    eventually("the transfer gets that far", || client.path.join("saved-progress").exists());
    fs::File::options().write(true).open(client.at("log")).unwrap().write_all(b"edit").unwrap();
    let output = publish.wait_with_output().unwrap();
    assert!(!output.status.success() && output.stdout.is_empty());
    assert!(String::from_utf8_lossy(&output.stderr).contains("log has changed"));
}

#[test]
fn a_remembered_proxy_carries_the_link() {
    let (net, proxy) = (Net::shared(), Proxy::start());
    let client = net.newcomer("home");
    for flags in [&format!("--socks5 {}", proxy.address), ""] {
        assert!(!proxy.during(|| _ = client.start(flags).ok()).is_empty());
        client.run("client stop").ok();
        eventually("the links fall silent", || {
            proxy.during(|| thread::sleep(Duration::from_millis(200))).is_empty()
        });
    }
}

#[test]
fn another_programs_files_are_neither_replaced_nor_erased() {
    let net = Net::shared();
    for name in ["client.toml", "client.log", "secret"] {
        let client = net.newcomer("home");
        client.write(&format!("home/{name}"), "version = 1");
        client.start("").fails_with(&[name]);
        client.run("client erase --yes").fails_with(&["not a client's home"]);
        assert_eq!(client.path.read_dir().unwrap().count(), 1);
        assert_eq!(client.read(&format!("home/{name}")), b"version = 1");
    }
}

#[test]
fn with_no_arguments_a_network_file_beside_the_program_opens_the_page() {
    let net = Net::shared();
    let mut client = net.newcomer("home");
    client.path = client.at("data/lanternshelf");
    client.shell("cp \"$PROGRAM\" program").ok();
    client.write("bin/xdg-open", "#!/bin/sh\necho \"$1\" >opened\n");
    let bare = "chmod +x bin/*; HOME=$PWD XDG_DATA_HOME=$PWD/data PATH=$PWD/bin:$PATH ./program";
    assert!(String::from_utf8(client.shell(bare).output().stderr).unwrap().contains("Usage"));

    fs::copy(net.dir().join("network.toml"), client.at("network.toml")).unwrap();
    let link = client.shell(bare).ok();
    eventually("the browser opens", || {
        fs::read_to_string(client.at("opened")).is_ok_and(|it| it == link)
    });
    assert_eq!(client.status()["ready"], true);
}

#[test]
fn a_start_as_root_leaves_a_home_to_its_user() {
    // Only root can play both parts.
    if !rustix::process::geteuid().is_root() {
        return;
    }
    let net = Net::shared();
    // TMPDIR may be closed to other users.
    let place = tempfile::tempdir_in("/tmp").unwrap();
    let mut client = net.newcomer("home");
    client.path = place.path().join("home");
    client.start("").ok();
    client.run("client stop").ok();
    client.shell(&format!("chown -R 12345:12345 {:?}", place.path())).ok();
    client.start("").flag("--pass", net.dir().join("publish.pass")).ok();
    assert_eq!(crate::support::process_status(client.pid(), "Uid").unwrap(), "12345");
    assert_eq!(client.shell(&format!("find {:?} ! -uid 12345", client.path)).ok(), "");
}
