use bech32::{Bech32, Bech32m, Hrp};
use shelf_format::{
    FileKey, KeyError, Pass, PassError,
    layout::{Kind, v1},
};

use crate::shelf::Shelf;

fn key(salt: u8) -> (FileKey, String) {
    let key = Shelf::default().publish(salt, "memo", b"text");
    let text = key.expose_text().to_string();
    (key, text)
}

fn wrapped(text: &str, width: usize, between: &str) -> String {
    let lines: Vec<_> = text.as_bytes().chunks(width).map(String::from_utf8_lossy).collect();
    lines.join(between)
}

#[test]
fn a_key_is_found_as_mail_and_chat_deliver_it() {
    let (key, text) = key(1);
    assert!(text.len() <= 240);
    let full_width = |c: char| char::from_u32(c as u32 + 0xfee0).unwrap();
    let deliveries = [
        format!("\u{feff}{text} \r\n"),
        format!("The one on the top shelf, 1 of 2: \"{text}\". Read it today"),
        format!("密钥是{text}。"),
        format!("> > {}\r\n> thanks", wrapped(&text, 60, "\r\n> > ")),
        format!("> {}", wrapped(&text, 3, "\n> ")),
        text.to_uppercase(),
        format!("S{}", &text[1..]),
        format!("https://example.org/?k=%20{}%0A", wrapped(&text, 72, "%0D%0A%3E%20")),
        wrapped(&text, 72, "%250A"),
        text.bytes().map(|byte| format!("%{byte:02X}")).collect(),
        format!("100%{text}"),
        wrapped(&text, 20, "\u{200b}\u{ad}\u{2060}\u{200f}\u{a0}"),
        wrapped(&text, 30, "%E2%80%8B"),
        wrapped(&text, 75, "=\r\n"),
        wrapped(&text, 75, "=20\r\n"),
        wrapped(&text, 40, "<br>&gt;&nbsp;<wbr>"),
        wrapped(&text, 40, "\\n"),
        format!("`{}`", wrapped(&text, 8, "-")),
        text.chars().map(full_width).collect(),
        format!("[{}…]({text})", &text[..30]),
        format!("{text}\n\n> {text}"),
    ];
    for (case, delivered) in deliveries.iter().enumerate() {
        assert_eq!(FileKey::find(delivered).as_ref(), Ok(&key), "case {case}");
    }
}

#[test]
fn any_wrong_missing_or_extra_character_is_damage() {
    let (_, text) = key(1);
    for at in "shelf1".len()..text.len() {
        let (before, after) = text.split_at(at);
        let wrong = ('a'..='z').chain('0'..='9').filter(|c| !after.starts_with(*c));
        let mut cases: Vec<_> = wrong.map(|c| format!("{before}{c}{}", &after[1..])).collect();
        cases.extend([
            format!("{before}{}", &after[1..]),
            format!("{before}b{after}"),
            before.into(),
        ]);
        for case in cases {
            assert_eq!(FileKey::find(&case), Err(KeyError::Damaged), "at {at}");
        }
    }
}

#[test]
fn a_damaged_prefix_is_damage_too() {
    let (_, text) = key(1);
    for case in [text[1..].to_owned(), text.replacen('1', "l", 1), text.replacen('h', "b", 1)] {
        assert_eq!(FileKey::find(&format!("key: {case}.")), Err(KeyError::Damaged));
    }
}

#[test]
fn other_texts_get_their_own_errors() {
    let ((first, a), (second, b)) = (key(1), key(2));
    let pass = Pass::from_seed([1; 32]).expose_text();
    assert_eq!(FileKey::find(""), Err(KeyError::Missing));
    assert_eq!(FileKey::find(&pass), Err(KeyError::Missing));
    assert_eq!(FileKey::find(&format!("{a} {b}")), Err(KeyError::Several));
    let list = FileKey::find_all(&format!("{a}\n{}\n{b}\n", &a[..100]));
    assert_eq!(list, [Ok(first), Err(KeyError::Damaged), Ok(second)]);
    for error in [KeyError::Missing, KeyError::Damaged, KeyError::Newer, KeyError::Several] {
        assert!(error.to_string().contains("key"));
    }
}

