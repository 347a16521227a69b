//! B2660: a secret in base 64, whether or not anything announces it, and however its lines are written.

use std::io::Write;

use data_encoding::{BASE64, BASE64URL, BASE64URL_NOPAD};
use flate2::{
    Compression,
    write::{GzEncoder, ZlibEncoder},
};
use rand::{Rng, SeedableRng, rngs::StdRng};
use shelf_format::Pass;
use shelf_unpack::{Sought, for_each_part, may_have_parts, packs_secret};

fn pass() -> Vec<u8> {
    Pass::from_seed([7; 32]).expose_text().as_bytes().into()
}

fn noise(bytes: usize) -> Vec<u8> {
    let mut random = StdRng::seed_from_u64(1);
    (0..bytes).map(|_| random.random()).collect()
}

fn gzipped(bytes: &[u8]) -> Vec<u8> {
    let mut packer = GzEncoder::new(Vec::new(), Compression::fast());
    packer.write_all(bytes).unwrap();
    packer.finish().unwrap()
}

/// The pass lies so deep in it that one wrong digit before would hide it.
fn archive(noise_bytes: usize) -> Vec<u8> {
    gzipped(&[noise(noise_bytes), b" ".into(), pass(), b" and ".repeat(9000)].concat())
}

fn wrapped(digits: &str, width: usize, gap: &str) -> String {
    Vec::from_iter(digits.as_bytes().chunks(width).map(String::from_utf8_lossy)).join(gap)
}

fn is_refused(text: &str) -> bool {
    let is_found = packs_secret(&mut text.as_bytes(), Sought::default()).unwrap();
    is_found && may_have_parts(text.as_bytes())
}

#[test]
fn it_is_found_however_its_lines_are_quoted() {
    let gaps = [
        "\n",
        "\r",
        "\r\n> ",
        "\n>>",
        "\n> > ",
        "\n| ",
        "\n# ",
        "\n\t    ",
        "\n>\n> ",
        " ",
        r"\r\n> ",
        r"\\n\\u003e ",
        "\\n\",\n  \"",
        "<br>\n&gt;&nbsp;",
        "</div><div dir=\"ltr\">&gt; ",
        "&#13;&#xA;",
        "=0D=0A=3E=20",
        "%0A%3E%20",
        "\\\n",
    ];
    for gap in gaps {
        for head in ["She wrote:", &format!("Content-Transfer-Encoding: base64{gap}")] {
            for file in [pass(), archive(3000)] {
                let lines = wrapped(&BASE64.encode(&file), 64, gap);
                let text = format!("{head}{gap}{lines}{gap}Thanks, Bo\n\nMore words");
                assert!(is_refused(&text), "{gap:?} after {head:?}");
            }
        }
    }
}

#[test]
fn it_is_found_with_no_header_whatever_comes_before() {
    let mut object = ZlibEncoder::new(Vec::new(), Compression::best());
    object.write_all(&[pass(), b" and".repeat(99)].concat()).unwrap();
    let in_html = wrapped(str::from_utf8(&pass()).unwrap(), 9, "<wbr>").into_bytes();
    let object = object.finish().unwrap();
    for alphabet in [BASE64, BASE64URL, BASE64URL_NOPAD] {
        for file in [&pass(), &archive(3000), &object, &in_html] {
            let digits = alphabet.encode(file);
            let in_address = digits.replace('+', "%2B").replace('/', "%2F").replace('=', "%3D");
            let in_json = digits.replace('/', r"\/").replace('+', r"\u002B");
            for text in [
                digits.clone(),
                format!("{{\"size\": 9, \"data\": \"{digits}\"}}"),
                format!("\"Dear Bo,\\n{in_json}\""),
                format!("<data>{digits}</data>"),
                format!("https://a.example/?q={in_address}&r=1"),
            ] {
                assert!(is_refused(&text), "{text}");
            }
        }
    }
    for file in [pass(), archive(3000)] {
        let digits = BASE64.encode(&file);
        for length in 1..12 {
            assert!(is_refused(&format!("{}{digits}", &"a/path/to/it"[..length])), "{length}");
            let (first, rest) = digits.split_at(length);
            assert!(is_refused(&format!("KEY:{first}\n {}", wrapped(rest, 74, "\n "))), "{length}");
        }
    }
}

