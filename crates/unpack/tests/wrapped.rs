//! Mail and encoded files inside other text, and names that have several readings.

use std::cell::RefCell;

use data_encoding::{BASE64, BASE64URL, Specification};
use shelf_unpack::{Place, for_each_inner_name, for_each_part};

/// It has every byte, so its encodings have every digit. Uuencoded, its last line begins with `>`.
fn file() -> Vec<u8> {
    (0..=255).cycle().take(45 * 20 + 30).collect()
}

fn holds_file(text: &str) -> bool {
    let mut is_found = false;
    for_each_part(&mut text.as_bytes(), 0, &mut |_, part| {
        let mut bytes = Vec::new();
        let _ = part.read_to_end(&mut bytes);
        is_found |= bytes == file();
    });
    is_found
}

fn names(mut bytes: &[u8]) -> Vec<(String, Place)> {
    let (names, size) = (RefCell::new(Vec::new()), bytes.len() as u64);
    for_each_inner_name(&mut bytes, size, &|it| {
        names.borrow_mut().push((it.name.into(), it.place))
    });
    names.into_inner()
}

fn has_name(bytes: &[u8], name: &str) -> bool {
    names(bytes).iter().any(|it| it.0 == name)
}

fn in_json(text: &str) -> String {
    let escaped = text.replace('\\', r"\\").replace('"', "\\\"");
    format!("[\"{}\"]", escaped.replace('\r', r"\r").replace('\n', r"\n"))
}

fn empty_member(name: &[u8]) -> Vec<u8> {
    [b"PK\x03\x04", &[0; 22][..], &[name.len() as u8, 0, 0, 0], name].concat()
}

fn attaching(name: &[u8]) -> Vec<u8> {
    [b"From: a@b\nContent-Disposition: attachment;\n filename=\"", name, b"\"\n\nAda"].concat()
}

#[test]
fn b2563_a_raw_mail_in_json_is_opened() {
    for (gap, digits) in [("", BASE64URL), (" ", BASE64URL), (" ", BASE64)] {
        assert!(holds_file(&format!("{{\"raw\":{gap}\"{}\"}}", digits.encode(&file()))));
    }
}

#[test]
fn b2563_a_cards_file_is_opened_wherever_its_line_is_folded() {
    for mark in ["ENCODING=BASE64:", "ENCODING=b;TYPE=JPEG:"] {
        let line = format!("ATTACH;{mark}{}", BASE64.encode(&file()));
        for (at, fold) in (0..40).flat_map(|at| [(at, "\r\n "), (at, "\n\t")]) {
            assert!(holds_file(&[&line[..at], fold, &line[at..]].concat()), "{mark} {at}");
        }
    }
}

#[test]
fn b2563_uuencoding_is_opened_behind_quotes_and_in_json() {
    let mut rules = Specification::new();
    rules.symbols.extend(['`'].into_iter().chain('!'..='_'));
    let digits = rules.encoding().unwrap();
    let line = |it: &[u8]| format!("{}{}\n", char::from(b' ' + it.len() as u8), digits.encode(it));
    let lines = String::from_iter(file().chunks(45).map(line));
    let bare = format!("begin 644 C:\\new.txt\n{lines}`\nend\n");
    assert!(holds_file(&format!("<pre>{bare}")));
    for quotes in ["", "> ", ">", "> > ", "    "] {
        for end in ["\n", "\r\n"] {
            let text = format!("She wrote:\n{bare}").replace('\n', &format!("{end}{quotes}"));
            assert!(holds_file(&text), "{quotes:?} {end:?}");
            assert!(holds_file(&in_json(&text)), "{quotes:?} {end:?}");
            assert!(holds_file(&in_json(&text).replace('<', r"\u003c")), "{quotes:?} {end:?}");
        }
    }
    assert!(holds_file(&in_json(&format!("begin-base64 644 a\n{}\n", BASE64.encode(&file())))));
}

#[test]
fn b2562_a_name_that_is_utf_8_by_chance_is_also_read_in_its_code_page() {
    for (name, stored) in [("谢伟.txt", &b"\xd0\xbb\xce\xb0.txt"[..]), ("раб", b"\xe0\xa0\xa1")]
    {
        for bytes in [empty_member(stored), attaching(stored)] {
            assert!(has_name(&bytes, name), "{name}");
            assert!(has_name(&bytes, str::from_utf8(stored).unwrap()), "{name}");
        }
    }
}

#[test]
fn b2562_an_attachment_is_named_in_csv_and_in_json() {
    let mail = String::from_utf8(attaching("Bär.txt".as_bytes())).unwrap();
    assert!(has_name(format!("1,\"{}\"\n", mail.replace('"', "\"\"")).as_bytes(), "Bär.txt"));
    let json = in_json(&mail).replace('ä', r"\u00e4");
    assert!(has_name(json.as_bytes(), "Bär.txt"));
    // Around where one piece of the stream is done.
    for start in (56 << 10) - 40..56 << 10 {
        let padded = format!("{}{json}{}", " ".repeat(start), " ".repeat(20 << 10));
        assert!(has_name(padded.as_bytes(), "Bär.txt"), "{start}");
    }
}

#[test]
fn b2564_an_office_files_own_folders_are_not_named() {
    for part in ["media/image1.jpeg", "[trash]/0000.dat"] {
        let member = empty_member(part.as_bytes());
        assert!(has_name(&member, part));
        assert!(!has_name(&[empty_member(b"mimetype"), member].concat(), part), "{part}");
    }
}

#[test]
fn b2564_a_quoted_header_hides_no_file_unless_something_is_encoded() {
    let text = "Example:\n\n    From: a@b\n    Content-Type: application/zip; name=\"a.zip\"\n";
    let is_only = |text: &str, place| {
        let names = names(text.as_bytes());
        !names.is_empty() && names.iter().all(|it| it.1 == place)
    };
    assert!(is_only(text, Place::Mentioned));
    assert!(is_only(&format!("{text}    Content-Transfer-Encoding: base64\n"), Place::Encoded));
}

#[test]
fn b2660_base_64_is_opened_behind_quotes_or_with_no_header() {
    let quoted = format!("> Content-Transfer-Encoding: base64\n>\n> {}\n", BASE64.encode(&file()));
    let unmarked = format!("{{\"data\": \"{}\"}}", BASE64URL.encode(&file()));
    assert!(holds_file(&quoted) && holds_file(&unmarked));
}

#[test]
fn b3008_an_attachment_is_named_however_its_header_is_folded() {
    for written in ["*=\n utf-8''B%C3%A4r.txt", "*0=\n Bär;\n filename*1\n =.txt"] {
        let mail = format!("From: a@b\nContent-Disposition: attachment; filename{written}\n\nAda");
        assert!(has_name(mail.as_bytes(), "Bär.txt"), "{written}");
    }
}