#[test]
fn a_list_shows_keys_whose_prefix_is_damaged_and_no_others() {
    let ((first, a), (_, b)) = (key(1), key(2));
    let (cut, misread, damaged) = (&b[1..], b.replace("shelf1", "shelfl"), Err(KeyError::Damaged));
    let list = FileKey::find_all(&format!("{cut}\n{misread}\n{misread}\n{a}\n{cut}"));
    assert_eq!(
        list,
        [damaged.clone(), damaged.clone(), damaged.clone(), Ok(first.clone()), damaged]
    );

    let (pass, numbers) = (Pass::from_seed([1; 32]).expose_text(), "2000 ".repeat(60));
    let text = format!("Keys from Lanternshelf, 12 March\n{a}\n{0} {0} {numbers}", *pass);
    assert_eq!(FileKey::find_all(&text), [Ok(first)]);
}

#[test]
fn a_shelfs_number_in_a_list_is_no_damaged_key() {
    let (key, text) = key(1);
    let note = "Shelf 1 has the minutes of the meetings that were held in the spring of that year";
    let list = format!("Court archive, shelf 12\n{text}\n{note}\n{text} (shelf-1)");
    assert_eq!(FileKey::find_all(&list), [Ok(key.clone()), Ok(key)]);
    // Misread throughout, or cut short, it is still noticed.
    for damaged in [text.replace('q', "g").replace(['0', '6', 'c'], "o"), text[..12].into()] {
        assert_eq!(FileKey::find_all(&damaged), [Err(KeyError::Damaged)]);
    }
}

#[test]
fn a_damaged_key_is_not_replaced_by_another_in_the_same_message() {
    let ((older, quoted), (_, wanted)) = (key(1), key(2));
    for damaged in [&wanted[..wanted.len() - 1], &wanted[..80], &wanted.replacen('q', "o", 2)] {
        let message = format!("Use this one: {damaged}\n\n> Here it is: {quoted}");
        assert_eq!(FileKey::find(&message), Err(KeyError::Damaged));
    }
    // A spoilt copy of the same key names nothing else.
    let pass = Pass::from_seed([1; 32]).expose_text();
    for copy in
        [format!("{}{}", &quoted[..70], &quoted[71..]), format!("{} {}", &quoted[..9], *pass)]
    {
        assert_eq!(FileKey::find(&format!("{copy} {quoted}")), Ok(older.clone()));
    }
}

#[test]
fn a_key_in_mixed_case_is_no_attachment() {
    let (key, text) = key(1);
    let mixed = text[..40].to_uppercase() + &text[40..];
    assert_eq!(FileKey::find_all(&mixed), [Ok(key)]);
}

