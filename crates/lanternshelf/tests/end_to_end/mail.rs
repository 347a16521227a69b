//! Mail and mailboxes, with the real confined workers.

use data_encoding::BASE64_MIME;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::json;

use crate::{
    page::Site,
    support::{Net, noise},
    zips::zipped,
};

const MAIL: &[u8] = b"From: a@b\nSubject: =?utf-8?Q?Fees?=\nContent-Type: multipart/mixed; boundary=b\n\n\
    --b\nContent-Transfer-Encoding: quoted-printable\n\nHel=\nlo\n\
    --b\nContent-Type: text/plain; charset=latin1; name=\"Geb\xfchr.txt\"\n\nto M\xfcller\n\
    --b\nContent-Type: image/png; name=a.png\nContent-Transfer-Encoding: base64\n\nAAECAwQF\n--b--\n";
const ENVELOPE: &str = "From a@b Fri Mar  1 09:00:00 2024\n";

#[test]
fn an_attachment_is_saved_exactly_and_no_mail_or_link_ends_the_client() {
    let net = Net::shared();
    let home = net.publisher("--lane newsroom");
    home.write("leak/m.eml", MAIL);
    home.write("leak/cut.eml", &MAIL[..MAIL.len() - 11]);
    let forged = Vec::from_iter((0..12).map(|seed| {
        let (mut random, mut bytes) =
            (StdRng::seed_from_u64(seed), [ENVELOPE.as_bytes(), MAIL].concat());
        for _ in 0..3 {
            let at = random.random_range(5..bytes.len());
            bytes[at] = [b'\n', b'=', random.random()][random.random_range(0..3)];
        }
        let name = format!("{seed}.{}", ["eml", "mbox"][seed as usize % 2]);
        home.write(&format!("forged/{name}"), bytes);
        name
    }));
    let (key, forged_key) = (home.publish("leak"), home.publish("forged"));
    home.fetch(&key, "out").flag("--only", "m.eml/Gebühr.txt").ok();
    assert_eq!(home.read("out"), b"to M\xfcller");
    home.fetch(&key, "none").flag("--only", "cut.eml/a.png").fails_with(&["cut short"]);
    home.fetch(format!("{}?path=(m.eml/Geb%FChr.txt)", key.trim()), "none")
        .fails_with(&["no such"]);

    let mut site =
        Site::at(&home.run("open --no-browser").flag("--downloads", home.at("leak")).ok());
    site.enter();
    let open = |key: &str, path: &str| {
        let opened = site.call("open", json!({ "key": format!("{}?path=({path})", key.trim()) }));
        json!({ "item": opened["item"], "entry": opened["linked"] })
    };
    let shown = site.call("document", open(&key, "m.eml/Geb%C3%BChr.txt"));
    assert!(shown["document"]["text"] == "to Müller" && shown["isCut"] == false, "{shown}");
    let mut count = 0;
    for name in forged {
        let mut waiting = vec![open(&forged_key, &name)];
        while let Some(choice) = waiting.pop() {
            let shown = site.call("document", choice.clone());
            let inner = shown["document"]["mail"]["attachments"].as_array().into_iter().flatten();
            waiting.extend(inner.map(|it| json!({ "item": choice["item"], "entry": it["entry"] })));
            count += 1;
        }
    }
    assert!(count > 24, "{count}");
}

#[test]
fn messages_of_a_mailbox_too_large_for_memory_are_searched_and_saved() {
    let net = Net::shared();
    let home = net.publisher("--lane newsroom");
    let filler = BASE64_MIME.encode(&vec![0; 3 << 20]);
    let message = |number: u64| {
        let own = BASE64_MIME.encode(&noise(570, number));
        format!(
            "From: clerk{number}@example.org\nSubject: Scan\nContent-Type: image/png\n\
             Content-Transfer-Encoding: base64\n\n{filler}{own}"
        )
    };
    let mailbox =
        String::from_iter((1..=32).map(|number| format!("{ENVELOPE}{}\n", message(number))));
    assert!(mailbox.len() > 128 << 20);
    // Without the noise it would pass for a bomb.
    home.write(
        "leak/all.zip",
        zipped(&[("Inbox", mailbox.as_bytes()), ("a.png", &noise(2 << 20, 0))]),
    );
    home.write("leak/Inbox.mbox", mailbox);
    let key = home.publish("leak");
    for number in [2, 32] {
        let found =
            home.run(&format!("search --no-snippets clerk{number}@example.org")).input(&key).ok();
        assert_eq!(
            found,
            format!("Inbox.mbox/{number} Scan.eml\nall.zip/Inbox/{number} Scan.eml\n")
        );
        for path in found.lines() {
            home.fetch(&key, "out").arg("--force").flag("--only", path).ok();
            assert!(home.read("out") == message(number).as_bytes(), "{path}");
        }
    }
    home.fetch(&key, "none").flag("--only", "Inbox.mbox/33 Scan.eml").fails_with(&["no such"]);
}

#[test]
fn no_message_is_given_of_a_mailbox_that_fails_its_zips_checksum() {
    let net = Net::shared();
    let home = net.publisher("--lane newsroom");
    let mailbox = [ENVELOPE.as_bytes(), MAIL, ENVELOPE.as_bytes(), MAIL, &[b' '; 9 << 20]].concat();
    let mut zip = zipped(&[("stored.mbox", &mailbox)]);
    zip[9 << 20] ^= 1;
    home.write("a.zip", zip);
    let fetch = home.fetch(home.publish("a.zip"), "none");
    fetch.flag("--only", "stored.mbox/1 Fees.eml").fails_with(&["checksum"]);
}
