//! Ways in for readers who cannot dial a guard: bridges and proxies. `scripts/bridges.py` adds real
//! web servers.

use std::{
    fs,
    io::{self, BufRead, BufReader, Read, Write},
    net::{Shutdown, TcpListener, TcpStream},
    sync::Arc,
    thread,
};

use parking_lot::Mutex;
use shelf_net::{bridge::Line, identity::Identity};
use shelf_runtime::files::read_identity;

use crate::support::{Net, eventually, program};

/// An HTTP proxy that wants `ada:hush`. Returns its address, and the targets that it has passed.
fn http_proxy() -> (String, Arc<Mutex<Vec<String>>>) {
    let (listener, targets) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::default());
    let (address, noted) = (listener.local_addr().unwrap().to_string(), Arc::clone(&targets));
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let noted = Arc::clone(&noted);
            thread::spawn(move || tunnel(&client, &noted));
        }
    });
    (address, targets)
}

fn tunnel(mut client: &TcpStream, targets: &Mutex<Vec<String>>) -> io::Result<()> {
    let lines = BufReader::new(client).lines().map_while(Result::ok);
    let head = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
    // As Tinyproxy answers "ada:tiny".
    if head.iter().any(|it| it == "Proxy-Authorization: Basic YWRhOnRpbnk=") {
        return client.write_all(b"HTTP/1.0 401 Unauthorized\r\n\r\n");
    }
    if !head.iter().any(|it| it == "Proxy-Authorization: Basic YWRhOmh1c2g=") {
        return client.write_all(b"HTTP/1.1 407 Who?\r\n\r\n");
    }
    let target = head[0].split(' ').nth(1).unwrap();
    assert!(target.starts_with("127."));
    targets.lock().push(target.to_owned());
    let server = &TcpStream::connect(target)?;
    client.write_all(b"HTTP/1.0 200 Go on\r\nVia: test\r\n\r\n")?;
    thread::scope(|scope| {
        for (mut from, mut to) in [(client, server), (server, client)] {
            to.set_nodelay(true).unwrap();
            scope.spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
        }
    });
    Ok(())
}

fn authority(line: &Line) -> &str {
    line.url().split('/').nth(2).unwrap()
}

fn guards_key(net: &Net, index: usize) -> Identity {
    read_identity(&net.server(index).join("identity.key")).unwrap()
}

#[test]
fn a_bridged_client_dials_nothing_else_and_outlasts_all_but_one_bridge() {
    let (net, (proxy, targets)) = (Net::up("--servers 12 --bridges 3"), http_proxy());
    let (file, list) = (net.file(300_000), net.dir().join("bridges.txt"));
    let lines = Line::find_all(&fs::read_to_string(&list).unwrap()).unwrap();
    let key = net.publisher(&format!("--lane desk --bridges {}", list.display())).publish(&file);

    let reader = net.newcomer("home");
    reader.write("login", "ada:hush\r\n");
    let flags = format!("--lane desk --http-proxy {proxy} --proxy-login login");
    reader.start(&flags).flag("--bridges", &list).ok();
    reader.run("client stop").ok();
    reader.start("").ok();
    net.fault("--bridges kill", [0]);
    net.fault("--bridges pause", [1]);
    reader.assert_fetches(&key, &file);
    assert!(targets.lock().iter().all(|to| lines.iter().any(|it| authority(it) == to)));
    assert!(targets.lock().len() >= 6 && reader.status()["bridged_guards"] == 3);

    // A lost list must not turn into a direct connection.
    reader.run("client stop").ok();
    let stored = fs::read_to_string(reader.path.join("client.toml")).unwrap();
    let emptied = lines.iter().fold(stored, |text, line| text.replace(&line.to_string(), ""));
    fs::write(reader.path.join("client.toml"), emptied).unwrap();
    reader.start("").fails_with(&["cannot take bridges", "client.toml"]);
    reader.run("client run").fails_with(&["cannot take bridges", "client.toml"]);
    reader.start("--no-bridges").ok();
    assert!(reader.status()["bridged_guards"].is_null());
}