#[test]
fn an_attachment_holds_no_damaged_key() {
    let (key, text) = key(1);
    // Two lines that happen to lack the letters that no key has.
    let line = "QpZrY9x8GfTvDw0s3JnKhCe6MuA7l2q5".repeat(3);
    let mail = format!("{text}\r\n\r\n{0}\r\n{0}\r\n", &line[..76]);
    let picture = line.repeat(2);
    for text in [
        mail,
        format!("{text} <img src='data:image/png;base64,{picture}=='>"),
        format!(r#"{{"key":"{text}","data":"{0}\/{0}\n{0}"}}"#, &line[..40]),
        format!(">{text}\n>{0}\n>{0}\n", &line[..76]),
    ] {
        assert_eq!(FileKey::find_all(&text), [Ok(key.clone())], "{text}");
    }
}

#[test]
fn a_right_checksum_does_not_excuse_wrong_fields() {
    let (hrp, sound): (Hrp, _) = bech32::decode(&key(1).1).unwrap();
    let with = |at: usize, byte| {
        let mut payload = sound.clone();
        payload[at] = byte;
        FileKey::find(&bech32::encode::<Bech32m>(hrp, &payload).unwrap())
    };
    assert_eq!(with(0, 2), Err(KeyError::Newer));
    // The version, the order of the names, the head's length and the used length.
    for (at, byte) in [(0, 0), (33, 0xff), (129, 0xff), (131, 0xff), (133, 0)] {
        assert_eq!(with(at, byte), Err(KeyError::Damaged), "byte {at}");
    }
    let older_checksum = bech32::encode::<Bech32>(hrp, &sound).unwrap();
    assert_eq!(FileKey::find(&older_checksum), Err(KeyError::Damaged));
}

#[test]
fn a_pass_file_works_however_it_was_saved() {
    let pass = Pass::from_seed([3; 32]);
    let text = pass.expose_text();
    let saved = format!("\u{feff}# keep this safe\r\n{} \r\n", text.to_uppercase());
    assert_eq!(Pass::parse(&saved).unwrap().key(), pass.key());
    assert_eq!(Pass::parse(&text[..40]).err(), Some(PassError::Damaged));
    assert_eq!(Pass::parse(&key(1).1).err(), Some(PassError::Missing));
}

#[test]
fn secrets_and_names_do_not_print() {
    let (key, _) = key(1);
    let mut shelf = Shelf::default();
    let named = shelf.publish(1, "the secret memo", b"");
    let shown = format!("{key:?} {:?} {:?}", Pass::from_seed([3; 32]), key.root_span().stack);
    assert_eq!(shown, "FileKey Pass(SigningKey) Stack([StripeName, StripeName, StripeName])");
    assert!(!format!("{:?}", shelf.head(&named).unwrap().about()).contains("memo"));
}

#[test]
fn words_that_run_together_into_a_prefix_hide_no_secret() {
    use shelf_format::feed::{Address, FeedSecret};
    let (pass, feed) = (Pass::rationed([1; 32]), FeedSecret::new([2; 32], "News").unwrap());
    for name in ["Lanternshelf", "Bookshelf"] {
        let mail = format!("Your {name} pass (12 March)\n{}", *pass.expose_text());
        assert_eq!(Pass::parse(&mail).unwrap().key(), pass.key());
        let note = format!("{name} secret, 12 March\n{}", *feed.expose_text());
        assert_eq!(FeedSecret::parse(&note).unwrap().address(), feed.address());
    }
    let list = format!("Lanternshelf feed 1: {}", *feed.address().expose_text());
    assert_eq!(Address::find_all(&list).collect::<Vec<_>>(), [Ok(feed.address())]);
}

#[test]
fn a_key_that_is_joined_to_base_64_is_judged_by_itself() {
    let (key, text) = key(1);
    let picture = "QpZrY9x8GfTvDw0s3JnKhCe6MuA7l2q5".repeat(20);
    assert_eq!(FileKey::find_all(&format!(r"{picture}\n{}", &text[1..])), [Err(KeyError::Damaged)]);
    assert_eq!(FileKey::find_all(&format!(r"{picture}\n{text}\n{picture}")), [Ok(key)]);
}

#[test]
fn a_wrapped_key_in_mixed_case_is_whole() {
    let (key, text) = key(1);
    let line = |at: usize| text[at..at + 38].to_uppercase() + &text[at + 38..at + 76];
    let wrapped = format!("keys/{}\n{}\n{}", line(0), line(76), &text[152..]);
    assert_eq!(FileKey::find_all(&wrapped), [Ok(key)]);
}

#[test]
fn a_key_that_is_quoted_with_a_name_is_whole() {
    let ((key, text), (_, other)) = (key(1), key(2));
    for name in ["JD> ", "> Jane> ", "    Zoë B.>> ", "jd| ", "JD> > AB> "] {
        for width in [20, 64, 75] {
            let quote = |text| format!("{name}{}", wrapped(text, width, &format!("\r\n{name}")));
            let (quoted, cut) = (quote(&text), quote(&text[..150]));
            for mail in [quoted.clone(), format!("{text}\n{quoted}"), format!("{text}\n{cut}")] {
                assert_eq!(FileKey::find(&mail).as_ref(), Ok(&key), "{mail}");
            }
            assert_eq!(FileKey::find_all(&quoted), [Ok(key.clone())]);
            assert_eq!(FileKey::find(&format!("{other}\n{quoted}")), Err(KeyError::Several));
            assert_eq!(FileKey::find(&format!("{other}\n{cut}")), Err(KeyError::Damaged));
        }
    }
    // The end of a link in angle brackets is no name.
    let at = text.rfind(|it: char| it.is_ascii_digit()).unwrap() + 1;
    assert_eq!(FileKey::find(&format!("<x:{}\n{}>", &text[..at], &text[at..])), Ok(key));
}

/// What mail, chat and people leave of a key.
fn remnants(text: &str) -> [String; 13] {
    [
        text[1..].into(),
        text[6..].into(),
        text.replacen('1', "l", 1),
        text[..14].into(),
        format!("{}…{}", &text[..12], &text[219..]),
        text[..40].to_uppercase(),
        text[187..].into(),
        wrapped(&text[76..], 16, "\n> "),
        wrapped(&text[..70], 4, " "),
        format!("https://example.org/#{}", &text[..30]),
        format!("https://example.org/{}", &text[7..140]),
        format!("@jo:{}", &text[76..152]),
        // As a program reads it from a photo.
        wrapped(&text.replace('l', "1").replace('0', "o"), 60, "\n"),
    ]
}

#[test]
fn no_remnant_of_another_key_is_passed_over() {
    // One shelf gives each file other stripes.
    let mut shelf = Shelf::default();
    check_remnants(|salt| shelf.publish(salt, "memo", b"text"));
}

#[test]
fn no_remnant_of_an_older_key_is_passed_over() {
    let mut shelf = Shelf::default();
    check_remnants(|salt| {
        shelf.write_v1(
            v1::Writer::new([salt; 32], "memo".into(), Kind::File),
            [&b"text"[..]].into_iter(),
        )
    });
}

fn check_remnants(mut publish: impl FnMut(u8) -> FileKey) {
    let key = publish(0);
    let text = key.expose_text().to_string();
    for salt in 1..100 {
        for remnant in remnants(&publish(salt).expose_text()) {
            for mail in [format!("Use {remnant} now\n> {text}"), format!("{text}\nNo: {remnant}")] {
                assert_eq!(FileKey::find(&mail), Err(KeyError::Damaged), "{mail}");
            }
        }
    }
    for copy in remnants(&text) {
        assert_eq!(
            FileKey::find(&format!("{copy} as sent\n> {text}")).as_ref(),
            Ok(&key),
            "{copy}"
        );
    }
}

#[test]
#[should_panic(expected = "B530:")]
fn known_bug_b530_an_id_in_a_keys_alphabet_is_no_other_key() {
    let (key, text) = key(0);
    let found = FileKey::find(&format!("{text}\nTicket x7k2m9qv4zr8wt3np6hj5ys0gdl2cf"));
    assert!(found == Ok(key), "B530: the id is taken for a damaged key");
}

#[test]
fn what_else_a_mail_holds_is_no_other_key() {
    use shelf_format::feed::FeedSecret;
    for salt in 0..100 {
        let ((key, text), hash) = (key(salt), blake3::hash(&[salt]));
        let coin = |hrp, bytes| bech32::encode::<Bech32>(Hrp::parse(hrp).unwrap(), bytes).unwrap();
        let feed = FeedSecret::new([salt; 32], "The Evening Lantern").unwrap();
        let others = [
            "See shelf 1, quarterly tax returns 2024 and 2025; the rest stays unread".into(),
            format!("SHA-256: {hash}"),
            format!("https://example.org/d/{}", &self::key(salt + 1).1[100..140]),
            coin("bc", &hash.as_bytes()[..20]),
            coin("npub", hash.as_bytes()),
            wrapped(&feed.address().expose_text(), 40, "\n"),
            Pass::from_seed([salt; 32]).expose_text().to_string(),
            "2000 3550 ".repeat(20),
        ];
        for other in others {
            let mail = format!("{other}\n{text}\n{other}\nThanks");
            assert_eq!(FileKey::find(&mail).as_ref(), Ok(&key), "{mail}");
        }
    }
}

#[test]
fn b1946_a_keys_own_short_form_is_no_other_key() {
    let (key, text) = key(1);
    for (first, last) in [(8, 4), (9, 3), (10, 4)] {
        let mail = format!("{}...{}\n\nHere: {text}", &text[..first], &text[text.len() - last..]);
        assert_eq!(FileKey::find(&mail).as_ref(), Ok(&key), "{mail}");
    }
}

#[test]
fn a_key_without_its_middle_is_no_label() {
    let (_, text) = key(1);
    for prefix in ["shelf1", "Shelf1"] {
        let found = FileKey::find_all(&format!("{prefix}...x{}", &text[text.len() - 19..]));
        assert_eq!(found, [Err(KeyError::Damaged)]);
    }
}
