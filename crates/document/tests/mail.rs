//! What is saved, shown and searched of mail.

use std::{io::Cursor, ops::ControlFlow};

use data_encoding::{BASE64_MIME, HEXUPPER};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use shelf_document::{Document, Error, Extracted, Flaw, MailboxSplitter, Parser};

const ENVELOPE: &str = "From a@b Fri Mar  1 09:00:00 2024\n";

fn multipart(subtype: &str, parts: &[&[u8]]) -> Vec<u8> {
    let head = format!("From: a@b\r\nContent-Type: multipart/{subtype}; boundary=part\r\n");
    let parts = parts.iter().map(|part| [b"\r\n--part\r\n", *part].concat());
    [head.into(), Vec::from_iter(parts).concat(), b"\r\n--part--\r\n".into()].concat()
}

fn with_file(kind: &str, encoding: &str, body: &[u8]) -> Vec<u8> {
    let head = format!(
        "Content-Type: {kind}\r\nContent-Transfer-Encoding: {encoding}\r\n\
         Content-Disposition: attachment; filename=a.txt\r\n\r\n"
    );
    multipart("mixed", &[b"\r\nHello", &[head.as_bytes(), body].concat()])
}

fn saved(mail: &[u8], name: &str) -> Result<Vec<u8>, Error> {
    Parser::unconfined().attachment(mail, name).map(|it| it.bytes.into())
}

/// All the text with the inner paths, and whether it is whole.
fn searched(name: &str, bytes: &[u8]) -> (String, bool) {
    let (mut all, mut is_whole) = (String::new(), true);
    let mut take = |told| {
        match told {
            Extracted::Text(text) => all += &text,
            Extracted::Inner(path) => all += &format!("<{path}>"),
            Extracted::Missing | Extracted::NoWorker => is_whole = false,
        }
        ControlFlow::Continue(())
    };
    Parser::unconfined().extract(name, Cursor::new(bytes), &mut take).unwrap();
    (all, is_whole)
}

fn shown(mail: &[u8]) -> String {
    let document = Parser::unconfined().show("a.eml", mail).unwrap().document;
    let Document::Mail { headers, body, attachments } = document else { panic!("no mail") };
    let names = attachments.into_iter().map(|it| it.name);
    Vec::from_iter(headers.into_iter().map(|it| it.1).chain([body]).chain(names)).join("\n")
}

#[test]
fn a_text_is_saved_in_its_own_charset_and_searched_in_it() {
    for (charset, bytes, word) in [
        ("windows-1252", &b"M\xfcller\r\n"[..], "Müller"),
        ("UTF-16LE", b"M\0\xfc\0l\0l\0", "Müll"),
        ("utf-7", b"Jos+AOk ", "José"),
        ("koi8-r", b"\xe9\xd7\xc1\xce", "Иван"),
        ("iso-8859-1", "Müller".as_bytes(), "Müller"),
    ] {
        let kind = format!("text/plain; charset={charset}");
        let mail = with_file(&kind, "base64", BASE64_MIME.encode(bytes).as_bytes());
        assert_eq!(saved(&mail, "a.txt").unwrap(), bytes);
        let (text, is_whole) = searched("a.eml", &mail);
        assert!(text.contains(word) && is_whole, "{charset}: {text}");
    }
}

#[test]
fn a_save_undoes_the_encoding_strictly_or_names_the_cause() {
    let quoting = "a --part-- b\r\n> --part\r\n--partly\r\n--part-- no\r\n";
    for (encoding, written, expected) in [
        ("quoted-printable", "250000=", Ok("250000")),
        ("Quoted-Printable", "a=3d= \r\nb \r\nc\n", Ok("a=b \r\nc\n")),
        ("base64 (by the gateway)", "MjUw\r\nMDA=", Ok("25000")),
        ("base64", "MjUw\r\nMDA", Err(Flaw::BadEncoding)),
        ("base64;", "MjUwMDA=\r\n", Ok("25000")),
        ("x-uuencode", "begin 644 a\r\n%,C4P,#``\r\n`\r\nend\r\n", Ok("25000")),
        ("uuencode", "begin 644 a\n#80\n\nend", Ok("a\0\0")),
        ("7bit", quoting, Ok(quoting)),
        ("base64", "MjUw*MDA=", Err(Flaw::BadEncoding)),
        ("base64", "MjUwMDA=\r\nSign", Err(Flaw::BadEncoding)),
        ("base64", "MjUwM", Err(Flaw::BadEncoding)),
        ("quoted-printable", "a=z", Err(Flaw::BadEncoding)),
        ("x-uuencode", "begin 644 a\r\n%,C4P,#``\r\n", Err(Flaw::BadEncoding)),
        ("x-yenc", "abc", Err(Flaw::UnknownEncoding)),
        ("7bit\r\nContent-Transfer-Encoding: base64", "MjUw", Err(Flaw::BadHeaders)),
    ] {
        let mail = with_file("application/octet-stream", encoding, written.as_bytes());
        let bytes = expected.map(Vec::from).map_err(Error::Attachment);
        assert_eq!(saved(&mail, "a.txt"), bytes, "{written}");
        assert!(expected.is_ok() || !searched("a.eml", &mail).1, "{written}");
    }
    let piece = with_file("message/partial; number=1", "7bit", b"abc");
    assert_eq!(saved(&piece, "a.txt"), Err(Error::Attachment(Flaw::Elsewhere)));
}

