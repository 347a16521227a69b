//! A mailbox's message is saved exactly, or refused with the cause. It is searched either way.

use serde_json::json;

use crate::{page::Site, support::Net};

const LINE: &str = "From a@b Fri Mar  1 09:00:00 2024\n";
const GIT: &str = "From 0123456789abcdef0123456789abcdef01234567 Mon Sep 17 00:00:00 2001\n";
const BOUNDS: &str = "where the message begins and ends";
const QUOTING: &str = "whether the mailbox has added";

/// A mailbox, a path inside it, and what that gives: its bytes, or words of the refusal.
type Case<'a> = (String, &'a str, Result<String, &'a str>);

fn check_saves(cases: &[Case]) {
    let net = Net::shared();
    let home = net.publisher("--lane newsroom");
    for (number, (mailbox, ..)) in cases.iter().enumerate() {
        home.write(&format!("leak/{number}.mbox"), mailbox);
    }
    let key = home.publish("leak");
    for (number, (mailbox, path, expected)) in cases.iter().enumerate() {
        let out = format!("out{number}");
        let fetch = home.fetch(&key, &out).flag("--only", format!("{number}.mbox/{path}"));
        match expected {
            Ok(bytes) => {
                fetch.ok();
                assert_eq!(&String::from_utf8(home.read(&out)).unwrap(), bytes, "{mailbox}");
            }
            Err(cause) => drop(fetch.fails_with(&[cause, "Save the whole mailbox"])),
        }
    }
}

fn mail(body: &str) -> String {
    format!("From: a@b\nSubject: Fees\n\n{body}")
}

fn stating(length: usize, body: &str) -> String {
    format!("Content-Length: {length}\n{}", mail(body))
}

fn measured(body: &str) -> String {
    stating(body.len(), body)
}

fn mailbox(line: &str, messages: &[&str]) -> String {
    messages.iter().map(|it| format!("{line}{it}\n")).collect()
}

#[test]
fn b2242_b2307_a_message_is_saved_without_its_mailboxs_line() {
    let mut cases = Vec::new();
    for (line, head) in [
        (LINE, "From: root (Cron Daemon)\n"),
        (LINE, "To: draft@b\n"),
        ("From 1844@xxx\n", "From: a@b\n"),
        ("From 1844@xxx Fri Mar 01 09:00:00 +0000 2024\r\n", "X-GM-THRID: 1844\r\n"),
        ("From - Fri Mar 01 09:00:00 2024\n", "X-Mozilla-Status: 0001\n"),
        ("From \n", "X-Mozilla-Status: 0001\n"),
        ("From \"a b\"@c Fri Mar  1 09:00:00 2024\n", "From: a@b\n"),
        ("From MAILER-DAEMON 2024-03-01 09:00:00\n", "From: a@b\n"),
        (GIT, "From: a@b\n"),
    ] {
        let message = format!("{head}Subject: Fees\n\nHello\n");
        for path in ["1 Fees.eml", "2 Fees.eml"] {
            cases.push((mailbox(line, &[&message, &message]), path, Ok(message.clone())));
        }
    }
    let tight = format!("From - Fri Mar 01 09:00:00 2024\n{}", mail("Hello\n"));
    cases.push((tight.repeat(2), "1 Fees.eml", Ok(mail("Hello\n"))));
    check_saves(&cases);
}

#[test]
fn b2305_a_wrong_length_cuts_and_joins_no_message() {
    let (plain, patch) = (measured("Hi\n"), format!("See:\n\n{GIT}{}", mail("A patch\n")));
    let hiding = mailbox(LINE, &[&stating(50_000, "x\n"), &measured(&patch), &plain]);
    let joining = stating(3 + LINE.len() + plain.len(), "x\n");
    let joining = mailbox(LINE, &[&joining, &plain, &plain, &plain]);
    check_saves(&[
        (hiding.clone(), "1 Fees.eml", Ok(stating(50_000, "x\n"))),
        (hiding.clone(), "2 Fees.eml", Ok(measured(&patch))),
        (hiding.clone(), "3 Fees.eml", Err(BOUNDS)),
        (hiding, "4 Fees.eml", Ok(plain.clone())),
        (joining.clone(), "1 Fees.eml", Err(BOUNDS)),
        (joining.clone(), "2 Fees.eml", Err(BOUNDS)),
        (joining, "3 Fees.eml", Ok(plain.clone())),
        (mailbox(LINE, &[&stating(9, &patch), &plain]), "1 Fees.eml", Err(BOUNDS)),
    ]);
}

