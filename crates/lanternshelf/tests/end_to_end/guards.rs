//! Which guards a home uses, and what it says when it cannot use them.

use std::{collections::BTreeSet, fs};

use crate::support::{Net, eventually, proxy::Proxy};

/// What is between the brackets of one list in the saved file.
fn list<'a>(saved: &'a str, name: &str) -> &'a str {
    let line = saved.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(" = ["));
    line.unwrap().trim_end_matches(']')
}

#[test]
fn a_proxied_client_has_guards_of_its_own_keeps_them_and_gives_each_other_credentials() {
    let (net, proxy) = (Net::up("--servers 30"), Proxy::start());
    let client = net.newcomer("home");
    let through_proxy = format!("--socks5 {}", proxy.address);
    let run = |flags: &str| {
        proxy.users.lock().clear();
        client.start(flags).ok();
        client.run("client stop").ok();
        let saved = String::from_utf8(client.read("home/saved-guards.toml")).unwrap();
        (saved, proxy.users.lock().clone())
    };
    run("");
    let (saved, users) = run(&through_proxy);
    assert_ne!(list(&saved, "direct"), list(&saved, "proxied"));
    assert!(users.len() >= 3 && users.values().collect::<BTreeSet<_>>().len() == users.len());

    // The saved order wins over the one that the secret gives.
    let reversed = Vec::from_iter(list(&saved, "proxied").rsplit(", ")).join(", ");
    let saved = saved.replace(list(&saved, "proxied"), &reversed);
    client.write("home/saved-guards.toml", &saved);
    let (kept, other_users) = run(&through_proxy);
    assert!(kept == saved && !other_users.keys().eq(users.keys()));

    fs::remove_file(client.path.join("secret")).unwrap();
    assert_ne!(list(&run("--no-socks5").0, "direct"), list(&saved, "direct"));
    client.write("home/saved-guards.toml", "version =");
    client.start("").fails_with(&["saved-guards.toml is damaged"]);
}

#[test]
fn the_status_tells_dead_middles_from_silent_guards_and_from_guards_that_have_gone() {
    let net = Net::small();
    let client = net.reader("");
    let house = |first| (first..12).step_by(3);
    for (verb, first, outage) in
        [("kill", 1, "no-path"), ("pause", 0, "no-guard-answers"), ("kill", 0, "guards-gone")]
    {
        net.fault(verb, house(first));
        eventually(outage, || client.status()["outage"] == outage);
    }
    eventually("it calls itself offline", || client.status()["state"] == "offline");
    let status = client.run("client status").output();
    let text = String::from_utf8([status.stdout, status.stderr].concat()).unwrap();
    assert!(text.contains("newer network file") && !text.contains("your connection"), "{text}");
}

#[test]
fn a_proxy_in_the_environment_is_never_passed_by_in_silence() {
    let (net, proxy) = (Net::shared(), Proxy::start());
    let (client, named) = (net.newcomer("home"), format!("socks5h://{}/", proxy.address));
    let through_proxy = format!("--socks5 {}", proxy.address);
    for variable in ["ALL_PROXY", "all_proxy", "https_proxy", "SOCKS_PROXY"] {
        client.start("").env(variable, &named).fails_with(&[variable, &through_proxy]);
    }
    client.start("").env("ALL_PROXY", &named).env("NO_PROXY", "*").fails_with(&["ALL_PROXY"]);
    let said = client.start("").env("HTTP_PROXY", "http://ada:hush@proxy:8").fails_with(&["proxy"]);
    assert!(!said.contains("hush"));
    client.run("client status").fails_with(&["not running"]);

    client.start("--no-socks5").env("ALL_PROXY", &named).ok();
    client.start("").env("ALL_PROXY", "").ok();
    client.start("").env("ALL_PROXY", &named).fails_with(&["ALL_PROXY"]);
    let said = client.run("stories").env("ALL_PROXY", &named).output().stderr;
    assert!(String::from_utf8(said).unwrap().contains("uses no proxy"));
    client.run("client stop").ok();
    client.run("client run").env("ALL_PROXY", &named).fails_with(&["ALL_PROXY"]);

    client.start(&through_proxy).env("ALL_PROXY", &named).ok();
    assert_eq!(client.status()["socks5"], proxy.address.to_string());
}