#[test]
fn base64_that_lost_up_to_three_characters_is_not_saved() {
    for length in 90..93 {
        let written = data_encoding::BASE64.encode(&Vec::from_iter(0..length));
        for (at, lost) in (0..written.len() - 2).flat_map(|at| [(at, 1), (at, 2), (at, 3)]) {
            let damaged = [&written[..at], &written[at + lost..]].concat();
            let mail = with_file("application/octet-stream", "base64", damaged.as_bytes());
            assert_eq!(saved(&mail, "a.txt"), Err(Error::Attachment(Flaw::BadEncoding)));
        }
    }
}

#[test]
fn any_bytes_come_back_exactly_and_a_cut_mail_gives_no_others() {
    let pieces: [&[u8]; 9] = [b"\r", b"\n", b"\r\n", b"=", b" ", b"x--part", b"\xfc", b"\0", b"ab"];
    for seed in 0..120 {
        let mut random = StdRng::seed_from_u64(seed);
        let count = random.random_range(0..20);
        let bytes =
            Vec::from_iter((0..count).map(|_| *pieces.choose(&mut random).unwrap())).concat();
        let quoted = bytes.iter().map(|byte| format!("={}=\r\n", HEXUPPER.encode(&[*byte])));
        for (encoding, written) in [
            ("binary", bytes.clone()),
            ("base64", BASE64_MIME.encode(&bytes).into()),
            ("quoted-printable", String::from_iter(quoted).into()),
        ] {
            let mail = with_file("text/plain; charset=latin1", encoding, &written);
            assert_eq!(saved(&mail, "a.txt").as_ref(), Ok(&bytes), "seed {seed}");
            for length in 0..mail.len() {
                let cut = saved(&mail[..length], "a.txt").ok();
                assert!(cut.is_none_or(|it| it == bytes), "seed {seed} in {encoding} at {length}");
            }
        }
    }
}

#[test]
fn every_word_of_a_mail_is_found_and_shown_and_a_guess_is_counted() {
    let mail = |head: &[u8], kind: &str, body: &[u8]| {
        [head, b"\nContent-Type: text/plain; ", kind.as_bytes(), b"\n\n", body].concat()
    };
    let (stub, html) = (b"\r\nView this as HTML", b"Content-Type: text/html\r\n\r\n<p>Pay Orlov");
    let inline = b"Content-Disposition: inline; filename=zebra.txt\r\n\r\nA list";
    let yamada = b"\x1b$B;3ED\x1b(B";
    for (mail, word, is_whole) in [
        (mail(b"From: M\xfcller <a@b>", "charset=iso-8859-1", b""), "Müller", false),
        (mail(b"Subject: \xe9\xd7\xc1\xce", "charset=koi8-r", b""), "Иван", false),
        (mail(b"Subject: =?utf-8?Q?M=C3?=\n =?UTF-8?B?vGxsZXI=?=", "", b""), "Müller", true),
        (mail(b"To: Vorstand: b@c (Orlov);", "", b""), "Vorstand: b@c (Orlov)", true),
        (mail(b"Resent-To: Orlov <b@c>", "", b""), "Orlov", true),
        (mail(b"Subject: Pay\nOrlov now", "", b""), "Orlov now", true),
        (mail(b"To: a", "format=flowed; delsp=yes", b"> offsh \n> ore  \n> a"), "offshore a", true),
        (mail(b"To: a", "charset=us-ascii", "Müller".as_bytes()), "Müller", true),
        (mail(b"To: a", "charset=iso-8859-1", "Müller".as_bytes()), "Müller", true),
        (mail(b"To: a", "charset=koi8-r", "Иван".as_bytes()), "Иван", false),
        (mail(b"To: a", "charset=us-ascii", b"M\xfcller"), "Müller", false),
        (mail(b"To: a", "charset=iso-2022-jp", yamada), "山田", true),
        (mail(b"To: a", "", yamada), "山田", false),
        (mail(&[b"Subject: ", &yamada[..]].concat(), "", b""), "山田", false),
        (multipart("alternative", &[stub, html]), "Pay Orlov", true),
        (multipart("mixed", &[stub, inline]), "zebra.txt", true),
        (multipart("mixed", &[b"Pay Orlov\r\n\r\ntoday"]), "Pay Orlov", false),
        ([multipart("mixed", &[stub]), b"Pay Orlov".into()].concat(), "Pay Orlov", true),
    ] {
        let (searched, shown) = (searched("a.eml", &mail), shown(&mail));
        assert!(searched.0.contains(word) && shown.contains(word), "{searched:?} {shown}");
        assert_eq!(searched.1, is_whole, "{shown}");
    }
    assert_eq!(shown(&multipart("alternative", &[b"\r\nPay\r\nOrlov", html])), "a@b\nPay\nOrlov");
}