#[test]
fn it_is_found_in_a_long_file_and_after_many_others() {
    let long = BASE64.encode(&archive(1 << 20));
    assert!(is_refused(&format!("> {}", wrapped(&long, 76, "\n> "))));
    // Quoted-printable breaks lines at any digit.
    assert!(is_refused(&wrapped(&long, 75, "=\r\n")));
    let hashes = Vec::from_iter(noise(1 << 20).chunks(32).map(|it| BASE64.encode(it))).join("\n");
    assert!(!is_refused(&hashes));
    assert!(is_refused(&format!("{hashes}\n{}\n{hashes}", BASE64.encode(&pass()))));
    let twice = BASE64URL.encode(format!("> {}", BASE64.encode(&pass())).as_bytes());
    assert!(is_refused(&twice));
}

#[test]
fn a_homes_bare_secret_is_found() {
    let secret = noise(32).try_into().unwrap();
    let text = format!("key: {}", BASE64.encode(&noise(32)));
    assert!(packs_secret(&mut text.as_bytes(), Sought::of(&secret)).unwrap());
}

#[test]
fn short_pieces_share_parts_and_announced_ones_are_opened_once() {
    let count = |text: &str| {
        let mut count = 0;
        for_each_part(&mut text.as_bytes(), 0, &mut |_, part| {
            std::io::copy(part, &mut std::io::sink()).unwrap();
            count += 1;
        });
        count
    };
    let ids = Vec::from_iter(noise(32_000).chunks(32).map(|it| BASE64.encode(it)));
    assert_eq!(count(&ids.join("\"}, {\"id\": \"")), 1);
    assert_eq!(count(&format!("{} {}", "3fa9".repeat(99), "-".repeat(99))), 0);
    let lines = wrapped(&BASE64.encode(&noise(300_000)), 76, "\n");
    assert_eq!(count(&format!("Content-Transfer-Encoding: base64\n\n{lines}")), 1);
}

#[test]
fn it_is_found_in_utf_16() {
    let lines = wrapped(&BASE64.encode(&archive(30_000)), 76, "\r\n> ");
    let text = format!("\u{feff}{}:\r\n> {lines}", "\u{1f600}".repeat(5000));
    for order in [u16::to_le_bytes, u16::to_be_bytes] {
        let bytes = Vec::from_iter(text.encode_utf16().flat_map(order));
        assert!(packs_secret(&mut &bytes[..], Sought::default()).unwrap());
    }
}

#[test]
fn b3180_it_is_found_in_short_lines_and_in_a_log() {
    type Form = fn(usize, &str) -> String;
    let forms: [(usize, Form); 6] = [
        (4, |_, digits| digits.into()),
        (19, |_, digits| format!("> {digits}\r")),
        (16, |at, digits| format!("{at}: {digits}")),
        (64, |at, digits| format!("2026-03-01T10:00:{:02}Z relay[77]: {digits}", at % 60)),
        (76, |at, digits| format!(r#"{{"line":{at},"text":"{digits}"}}"#)),
        (32, |at, digits| format!("Mar  1 10:00:00 host data={digits} ({at} of many)")),
    ];
    for (width, form) in forms {
        for (file, is_secret) in [(archive(3000), true), (gzipped(&noise(3000)), false)] {
            let digits = wrapped(&BASE64.encode(&file), width, "\n");
            let lines = digits.lines().enumerate().map(|(at, line)| form(at, line) + "\n");
            let text = format!("She wrote:\n{}Thanks, Bo", String::from_iter(lines));
            assert_eq!(is_refused(&text), is_secret, "{}", form(0, "digits"));
        }
    }
    assert!(is_refused(&wrapped(&BASE64.encode(&pass()), 8, "\n")));
}

#[test]
fn b3180_it_is_found_in_utf16_with_no_byte_order_mark() {
    let text = format!("Привет!\n{}", wrapped(&BASE64.encode(&archive(3000)), 64, "\r\n"));
    for order in [u16::to_le_bytes, u16::to_be_bytes] {
        let bytes = Vec::from_iter(text.encode_utf16().flat_map(order));
        assert!(packs_secret(&mut &bytes[..], Sought::default()).unwrap());
        assert!(may_have_parts(&bytes));
    }
}