#[test]
fn a_start_fails_unless_the_running_client_uses_the_bridges_that_were_chosen() {
    let net = Net::shared();
    let reader = net.reader("");
    // First it is connected directly, and then through the bridge that is being replaced.
    for guard in [0, 3] {
        let settings = shelf_admin::volunteer::Folder::new(net.server(guard)).settings().unwrap();
        let line = Line::new(&guards_key(&net, guard), format!("ws://{}/", settings.listen));
        reader.write("list", line.to_string());
        // As the page does.
        shelf_sdk::home::Home::at(&reader.path).unwrap().save_bridges(&[line]).unwrap();
        reader.start("--bridges list").fails_with(&["other settings"]);
        reader.start("").fails_with(&["other settings"]);
        reader.run("client stop").ok();
        reader.start("").ok();
        reader.start("--bridges list").ok();
    }
}

#[test]
fn a_bridge_answers_only_at_its_path_and_leads_only_to_a_guard_that_wants_it() {
    let net = Net::up("--servers 12 --bridges 4");
    let lines =
        Line::find_all(&fs::read_to_string(net.dir().join("bridges.txt")).unwrap()).unwrap();
    let (mut probe, mut answer) =
        (TcpStream::connect(authority(&lines[0])).unwrap(), String::new());
    let upgrade = "GET /guess HTTP/1.1\r\nHost: x\r\nConnection: upgrade\r\nUpgrade: websocket\r\n\
        Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n";
    probe.write_all(upgrade.as_bytes()).and_then(|()| probe.read_to_string(&mut answer)).unwrap();
    assert!(answer.starts_with("HTTP/1.1 404"), "{answer}");

    // Bridge 1 is revoked, bridge 2 gives itself another share, and guard 9 claims bridge 0.
    let ticket = |bridge| net.dir().join(format!("bridges/{bridge}/ticket.key"));
    let id = |bridge| {
        fs::read_to_string(ticket(bridge)).unwrap().split(':').nth(1).unwrap()[..16].to_owned()
    };
    let edit = |path: std::path::PathBuf, old: &str, new: String| {
        fs::write(&path, fs::read_to_string(&path).unwrap().replace(old, &new)).unwrap();
    };
    edit(net.server(3).join("server.toml"), "bridges = []", format!("bridges = [{:?}]", id(1)));
    edit(ticket(2), &format!("{}64", id(2)), format!("{}63", id(2)));
    for (kind, index) in [("", 3), ("--bridges", 2)] {
        net.fault(&format!("{kind} kill"), [index]);
        net.fault(&format!("{kind} restart"), [index]);
    }
    let (reader, claim) =
        (net.newcomer("home"), Line::new(&guards_key(&net, 9), lines[0].url().into()));
    reader.write("list", format!("{} {} {} {claim}", lines[0], lines[1], lines[2]));
    reader.start("--bridges list").ok();
    let dead_ends = || reader.status()["obstacles"].to_string().matches("does not lead").count();
    eventually("three are named", || dead_ends() == 3);

    reader.run("client stop").ok();
    reader
        .write("list", Line::new(&Identity::from_seed([1; 32]), lines[0].url().into()).to_string());
    reader.start("--bridges list").fails_with(&["none of these bridges"]);
    let init = program("bridge init --site example.org").flag("--dir", net.fresh_path());
    init.flag("--guard", net.server(1)).fails_with(&["only a guard"]);
}

#[test]
fn a_guard_takes_a_websocket_at_its_own_port() {
    let net = Net::shared();
    let (file, reader) = (net.file(300_000), net.newcomer("home"));
    let key = net.publisher("--lane desk").publish(&file);
    let listen = shelf_admin::volunteer::Folder::new(net.server(0)).settings().unwrap().listen;
    reader.write("list", Line::new(&guards_key(&net, 0), format!("ws://{listen}/")).to_string());
    let said = reader.start("--lane desk --bridges list").output();
    assert!(String::from_utf8(said.stderr).unwrap().contains("fewer than three guards"));
    reader.assert_fetches(&key, &file);
}

#[test]
fn a_proxys_own_refusal_is_reported_and_its_password_goes_to_no_other() {
    let (net, [(proxy, _), (other, _)]) = (Net::shared(), [http_proxy(), http_proxy()]);
    let (client, flags) =
        (net.newcomer("home"), format!("--http-proxy {proxy} --proxy-login login"));
    client.write("login", "ada:hash");
    assert!(!client.start(&flags).fails_with(&["refuses the user name"]).contains("hash"));
    client.write("login", "ada:tiny");
    client.start(&flags).fails_with(&["refuses the user name"]);
    client.write("login", "ada:hush \n");
    client.start(&flags).ok();
    assert!(!client.status().to_string().contains("hush"));
    client.run("client stop").ok();
    client.start(&format!("--http-proxy {other}")).fails_with(&["wants a user name"]);
}
