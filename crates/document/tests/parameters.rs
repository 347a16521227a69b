//! B3008: every way of writing a mail's parameter gives its value.

use shelf_document::{Document, Parser};

/// What follows `filename` or `name`, and the file's name.
const NAMES: &[(&str, &str)] = &[
    ("=\n\t\"fees.csv\"", "fees.csv"),
    ("=\n fees.csv", "fees.csv"),
    ("\n =\n \"fees.csv\"\n ; size=9", "fees.csv"),
    (" = fees.csv ;", "fees.csv"),
    (" (a) = (b (c) \\) ; name=x) \"fees.csv\" (d)", "fees.csv"),
    ("=(a)fees.csv (the\n fees)", "fees.csv"),
    ("=\"all\n fees.csv\"", "all fees.csv"),
    ("=\"a \\\"b\\\"; (c) name=d.csv\"", "a \"b\"; (c) name=d.csv"),
    ("=\"a.csv\"; NAME=b.csv; FILENAME=b.csv", "a.csv"),
    ("*=\n utf-8''B%C3%A4r.csv", "Bär.csv"),
    ("*=iso-8859-1'de'B%E4r.csv", "Bär.csv"),
    ("*=\"UTF-8''B%c3%a4r.csv\"", "Bär.csv"),
    ("*=''a%20b.csv", "a b.csv"),
    ("*0=\n \"fe\";\n KEY*1=\n es.csv", "fees.csv"),
    ("*1=es.csv; KEY*0=fe", "fees.csv"),
    ("*0*=utf-8''B%C3;\n KEY*1*=%A4r;\n KEY*2=\"%20.csv\"", "Bär%20.csv"),
    ("*0*=koi8-r''%D2%C1;\n KEY*1*=%C2.csv", "раб.csv"),
    ("=\n \"=?utf-8?B?QsOkci5jc3Y=?=\"", "Bär.csv"),
    ("=\"=?utf-8?Q?B=C3=A4?=\n =?utf-8?Q?r.csv?=\"", "Bär.csv"),
    ("=\"a =?utf-8?Q?B=C3=A4r?= b.csv\"", "a Bär b.csv"),
    // These break the rules, or leave a choice.
    ("=Bar.csv; KEY*=utf-8''B%C3%A4r.csv", "Bär.csv"),
    ("=\"Bar.csv\"; KEY*0*=utf-8''B%C3%A4; KEY*1*=r.csv", "Bär.csv"),
    ("*=utf-8''Bo's%20100%.csv", "Bo's 100%.csv"),
    ("*0*=utf-8''a; KEY*1*=utf-8''b.csv", "ab.csv"),
    ("*0=\"=?utf-8?B?QsOk\"; KEY*1=\"ci5jc3Y=?=\"", "Bär.csv"),
    ("=\n =?utf-8?Q?B=C3?=\n =?utf-8?Q?=A4r.csv?=", "Bär.csv"),
    ("=all\n fees (1).csv", "all fees (1).csv"),
    ("=fees.csv\n size=9", "fees.csv"),
    ("=\"fees.csv\" size=9", "fees.csv"),
    ("=\"fees.csv", "fees.csv"),
    ("=\"\"; KEY=fees.csv", "fees.csv"),
];

fn mail(boundary: &str, header: &str) -> String {
    format!(
        "From: a@b\nContent-Type: multipart/mixed;{boundary}\n\n--a b\n\nHello\n\
         --a b\n{header}\n\nOrlov,12\n--a b--\n"
    )
}

fn attaching(header: &str) -> String {
    mail("boundary=\"a b\"", header)
}

fn body_and_names(mail: &[u8]) -> (String, Vec<String>) {
    let document = Parser::unconfined().show("a.eml", mail).unwrap().document;
    let Document::Mail { body, attachments, .. } = document else { panic!("no mail") };
    (body, attachments.into_iter().map(|it| it.name).collect())
}

fn assert_saves(mail: &str, name: &str) {
    let saved = Parser::unconfined().attachment(mail.as_bytes(), name).expect(mail);
    assert_eq!(&saved.bytes[..], b"Orlov,12", "{mail}");
}

#[test]
fn an_attachment_is_listed_and_saved_by_its_name() {
    let headers =
        [("Content-Disposition: attachment", "filename"), ("Content-Type: text/csv", "name")];
    for (written, name) in NAMES {
        for (header, key) in headers {
            let mail = attaching(&format!("{header}; {key}{}", written.replace("KEY", key)));
            for mail in [mail.replace('\n', "\r\n"), mail] {
                assert_eq!(body_and_names(mail.as_bytes()).1, [*name], "{mail}");
                assert_saves(&mail, name);
            }
        }
    }
}

#[test]
fn a_mail_is_split_at_its_boundary() {
    for boundary in [
        "boundary=\n\t\"a b\"",
        "\n BOUNDARY\n = (the line) \"a b\"",
        "boundary=\"a\n b\"",
        "boundary*0=\n \"a \"; boundary*1=b",
        "boundary*=\n us-ascii''a%20b",
        "type=\"x; boundary=c\"\n boundary=\n a b",
    ] {
        assert_saves(&mail(boundary, "Content-Type: text/csv; name=a.csv"), "a.csv");
    }
}

#[test]
fn a_body_is_read_in_its_charset() {
    for charset in ["=\n koi8-r", " =\n \"koi8-r\"", "=(Russian) koi8-r format=flowed"] {
        let head = format!("From: a@b\nContent-Type: text/plain; charset{charset}\n\n");
        assert_eq!(body_and_names(&[head.as_bytes(), b"\xd2\xc1\xc2"].concat()).0, "раб");
    }
}

#[test]
fn a_path_from_0_7_means_the_same_file() {
    assert_saves(&attaching("Content-Type: text/csv; name=\n a.csv"), "attachment 1.txt");
    assert_saves(&attaching("Content-Type: text/csv; name=fees (1).csv"), "fees");
    // This text was taken for a body, so it had no number.
    let two = attaching("Content-Type: text/plain; name=\n a.txt\n\nHi\n--a b\nContent-Type: a/b");
    assert_saves(&two, "attachment 1.b");
    assert_eq!(body_and_names(two.as_bytes()).1, ["attachment 1.b", "a.txt"]);
}