#[test]
fn no_word_in_or_about_an_odd_attachment_is_missed_in_silence() {
    for (kind, disposition, body) in [
        ("text/html", "attachment", "Or<b>lov</b>"),
        ("text/plain; format=flowed; delsp=yes", "attachment", "Or \r\nlov"),
        ("text/plain; name=Orlov.txt", "attachment; filename=a.txt", "a"),
        ("text/plain", "; filename=Orlov.txt", "a"),
        ("text/plain", "attachment; filename=\r\n Orlov.txt", "a"),
    ] {
        let part =
            format!("Content-Type: {kind}\r\nContent-Disposition: {disposition}\r\n\r\n{body}");
        let (text, is_whole) = searched("a.eml", &multipart("mixed", &[part.as_bytes()]));
        assert!(text.contains("Orlov") || !is_whole, "{part}");
    }
    let signed = [multipart("mixed", &[b"\r\nHello"]), b"signed".into()].concat();
    assert!(searched("a.eml", &signed).0.contains("signed"));
}

#[test]
fn a_garbled_name_is_mended_and_still_leads_to_its_file() {
    let file = |name: &[u8], body: &[u8]| {
        [b"Content-Type: text/csv; charset=latin1; name=\"", name, b"\"\r\n\r\n", body].concat()
    };
    let split = file(b"=?utf-8?Q?M=C3?= =?utf-8?Q?=BCller?=", b"3");
    let mail = multipart("mixed", &[&file(b"B\xe4r", b"1"), &file(b"B\xf6r", b"2"), &split]);
    for (name, body) in
        [("Bär", "1"), ("Bör", "2"), ("Müller", "3"), ("B\u{fffd}r", "1"), ("2 B\u{fffd}r", "2")]
    {
        assert_eq!(saved(&mail, name), Ok(body.into()), "{name}");
    }
    let message = b"From: a@b\nSubject: B\xe4r\nContent-Type: text/plain; charset=latin1\n\nHi\n";
    let written = [ENVELOPE.as_bytes(), message, b"\n"].concat();
    let named =
        |name| Parser::unconfined().message(&written, name).map(|it| (it.bytes.to_vec(), it.doubt));
    assert!(searched("a.mbox", &written).0.starts_with("<1 Bär.eml>"));
    assert_eq!(
        ["1 Bär.eml", "1 B\u{fffd}r.eml"].map(named),
        [Ok((message.into(), None)), Ok((message.into(), None))]
    );
    assert_eq!(named("1 Other.eml"), Err(Error::NoSuchAttachment));
}

#[test]
fn an_unquoted_from_line_does_not_end_a_message_and_later_ones_keep_their_numbers() {
    let mailbox = format!(
        "\u{feff}{ENVELOPE}From: a@b\nSubject: One\nContent-Transfer-Encoding: quoted-printable\n\n\
         Hi\n\nFrom the desk of Quill\nTo: M=C3=BCl=\nler\n\n{ENVELOPE}From: a@b\nSubject: Two\n\n"
    );
    let (text, is_whole) = searched("a.mbox", mailbox.as_bytes());
    assert!(text.contains("Müller") && text.contains("<3 Two.eml>") && is_whole, "{text}");
    let expected = [3, mailbox.find("From the").unwrap(), mailbox.rfind(ENVELOPE).unwrap()];
    for at in 0..=mailbox.len() {
        let ((first, rest), mut splitter) =
            (mailbox.as_bytes().split_at(at), MailboxSplitter::default());
        let starts = [splitter.push(first, false).unwrap(), splitter.push(rest, true).unwrap()];
        assert!(starts.concat().iter().map(|it| it.offset as usize).eq(expected), "{at}");
    }
}

#[test]
fn b2241_no_header_swallows_the_next() {
    let dates = ["UT", "Z", "PM", "GMT"].map(|it| format!("Date: Mon, 1 Jan 2024 10:00:00 {it}"));
    let unclosed = ["To: \"a", "Cc: (a", "Message-ID: <a", "Subject: =?utf-8?q?a", "Received: (a"];
    for header in dates.iter().map(String::as_str).chain(unclosed) {
        for end in ["\n", "\r\n"] {
            let kind = "Content-Type: application/pdf; name=a.pdf";
            let mail =
                [kind, header, "Content-Transfer-Encoding: base64", "", "MjUw", ""].join(end);
            assert_eq!(saved(mail.as_bytes(), "a.pdf").unwrap(), b"250", "{mail:?}");
        }
    }
}