#[test]
fn b2460_a_message_is_refused_if_a_line_may_or_may_not_end_it() {
    let first = |body: &str| mailbox(LINE, &[&mail(body), &mail("Hi\n")]);
    let (memo, inner) = ("See:\n\nFrom the desk of Quill\nTo: all\n", mail("Inner\n"));
    check_saves(&[
        (first(&format!("See:\n\n{GIT}{inner}")), "1 Fees.eml", Err(BOUNDS)),
        (first(&format!("See:\n\n{GIT}{inner}")), "3 Fees.eml", Ok(mail("Hi\n"))),
        (first(&format!("See:\n\nFrom orlov@bank\n{inner}")), "1 Fees.eml", Err(BOUNDS)),
        (first(&format!("See:\n\nFrom orlov@bank\n{inner}")), "2 Fees.eml", Err(BOUNDS)),
        (first(&format!("Forwarded:\n{LINE}{inner}")), "1 Fees.eml", Err(BOUNDS)),
        (first(&format!("Hi\n\n{LINE}\nNo headers\n")), "1 Fees.eml", Err(BOUNDS)),
        (mailbox("From a@b\n", &[&mail(memo)]), "1 Fees.eml", Err(BOUNDS)),
        (first(memo), "1 Fees.eml", Ok(mail(memo))),
    ]);
}

#[test]
fn b2461_a_quoted_from_is_undone_only_in_a_mailbox_that_shows_no_sign_of_not_quoting() {
    let attaching = measured("").replace("\n\n", "\n")
        + "Content-Type: multipart/mixed; boundary=b\n\n\
        --b\nContent-Type: text/csv; name=a.csv\n\n>From us\n\
        --b\nContent-Type: text/csv; name=b.csv\n\nTo us\n--b--\n";
    check_saves(&[
        (mailbox(LINE, &[&mail(">From us\n")]), "1 Fees.eml", Ok(mail("From us\n"))),
        (mailbox(LINE, &[&measured(">From us\n")]), "1 Fees.eml", Err(QUOTING)),
        (mailbox(GIT, &[&mail(">From us\n")]), "1 Fees.eml", Err(QUOTING)),
        (mailbox(LINE, &[&mail(">From us\nFrom you\n")]), "1 Fees.eml", Err(QUOTING)),
        (mailbox(LINE, &[&mail(">>From us\n")]), "1 Fees.eml", Err(QUOTING)),
        (mailbox(LINE, &[&attaching]), "1 Fees.eml/a.csv", Err(QUOTING)),
        (mailbox(LINE, &[&attaching]), "1 Fees.eml/b.csv", Ok("To us".into())),
    ]);
}

#[test]
fn b2303_a_message_that_is_not_saved_is_still_searched_and_shown() {
    let net = Net::shared();
    let home = net.publisher("--lane newsroom");
    let body = "See\n\nFrom orlov@bank.example\nTo: x@y\nFrom: the desk\nAmount: a zebra\n\nrest\n";
    home.write("leak/m.mbox", mailbox(LINE, &[&mail(body)]));
    let key = home.publish("leak");
    for words in ["orlov", "zebra", "\"a zebra\"", "\"from orlov\""] {
        let found = home.run("search --no-snippets").arg(words).input(&key).ok();
        assert_eq!(found, "m.mbox/2 message.eml\n", "{words}");
    }
    let mut site =
        Site::at(&home.run("open --no-browser").flag("--downloads", home.at("leak")).ok());
    site.enter();
    let link = format!("{}?path=(m.mbox/2%20message.eml)", key.trim());
    let opened = site.call("open", json!({ "key": link }));
    let shown = site.call("document", json!({ "item": opened["item"], "entry": opened["linked"] }));
    assert!(shown.to_string().contains("From orlov@bank.example"), "{shown}");
}
