//! The local page's HTTP side. `scripts/page.py` tests the rest in a browser.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
};

use serde_json::{Value, json};

use crate::support::{Net, eventually, process_status};

pub struct Site {
    address: String,
    token: String,
}

impl Site {
    /// Its token is still the link's ticket.
    pub fn at(link: &str) -> Self {
        let link = link.trim().strip_prefix("http://").unwrap();
        let (address, ticket) = link.split_once("/#").unwrap();
        Self { address: address.into(), token: ticket.into() }
    }

    pub fn enter(&mut self) {
        let entry = self.call("enter", json!({ "ticket": self.token }));
        self.token = entry["token"].as_str().unwrap().into();
    }

    /// The status, the head in lower case, and the body.
    fn request(&self, line: &str, headers: &str, body: &str) -> (u16, String, Vec<u8>) {
        let host = format!("Host: {}\r\n", self.address);
        let host = if headers.contains("Host:") { "" } else { &host };
        let mut socket = TcpStream::connect(&self.address).unwrap();
        let request = format!(
            "{line} HTTP/1.1\r\n{host}{headers}Connection: close\r\n\
             Content-Type: application/json\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        );
        socket.write_all(request.as_bytes()).unwrap();
        let mut reply = Vec::new();
        socket.read_to_end(&mut reply).unwrap();
        let end = reply.windows(4).position(|bytes| bytes == b"\r\n\r\n").unwrap();
        let head = String::from_utf8_lossy(&reply[..end]).to_lowercase();
        (head[9..12].parse().unwrap(), head, reply.split_off(end + 4))
    }

    fn bearer(&self) -> String {
        format!("Authorization: Bearer {}\r\n", self.token)
    }

    pub fn call(&self, name: &str, body: Value) -> Value {
        let reply = self.request(&format!("POST /api/{name}"), &self.bearer(), &body.to_string());
        serde_json::from_slice(&reply.2).unwrap()
    }
}

#[test]
fn the_page_lets_in_only_its_own_tab_and_serves_files_as_inert_ranges() {
    let net = Net::small();
    let (home, downloads) = (net.publisher("--lane newsroom"), net.fresh_path());
    fs::create_dir(&downloads).unwrap();
    let link = home.run("open --no-browser").flag("--downloads", &downloads).ok();
    let mut site = Site::at(&link);
    assert!(site.address.starts_with("127.0.0.1:"));
    let ticket = site.token.clone();
    let calls = "state stop find open close files pdf pdf-texts save steer unfinished remove-unfinished \
        browse save-in review publish qr stories stories-seen item-stories follow unfollow keep feed \
        arrived saved-share mark-read feed-entries front article article-file review-post \
        unfinished-publishing forget-publishing top locate link document search snippet \
        review-paths create-feed post refresh-allowance";
    for name in calls.split(' ') {
        assert_eq!(site.request(&format!("POST /api/{name}"), &site.bearer(), "{}").0, 401);
    }
    site.enter();
    assert!(site.call("enter", json!({ "ticket": ticket }))["token"].is_null());
    for (header, status) in
        [("X: y", 200), ("Host: site.test", 403), ("Origin: http://site.test", 403)]
    {
        let headers = format!("{}{header}\r\n", site.bearer());
        assert_eq!(site.request("POST /api/state", &headers, "").0, status);
    }

    let original = net.file(700_000);
    let content = fs::read(&original).unwrap();
    let key = home.run("publish --yes").flag("--name", "../.a\r\nb.html").arg(&original).ok();
    let item = site.call("open", json!({ "key": key }))["item"].clone();
    let get = format!("GET /file/{}", item.as_str().unwrap());
    let (status, head, body) = site.request(&get, "Range: bytes=500000-600000\r\n", "");
    assert!(status == 206 && body == content[500_000..=600_000]);
    for words in [
        "bytes 500000-600000/700000",
        "octet-stream",
        "attachment",
        "sandbox",
        "nosniff",
        "no-store",
    ] {
        assert!(head.contains(words), "{words} is not in {head}");
    }
    assert!(site.request(&get, "", "").2 == content);
    assert_eq!(site.request(&get, "Range: bytes=700000-\r\n", "").0, 416);
    assert_eq!(site.request(&get, "Sec-Fetch-Site: cross-site\r\n", "").0, 403);

    site.call("save", json!({ "item": item }));
    eventually("it is saved", || site.call("state", json!({}))["transfers"][0]["phase"] == "done");
    assert!(fs::read(downloads.join("_.a__b.html")).unwrap() == content);
    site.call("close", json!({ "item": item }));
    assert_eq!(site.request(&get, "", "").0, 404);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn a_paused_publish_does_not_pay_again_for_a_file_that_has_been_published_since() {
    let net = Net::up("--servers 12 --capacity 47MiB");
    let (pass, home) = (net.fresh_path(), net.newcomer("home"));
    net.testnet("pass --allowance 16MiB").flag("--output", &pass).ok();
    home.start("--lane desk").flag("--pass", &pass).ok();
    let mut site = Site::at(&home.run("open --no-browser").flag("--downloads", home.at("")).ok());
    site.enter();
    let rows = || site.call("state", json!({}))["transfers"].as_array().unwrap().clone();
    let newest = || rows().pop().unwrap();
    let steer =
        |action: &str| site.call("steer", json!({ "transfer": newest()["id"], "action": action }));
    let publish = || {
        let place = home.at("film").into_os_string().into_encoded_bytes();
        let review = site.call("review", json!({ "place": place, "hidden": false }));
        site.call("publish", json!({ "id": review["id"] }));
    };
    fs::write(home.at("film"), crate::support::noise(2_000_000, 1)).unwrap();

    publish();
    eventually("some has gone up", || newest()["done"] != 0);
    steer("pause");
    publish();
    assert_eq!(rows().len(), 1, "the new row takes the old one's place");
    eventually("it goes on", || newest()["done"] != 0);
    steer("pause");
    assert_eq!(newest()["phase"], "paused");
    home.run("publish --yes").arg(home.at("film")).ok();
    steer("resume");
    eventually("it ends", || ["failed", "done"].contains(&newest()["phase"].as_str().unwrap()));
    assert!(newest()["outdated"].is_object(), "{}", newest());
    assert_eq!(home.status()["allowance"]["balance"]["unspent"], 32 - 4);
}

#[test]
fn a_publish_pays_no_more_than_its_summary_said() {
    let net = Net::up("--servers 12 --capacity 47MiB");
    let (pass, home) = (net.fresh_path(), net.newcomer("home"));
    net.testnet("pass --allowance 4MiB").flag("--output", &pass).ok();
    home.start("--lane newsroom").flag("--pass", &pass).ok();
    let mut site = Site::at(&home.run("open --no-browser").flag("--downloads", home.at("")).ok());
    site.enter();
    home.write("memo", "text");
    // A key that cannot be written leaves all paid for, until a later command prints it.
    home.shell("shelf publish --yes memo >/dev/full").fails_with(&["is published"]);
    let place = home.at("memo").into_os_string().into_encoded_bytes();
    let review = site.call("review", json!({ "place": place, "hidden": false }));
    assert_eq!(review["summary"]["cost"]["bytes"], 0);
    let finish = || drop(home.run("publish --yes memo").ok());
    let shown = crate::publishing::at_terminal_after(&home, "shelf publish memo", finish, "y");
    assert!(shown.contains("cost has risen"), "{shown}");
    assert_eq!(site.call("publish", json!({ "id": review["id"] }))["changed"], "its cost");
    assert_eq!(home.status()["allowance"]["balance"]["unspent"], 8 - 1);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn a_publish_whose_key_nobody_has_taken_is_not_paid_for_again_after_a_stop() {
    let (net, open) = (Net::up("--servers 12 --capacity 47MiB"), "open --no-browser");
    let (pass, home) = (net.fresh_path(), net.newcomer("home"));
    net.testnet("pass --allowance 1MiB").flag("--output", &pass).ok();
    home.start("--lane newsroom").flag("--pass", &pass).ok();
    home.write("memo", "text");
    let publish = || {
        let mut site = Site::at(&home.run(open).flag("--downloads", home.at("")).ok());
        site.enter();
        let place = home.at("memo").into_os_string().into_encoded_bytes();
        let review = site.call("review", json!({ "place": place, "hidden": false }));
        site.call("publish", json!({ "id": review["id"] }));
        (site, review["summary"]["cost"]["bytes"].clone())
    };
    assert_eq!(publish().1, 1 << 19);
    // With the tab closed, nothing asks for the state.
    let balance = || home.status()["allowance"]["balance"].clone();
    eventually("it is saved", || balance()["unspent"] == 1 && balance()["resumable"] == 0);
    home.run("client stop").ok();

    let shown = |site: &Site| {
        let newest =
            || site.call("state", json!({}))["transfers"].as_array().unwrap().last().cloned();
        eventually("it has a key", || newest().unwrap()["key"].is_string());
        newest().unwrap()
    };
    // A tab that polls may be one that nobody looks at.
    let (site, cost) = publish();
    assert_eq!(cost, 0);
    let key = shown(&site)["key"].clone();
    home.run("client stop").ok();

    let (site, cost) = publish();
    assert_eq!((cost, &shown(&site)["key"]), (0.into(), &key));
    assert_eq!(balance()["unspent"], 1);
    site.call("steer", json!({ "transfer": shown(&site)["id"], "action": "copied" }));
    assert!(!home.path.join("saved-progress").exists());

    home.write("memo", "other text");
    let transfer = shown(&publish().0)["id"].clone();
    assert!(home.path.join("saved-progress").exists());
    site.call("steer", json!({ "transfer": transfer, "action": "clear" }));
    assert!(!home.path.join("saved-progress").exists());
}

#[test]
fn a_pdf_that_unpacks_without_end_costs_the_client_nothing() {
    let net = Net::shared();
    let home = net.publisher("--lane newsroom");
    let mut site = Site::at(&home.run("open --no-browser").flag("--downloads", home.at("")).ok());
    site.enter();
    let draw = |layers: usize| {
        // Each layer makes 64 times as many of the bytes 81, and passes on the end marks within it.
        let filters = "/RunLengthDecode".repeat(layers);
        let ends = (1..layers)
            .fold("80".to_owned(), |ends, _| format!("{:02x}{ends}80", ends.len() / 2 - 1));
        let pdf = format!(
            "%PDF-1.4\n1 0 obj<</Type/Catalog/Pages 2 0 R>>endobj\n\
             2 0 obj<</Type/Pages/Count 1/Kids[3 0 R]>>endobj\n\
             3 0 obj<</Type/Page/Contents 4 0 R>>endobj\n\
             4 0 obj<</Filter[/ASCIIHexDecode{filters}]>>stream\n8181{ends}\nendstream endobj\n"
        );
        home.write("sample.pdf", pdf);
        let item = site.call("open", json!({ "key": home.publish(home.at("sample.pdf")) }));
        site.call("pdf", json!({ "item": item["item"], "page": 0, "width": 100 }))
    };
    assert!(draw(7)["error"].as_str().unwrap().contains("too large or too complex"));
    assert_eq!(draw(1)["count"], 1);
    let peak = process_status(home.pid(), "VmHWM").unwrap();
    assert!(peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() < 256 * 1024, "{peak}");
}

#[test]
fn a_pdf_does_not_wait_for_one_whose_page_is_on_its_way() {
    let net = Net::shared();
    let (reporter, reader) = (net.publisher("--lane newsroom"), net.reader("--lane reader"));
    let publish = |content: Vec<u8>| {
        let head = format!(
            "%PDF-1.4\n1 0 obj<</Type/Catalog/Pages 2 0 R>>endobj\n\
             2 0 obj<</Type/Pages/Count 1/Kids[3 0 R]>>endobj\n\
             3 0 obj<</Type/Page/Contents 4 0 R>>endobj\n4 0 obj<</Length {}>>stream\n",
            content.len()
        );
        reporter.write("sample.pdf", [head.as_bytes(), &content, b"\nendstream endobj\n"].concat());
        reporter.publish(reporter.at("sample.pdf"))
    };
    let keys = [crate::support::noise(4_000_000, 1), b" ".to_vec()].map(publish);
    let mut site =
        Site::at(&reader.run("open --no-browser").flag("--downloads", reader.at("")).ok());
    site.enter();
    let [scan, memo] = keys.map(|key| {
        json!({ "item": site.call("open", json!({ "key": key }))["item"], "page": 0, "width": 100 })
    });
    let (host, bearer, body) = (&site.address, site.bearer(), scan.to_string());
    let head = format!("Host: {host}\r\n{bearer}Content-Type: application/json");
    let request =
        format!("POST /api/pdf HTTP/1.1\r\n{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    let tabs = [(); 3].map(|()| {
        let mut tab = TcpStream::connect(host).unwrap();
        tab.write_all(request.as_bytes()).unwrap();
        tab.set_nonblocking(true).unwrap();
        tab
    });
    eventually("the scan is coming", || site.call("state", json!({}))["drawing"]["total"] != 0);
    assert_eq!(site.call("pdf", memo)["count"], 1);
    assert!(tabs.iter().all(|tab| tab.peek(&mut [0]).is_err()), "the memo came after a scan");
}

#[test]
fn the_page_refuses_a_packed_pass() {
    let net = Net::shared();
    let home = net.publisher("--lane newsroom");
    let mut site = Site::at(&home.run("open --no-browser").flag("--downloads", home.at("")).ok());
    site.enter();
    home.shell("(yes | head -99; cat home/saved.pass) | gzip >notes.gz").ok();
    let place = home.at("notes.gz").into_os_string().into_encoded_bytes();
    let review = site.call("review", json!({ "place": place, "hidden": false }));
    assert!(review["error"].as_str().is_some_and(|it| it.contains("secrets")), "{review}");
}

#[test]
fn a_damaged_key_beside_a_feeds_address_is_counted() {
    let net = Net::shared();
    let home = net.reader("");
    let mut site = Site::at(&home.run("open --no-browser").flag("--downloads", home.at("")).ok());
    site.enter();
    let address = shelf_sdk::FeedSecret::new([1; 32], "News").unwrap().address().expose_text();
    let found = site.call("find", json!({ "text": format!("shelf1qypgvadwlcgnuy {}", *address) }));
    assert_eq!(found, json!({ "address": *address, "damaged": 1 }));
}

#[test]
fn files_on_their_way_leave_the_browser_a_connection() {
    let net = Net::shared();
    let key = net.publisher("--lane newsroom").publish(net.file(4_000_000));
    let home = net.reader("--lane reader");
    let mut site = Site::at(&home.run("open --no-browser").flag("--downloads", home.at("")).ok());
    site.enter();
    let item = site.call("open", json!({ "key": key }))["item"].clone();
    let get = format!("GET /file/{}", item.as_str().unwrap());
    let mut streams = Vec::from_iter((0..5).map(|_| {
        let mut socket = TcpStream::connect(&site.address).unwrap();
        write!(socket, "{get} HTTP/1.1\r\nHost: {}\r\n\r\n", site.address).unwrap();
        socket
    }));
    let can_stream = || site.call("state", json!({}))["canStream"] == true;
    eventually("all five are counted", || !can_stream());
    assert_eq!(site.request(&get, "Range: bytes=0-9\r\n", "").0, 503);
    streams.clear();
    eventually("they have ended", can_stream);
    assert_eq!(site.request(&get, "Range: bytes=0-9\r\n", "").0, 206);
}