#[test]
fn b2242_a_message_is_saved_without_the_line_before_it() {
    for (line, head) in [
        (ENVELOPE, "From: root (Cron Daemon)"),
        (ENVELOPE, "Message-ID: <1@b>"),
        ("From 1844@xxx\n", "From: a@b"),
    ] {
        let message = format!("{head}\nSubject: One\n\nHi\n");
        let saved =
            Parser::unconfined().message(format!("{line}{message}\n").as_bytes(), "1 One.eml");
        assert_eq!(saved.map(|it| (it.bytes, it.doubt)), Ok((message.into(), None)), "B2242");
    }
}

#[test]
fn b2243_a_message_goes_on_for_its_stated_length_if_that_is_true() {
    let body = "See:\n\nFrom 0123abcd Mon Sep 17 00:00:00 2001\nFrom: c@d\n\nA patch\n";
    for (length, is_true) in
        [(body.len(), true), (body.len() + 9, false), (9, false), (9999, false)]
    {
        let mailbox =
            format!("{ENVELOPE}From: a@b\nContent-Length: {length}\n\n{body}\n").repeat(2);
        for at in 0..=mailbox.len() {
            let ((first, rest), mut splitter) =
                (mailbox.as_bytes().split_at(at), MailboxSplitter::default());
            let starts = [splitter.push(first, false).unwrap(), splitter.push(rest, true).unwrap()];
            let ends = Vec::from_iter(starts.concat().iter().map(|it| it.ends_last));
            assert_eq!(ends, [true, !is_true, true, !is_true], "{length} {at}");
        }
    }
}

#[test]
fn b2305_a_wrong_length_does_not_hide_a_later_true_one() {
    let body = "From 0123abcd Mon Sep 17 00:00:00 2001\nFrom: c@d\n\nA patch\n";
    let message =
        |length, body| format!("{ENVELOPE}From: a@b\nContent-Length: {length}\n\n{body}\n");
    let mailbox = message(9999, "Hi\n") + &message(body.len(), body);
    let starts = MailboxSplitter::default().push(mailbox.as_bytes(), true).unwrap();
    assert!(!starts[2].ends_last, "B2305");
}

#[test]
fn b2462_a_signature_tells_whose_quote_it_is() {
    // Python's hashlib gave the hashes, of bodies that were put in canonical form by hand.
    for (body, form, hash) in [
        (
            "From a\n\n>From  b \n",
            "relaxed/relaxed",
            "4xwQYqSrAR8GELhvTnVsBNEY0pDPlKrS5x4XL9ZT2i4=",
        ),
        (">From a\n\n>From  b \n", "relaxed", "omrMCpaEbBhxjXL5jevz6S1s6cRPk+rEWU6j+yO7S58="),
        ("From a\n\nFrom  b \n", "simple/simple", "s7952xNreJqo15sllKxUnnR9h1yBMaFYlx4+qFIofck="),
    ] {
        let (start, end) = hash.split_at(20);
        let head = format!(
            "DKIM-Signature: v=1; a=rsa-sha256; c={form};\n\tbh={start}\n {end}; b=AA\nFrom: a@b\nSubject: One\n\n"
        );
        let written = format!("{ENVELOPE}{head}>From a\n\n>From  b \n\n");
        let saved = Parser::unconfined().message(written.as_bytes(), "1 One.eml").unwrap();
        assert_eq!((saved.bytes, saved.doubt), ((head + body).into(), None), "{form}");
    }
}

#[test]
fn b2462_a_line_amid_the_senders_quotation_is_in_doubt() {
    for (body, is_in_doubt) in [(">It came\n>From us\n", true), ("> Whose?\n>From us\n", false)] {
        let written = format!("{ENVELOPE}From: a@b\nSubject: One\n\n{body}\n");
        let saved = Parser::unconfined().message(written.as_bytes(), "1 One.eml").unwrap();
        assert_eq!(saved.doubt.is_some(), is_in_doubt, "{body}");
    }
}

#[test]
#[should_panic(expected = "B2462")]
fn known_bug_b2462_a_quote_that_the_sender_wrote_before_from_is_kept() {
    // As formail writes it, and as it writes the same message with no `>`.
    let message = "From: a@b\nSubject: One\n\n>From us\n";
    let written = format!("{ENVELOPE}{message}\n");
    let saved = Parser::unconfined().message(written.as_bytes(), "1 One.eml").unwrap();
    assert!(saved.doubt.is_some() || saved.bytes == message, "B2462");
}
