//! Apps that embed the client, starting with the documented example.

#[expect(dead_code, reason = "its `main` only reads the arguments")]
#[path = "../../../sdk/examples/fetch.rs"]
mod example;

use std::{
    fs,
    io::Write,
    net::{TcpListener, TcpStream},
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, TryStreamExt};
use shelf_sdk::{
    FeedSecret, FetchError, FileKey, Folder, Machine, Progress, Service, feeds::Post, home::Home,
    source::Source,
};

use crate::support::{Net, embedded, eventually};

#[tokio::test]
async fn the_example_fetches_a_key_on_its_callers_runtime() {
    let net = Net::shared();
    let file = net.file(40_000);
    let key = net.publisher("--lane desk").publish(&file);
    let (network, home, copy) =
        (net.dir().join("network.toml"), net.fresh_path(), net.fresh_path());
    example::fetch(&key, [&network, &home, &copy]).await.unwrap();
    assert_eq!(fs::read(copy).unwrap(), fs::read(file).unwrap());
}

#[test]
fn b5326_an_app_with_no_worker_gets_no_key_for_a_document_that_it_cannot_read() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    client.write("memo.pdf", "%PDF-1.5\n");
    client.write("mails/a.eml", "From: a@b\nSubject: Fees\n\nSee inside.");
    client.write("a.zip", crate::secrets::zipped(&[("memo.pdf", b"%PDF-1.5\n")]));
    client.write("plain/memo.txt", "text");
    client.write("plain/photo.jpg", [0xff, 0xd8, 0, 0]);
    embedded(client.hand_over(), async |service| {
        let publish = async |name| {
            let source = Arc::new(Source::survey(&client.at(name), false).unwrap());
            service.publish_source(source, &Progress::default()).await
        };
        for name in ["memo.pdf", "mails", "a.zip"] {
            let refusal = publish(name).await;
            assert!(refusal.is_err_and(|it| it.to_string().contains("serve_if_worker")), "{name}");
        }
        publish("plain").await.unwrap();
    });
}

#[test]
fn b5327_an_app_that_reads_its_own_lock_still_has_its_home() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    embedded(client.hand_over(), async |_service| {
        for name in ["lock", "pid"] {
            fs::read(client.path.join(name)).unwrap();
        }
        client.start("--lane newsroom").fails_with(&["already running"]);
    });
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "slow, so .ci/run runs it")]
fn b5328_an_app_spends_nothing_on_output_that_does_not_fit() {
    let net = Net::up("--servers 12 --capacity 94MiB");
    let (client, pass) = (net.newcomer("home"), net.fresh_path());
    net.testnet("pass --allowance 4MiB").flag("--output", &pass).ok();
    client.start("--lane newsroom").flag("--pass", &pass).ok();
    client.run("client allowance").ok();
    embedded(client.hand_over(), async |service| {
        let publish = async |script: &str| {
            let source = Source::output_of("sh".into(), vec!["-c".into(), script.into()]);
            service.publish_source(source.into(), &Progress::default()).await
        };
        let left = || service.status().allowance.unwrap().balance.left();
        let before = left();
        // The pause leaves time to pay for the half that fits.
        let slow = "head -c 3M /dev/urandom; sleep 20; head -c 3M /dev/urandom";
        assert!(publish(slow).await.is_err());
        assert_eq!(left(), before);
        let key = publish("echo text").await.unwrap();
        assert_eq!(service.client().fetch_bytes(&key).await.unwrap(), &b"text\n"[..]);
    });
}

#[test]
fn b5331_an_app_books_its_visit_with_no_call_of_its_own() {
    let net = Net::shared();
    let home = new_home(&net);
    embedded(home.clone(), async |service| {
        let wait = move || eventually("the visit is booked", || home.fast_record().is_some());
        tokio::task::spawn_blocking(wait).await.unwrap();
        drop(service);
    });
}

#[test]
fn b5332_a_step_neither_repeats_a_post_nor_corrects_one_entry_twice() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    let key = FileKey::find(&client.publish(net.file(100))).unwrap();
    let feed = FeedSecret::new(shelf_runtime::random(), "News").unwrap();
    embedded(client.hand_over(), async |service| {
        let post = |&(title, old): &(&str, Option<u64>)| Post {
            title: title.into(),
            key: key.clone(),
            replaces: old.map(Into::into),
            copies: 1,
        };
        let step = async |posts: &[_]| {
            let posted = service.feeds().post_all(&feed, posts.iter().map(post).collect()).await;
            posted.map(|it| it.number).map_err(|it| it.to_string())
        };
        let twice_corrected = [("a", None), ("b", Some(1)), ("c", Some(1))];
        assert!(step(&twice_corrected).await.is_err_and(|it| it.contains("posts 2 and 3")));
        assert!(step(&[("a", None); 2]).await.is_err_and(|it| it.contains("posts 1 and 2")));
        assert_eq!(step(&[("a", None), ("b", Some(1)), ("c", Some(2))]).await, Ok(1));
    });
}

#[test]
fn b5324_paused_lists_leave_room_for_other_fetches() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    client.write("leak/memo", "text");
    let key = FileKey::find(&client.publish("leak")).unwrap();
    embedded(client.hand_over(), async |service| {
        let folder = Folder::open(&service.client().open(&key).await.unwrap()).await.unwrap();
        // More than may run at once, and each is left with a read under way.
        let mut lists = Vec::from_iter((0..300).map(|_| folder.walk(b"")));
        for list in &mut lists {
            let _ = tokio::task::unconstrained(list.try_next()).now_or_never();
        }
        // The limit only ends a hung test.
        let other = tokio::time::timeout(Duration::from_secs(120), service.client().open(&key));
        other.await.unwrap().unwrap();
    });
}

#[test]
fn b5330_a_proxy_that_is_silent_or_refuses_every_target_is_named() {
    let net = Net::shared();
    for (answer, words) in
        [(&b""[..], "does not answer"), (b"\x05\0\x05\x05\0\x01\0\0\0\0\0\0", "does not lead")]
    {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let answer_one = move |mut tcp: TcpStream| tcp.write_all(answer).map(|()| tcp);
        let answering = move || Vec::from_iter(listener.incoming().flatten().map(answer_one));
        std::thread::spawn(answering);
        let home = new_home(&net);
        let mut settings = home.settings().unwrap();
        settings.socks5 = Some(address.clone());
        home.save_settings(&settings).unwrap();
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let _inside = runtime.enter();
        let service = Service::start(&Machine::on_current_runtime(), home).unwrap();
        eventually("the proxy is named", || {
            let said = service.explain(&FetchError::Offline);
            said.contains(&address) && said.contains(words) && !said.contains("have gone")
        });
    }
}

fn new_home(net: &Net) -> Home {
    let home = Home::at(&net.fresh_path()).unwrap();
    home.create().unwrap();
    home.save_network(&shelf_sdk::read_network(&net.dir().join("network.toml")).unwrap()).unwrap();
    home
}
