//! What is shown of each kind of file, and the text that is searched.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{Cursor, Write},
    ops::ControlFlow,
};

use data_encoding::BASE64_MIME;
use rand::{Rng, SeedableRng, rngs::StdRng};
use shelf_document::{Document, Error, Extracted, Parser, SHOWN_CELLS_MAX, Shown};
use shelf_format::passages::{BREAK_LINE, DELETED, END, HIDDEN, OMITTED};

const IVAN: &[u8] = b"\xc8\xe2\xe0\xed";

fn show(name: &str, bytes: &[u8]) -> Shown {
    Parser::unconfined().show(name, bytes).unwrap()
}

fn rows(name: &str, bytes: &[u8]) -> Vec<Vec<String>> {
    let Document::Tables(mut tables) = show(name, bytes).document else { panic!("no table") };
    tables.remove(0).rows
}

/// By inner path, the text and whether it is whole.
fn texts(name: &str, bytes: &[u8]) -> BTreeMap<String, (String, bool)> {
    let mut all = vec![(String::new(), (String::new(), true))];
    let mut take = |told| {
        match told {
            Extracted::Text(text) => all.last_mut().unwrap().1.0.push_str(&text),
            Extracted::Missing | Extracted::NoWorker => all.last_mut().unwrap().1.1 = false,
            Extracted::Inner(path) => all.push((path, (String::new(), true))),
        }
        ControlFlow::Continue(())
    };
    Parser::unconfined().extract(name, Cursor::new(bytes), &mut take).unwrap();
    all.into_iter().collect()
}

fn zip(members: &[(&str, &[u8])]) -> Vec<u8> {
    let mut zip = zip::ZipWriter::new(Cursor::new(Vec::new()));
    for (name, bytes) in members {
        zip.start_file(*name, zip::write::SimpleFileOptions::default()).unwrap();
        zip.write_all(bytes).unwrap();
    }
    zip.finish().unwrap().into_inner()
}

const RELATIONS: &str = "http://schemas.openxmlformats.org/officeDocument/2006/relationships";

fn relation(kind: &str, target: &str) -> Vec<u8> {
    format!(
        "<Relationships xmlns='http://schemas.openxmlformats.org/package/2006/relationships'>\
         <Relationship Id='r1' Type='{RELATIONS}/{kind}' Target='{target}'/></Relationships>"
    )
    .into()
}

fn docx() -> Vec<u8> {
    docx_of(
        "<w:p><w:r><w:t>Off</w:t></w:r><w:r><w:t>shore</w:t></w:r></w:p>\
         <w:p><w:r><w:t>trust</w:t></w:r></w:p>",
    )
}

fn docx_of(paragraphs: &str) -> Vec<u8> {
    let body = format!(
        "<w:document xmlns:w='http://schemas.openxmlformats.org/wordprocessingml/2006/main'>\
         <w:body>{paragraphs}</w:body></w:document>"
    );
    zip(&[
        ("[Content_Types].xml", b"<Types/>"),
        ("_rels/.rels", &relation("officeDocument", "word/document.xml")),
        ("word/document.xml", body.as_bytes()),
    ])
}

fn xlsx() -> Vec<u8> {
    let book = format!(
        "<workbook xmlns:r='{RELATIONS}'><sheets><sheet name='Fees' r:id='r1'/></sheets></workbook>"
    );
    let sheet = b"<worksheet><sheetData><row r='1'><c r='A1' t='inlineStr'><is><t>Ann</t></is></c>\
        <c r='C1'><v>0.30000000000000004</v></c><c r='D1' s='1'><v>45352</v></c></row>\
        </sheetData></worksheet>";
    let styles =
        b"<styleSheet><cellXfs><xf numFmtId='0'/><xf numFmtId='14'/></cellXfs></styleSheet>";
    zip(&[
        ("_rels/.rels", &relation("officeDocument", "xl/workbook.xml")),
        ("xl/workbook.xml", book.as_bytes()),
        ("xl/_rels/workbook.xml.rels", &relation("worksheet", "worksheets/sheet1.xml")),
        ("xl/worksheets/sheet1.xml", sheet),
        ("xl/styles.xml", styles),
    ])
}

fn mail(attachments: &[(&str, &[u8])]) -> Vec<u8> {
    let mut mail = "From: =?koi8-r?B?6dfBzg==?= <ivan@example.org>\nSubject: Fees\n\
        Content-Type: multipart/mixed; boundary=b\n\n--b\n\
        Content-Type: text/plain; charset=iso-8859-1\n\
        Content-Transfer-Encoding: quoted-printable\n\nZ=FCr=\nich\n"
        .to_owned();
    for (name, bytes) in attachments {
        mail += &format!(
            "--b\nContent-Disposition: attachment; filename=\"{name}\"\n\
             Content-Transfer-Encoding: base64\n\n{}",
            BASE64_MIME.encode(bytes)
        );
    }
    (mail + "--b--\n").into()
}

#[test]
fn a_mail_is_decoded_and_each_attachment_has_a_name_of_its_own() {
    let mail = mail(&[("a.txt", b"one"), ("a.txt", IVAN), ("../b", b"three")]);
    for name in ["x.EML", "cur/1700000000.host,S=12"] {
        let Document::Mail { headers, body, attachments } = show(name, &mail).document else {
            panic!("no mail")
        };
        assert_eq!(headers[0], ("From".into(), "Иван <ivan@example.org>".into()));
        assert_eq!(body, "Zürich");
        assert!(attachments.iter().map(|it| &it.name).eq(["a.txt", "2 a.txt", ".._b"]));
    }
    let content = |name| Parser::unconfined().attachment(&mail, name).map(|it| it.bytes);
    assert_eq!(content("2 a.txt").unwrap(), IVAN);
    assert_eq!(Parser::unconfined().show("x.eml", b"From: a\rTo: b\r\rc"), Err(Error::Damaged));
    assert_eq!(content("b"), Err(Error::NoSuchAttachment));
}

#[test]
fn text_is_read_in_its_declared_charset_and_is_never_garbled_silently() {
    for (name, start) in [
        ("a.html", "<meta charset=windows-1251>"),
        ("a.xml", "<?xml version='1.0' encoding='windows-1251'?>"),
        ("a.txt", "-*- coding: cp1251 -*-\n"),
    ] {
        for word in [IVAN, "Иван".as_bytes()] {
            let bytes = [start.as_bytes(), word].concat();
            let (text, is_whole) = texts(name, &bytes).remove("").unwrap();
            assert!(text.ends_with("Иван") && is_whole, "{text}");
            assert_eq!(show(name, &bytes), Shown { document: Document::Text(text), is_cut: false });
        }
    }
    assert_eq!(texts("a", b"\xff\xfeh\0i\0")[""], ("hi".into(), true));
    for unclear in [IVAN, b"h\0i\0"] {
        assert!(show("a.txt", unclear).is_cut && !texts("a.txt", unclear)[""].1);
        assert!(!texts("a.html", unclear)[""].1);
    }
    let long = "ж".repeat(200_000);
    assert!(texts("a.txt", format!(" {long}").as_bytes())[""] == (format!(" {long}"), true));
}

#[test]
fn utf8_that_starts_late_overrules_a_charset_that_is_mentioned() {
    for lines in [2000, 20_000] {
        let text = format!("charset=iso-8859-1\n{}Иван", "plain\n".repeat(lines));
        assert!(texts("a.txt", text.as_bytes())[""] == (text.clone(), true));
        assert!(show("a.txt", text.as_bytes()).document == Document::Text(text));
    }
}

#[test]
fn an_attachment_with_a_false_charset_is_never_garbled_silently() {
    let labelled = |charset: &str, bytes: &[u8]| {
        let label = format!("Content-Type: text/csv; charset={charset}\nContent-Disposition");
        String::from_utf8(mail(&[("a.csv", bytes)])).unwrap().replace("Content-Disposition", &label)
    };
    let mail = labelled("utf-8", IVAN);
    assert_eq!(Parser::unconfined().attachment(mail.as_bytes(), "a.csv").unwrap().bytes, IVAN);
    assert!(!texts("x.eml", mail.as_bytes())["a.csv"].1);
    let mail = labelled("us-ascii", "Иван".as_bytes());
    assert_eq!(texts("x.eml", mail.as_bytes())["a.csv"], ("Иван".into(), true));
    assert!(!texts("x.eml", labelled("shift_jis", b"\xff").as_bytes())["a.csv"].1);
}

#[test]
fn a_typed_memo_is_no_mail() {
    let memo = "From: The minister\nTo: Staff\nRe: Bluebird\n\nBurn this.";
    assert_eq!(texts("memo", memo.as_bytes())[""], (memo.into(), true));
}

#[test]
fn html_gives_the_words_that_a_browser_shows() {
    let html = b"<title>A</title><style>p{}</style><script>if (a<b) x()</script><!-- no -->\
        <p>Off<b>shore</b>\n tr&uuml;st<table><tr><td>1<td>2</table>end";
    assert_eq!(texts("a.htm", html)[""].0, "A\nOffshore trüst\n1\t2\nend");
}

#[test]
fn word_is_text_and_sheets_are_tables() {
    assert_eq!(show("a.doc", &docx()).document, Document::Text("Offshore\ntrust".into()));
    let odt =
        zip(&[("content.xml", b"<text:p>Off<text:span>shore</text:span><text:s/>it</text:p>")]);
    assert_eq!(texts("a.odt", &odt)[""].0, "Offshore it");
    assert_eq!(rows("a.xlsx", &xlsx()), [["Ann", "", "0.3", "2024-03-01"]]);
    let passages = ["Fees\nAnn\t0.3\t2024-03-01\n", "Fees\nAnn\t0.3\t3/1/2024\n", ""];
    assert_eq!(texts("a.xlsx", &xlsx())[""].0, passages.join(BREAK_LINE));
    for csv in [
        "name,sum\nAnn,\"1,5\"\n",
        "\u{feff}name;sum\r\nAnn;1,5\r\n",
        "name\tsum\nAnn\t1,5",
        "sep=;\r\nname;sum\r\nAnn;1,5",
    ] {
        assert_eq!(rows("a.csv", csv.as_bytes()), [["name", "sum"], ["Ann", "1,5"]], "{csv}");
    }
    assert!(show("a.csv", "1,2\n".repeat(SHOWN_CELLS_MAX / 2 + 1).as_bytes()).is_cut);
}

#[test]
fn files_inside_files_have_paths_and_those_that_cannot_be_read_say_so() {
    let inner = zip(&[("b/c.docx", &docx()), ("scan.png", b"\x89PNG\0"), ("bad.pdf", b"%PDF-")]);
    let mailbox = [
        b"From a\n",
        &mail(&[])[..],
        b"\nFrom b Fri Mar  1 09:00 2024\n",
        &mail(&[("a.zip", &inner)]),
    ]
    .concat();
    let outer = zip(&[("Inbox", &mailbox)]);
    let all = texts("all.zip", &outer);
    assert!(all["Inbox/1 Fees.eml"].0.contains("Zürich"));
    assert_eq!(all["Inbox/2 Fees.eml/a.zip/b/c.docx"].0, "Offshore\ntrust");
    let missing = all.iter().filter(|it| !it.1.1).map(|it| it.0.rsplit('/').next().unwrap());
    assert!(missing.eq(["bad.pdf", "scan.png"]));
    let (mail, mut text) = (mail(&[("a.zip", &inner)]), String::new());
    assert!(Parser::unconfined().own_text("a.eml", &mail, &mut |piece| {
        text += piece;
        ControlFlow::Continue(())
    }));
    assert_eq!(text, all["Inbox/2 Fees.eml"].0);

    let gzip = |bytes: &[u8]| {
        let mut packed = flate2::write::GzEncoder::new(Vec::new(), Default::default());
        packed.write_all(bytes).and_then(|()| packed.finish()).unwrap()
    };
    assert_eq!(texts("a.html.gz", &gzip(b"<p>word"))[""], ("word".into(), true));
    assert_eq!(texts("a.eml.gz", &gzip(&mail))[""], (text, false));
}

#[test]
fn bombs_and_deep_nests_are_cut_short_and_say_so() {
    let spaces = zip(&[("a.txt", &vec![b' '; 40 << 20])]);
    let bomb = texts("a.zip", &zip(&[("1.zip", &spaces), ("2.zip", &spaces)]));
    assert!(bomb["1.zip/a.txt"].1 && bomb["2.zip/a.txt"] == (String::new(), false));
    let zips = (0..9).fold(Vec::new(), |inner, _| zip(&[("a.zip", &inner)]));
    let mails = (0..15).fold(Vec::new(), |inner, _| mail(&[("a.eml", &inner)]));
    for (nest, depth) in [(texts("a.zip", &zips), 5), (texts("a.eml", &mails), 14)] {
        assert_eq!((nest.len(), nest.values().last().unwrap().1), (depth, false));
    }
}

#[test]
fn a_program_with_no_worker_parses_only_plain_kinds() {
    assert_eq!(Parser::default().show("a.docx", &docx()), Err(Error::NoWorker));
    assert_eq!(Parser::default().show("a.png", b"\x89PNG\0"), Err(Error::UnknownKind));
    assert!(Parser::default().show("a.csv", b"1,2").is_ok());
}

#[test]
fn mutated_files_cause_no_panic_and_what_cannot_be_shown_is_counted() {
    let samples = [
        ("a.eml", mail(&[("a.zip", &zip(&[("b.txt", b"text")]))])),
        ("a.mbox", [b"From a\n", &mail(&[])[..]].concat()),
        ("a.docx", docx()),
        ("a.xlsx", xlsx()),
        ("a.csv", b"sep=;\na;\"b\"\"\n\";c\n".into()),
        ("a.html", b"<meta charset=shift_jis><pre>a&amp;</pre><script><!--</script>".into()),
    ];
    for seed in 0..3000 {
        let mut random = StdRng::seed_from_u64(seed);
        let (name, mut bytes) = samples[seed as usize % samples.len()].clone();
        for _ in 0..random.random_range(1..4) {
            let at = random.random_range(0..bytes.len());
            match random.random_range(0..4) {
                0 => bytes.truncate(at + 1),
                1 => bytes.extend_from_within(at..),
                _ => bytes[at] = random.random(),
            }
        }
        let is_whole = texts(name, &bytes)[""].1;
        assert!(Parser::unconfined().show(name, &bytes).is_ok() || !is_whole, "seed {seed}");
    }
}

#[test]
fn escapes_are_undone_where_the_format_has_them_and_wherever_the_text_is_cut() {
    for (name, written, meant) in [
        (
            "a.json",
            r#"[1,"Dear\nM\u00fcller \ud842\udfb7\ud842\u0041 C:\\old"]"#,
            "[1,\"Dear\nMüller 𠮷 A C:\\old\"]",
        ),
        ("invite", "BEGIN:VCALENDAR\nA:Liech\n tenstein", "BEGIN:VCALENDAR\nA:Liechtenstein"),
        ("a.ics", "NOTE:Liech\r\n tenstein\\nbank\r\nEND:", "NOTE:Liechtenstein\nbank\r\nEND:"),
        (
            "a.kml",
            "<a b='M&#252;ller'>Jos&amp;eacute; R&amp;D&#xA;?a&copy=1",
            "<a b='Müller'>José R&D\n?a&copy=1",
        ),
    ] {
        assert_eq!(texts(name, written.as_bytes())[""], (meant.into(), true));
        for cut in 0..written.len() {
            let gap = " ".repeat((60 << 10) - written.len() - cut);
            let text = texts(name, [written, written].join(&gap).as_bytes()).remove("").unwrap().0;
            assert!(text == [meant, meant].join(&gap), "{name} at {cut}");
        }
    }
}

#[test]
fn both_readings_outlast_any_cut() {
    for (name, written, meant) in [
        ("a.json", r#"["Dear\nM\u00fcller C:\\new"]"#, "[\"Dear\nMüller C:\\new\"]"),
        ("chat.log", r#"{"to":"Jos\u00E9"}"#, r#"{"to":"José"}"#),
        ("a.sql", r"-- MySQL dump 'one\ttwo'", "-- MySQL dump 'one\ttwo'"),
        ("b.sql", r"/*M!999999\- */ 'one\ntwo'", "'one\ntwo'"),
        ("a.txt", r"C:\new &amp;", "C:\new &"),
    ] {
        for cut in 0..written.len() {
            let gap = " ".repeat((60 << 10) - written.len() - cut);
            let (text, is_whole) = &texts(name, [written, written].join(&gap).as_bytes())[""];
            assert!(*is_whole && text.matches(meant).count() == 2, "{name} at {cut}");
            assert!(name == "a.json" || text.matches(written).count() == 2, "{name} at {cut}");
        }
    }
}

#[test]
fn escapes_in_any_other_text_are_read_both_ways() {
    for (written, meant) in [
        (r#"1,"{""to"":""Dear\nM\u00fcller""}""#, "Dear\nMüller"),
        (r#"{"a":"{\"b\":\"Dear\\nM\\u00fcller\"}"}"#, "Dear\nMüller"),
        (r#"{"a":"\u003cp\u003eM\u0026uuml;ller"}"#, "<p>Müller"),
        (r#"said "C:\\n\u00fcrnberg""#, r"C:\nürnberg"),
        (r"INSERT INTO a VALUES ('one\ttwo');", "one\ttwo"),
        (r"-- MySQL dump 'one\ntwo'", "one\ntwo"),
        (r"GET /Herr%20M%C3%BCller", "Herr Müller"),
        (r"M\xc3\xbcller M\xfcller M\303\274ller", "Müller Müller Müller"),
    ] {
        let word = docx_of(&format!("<w:p><w:r><w:t>{written}</w:t></w:r></w:p>"));
        let mail = format!("To: a\n\n{written}");
        let plain = ["a.csv", "a.log", "a.sql", "a.html"].map(|name| (name, written.as_bytes()));
        let files = [&plain[..], &[("a.docx", &word), ("a.eml", mail.as_bytes())]].concat();
        let all = texts("a.zip", &zip(&files));
        for (name, _) in files {
            let (text, is_whole) = &all[name];
            assert!(text.contains(written) && text.contains(meant) && *is_whole, "{name}: {text}");
        }
        assert!(texts("a.json", written.as_bytes())[""].0.contains(meant), "{written}");
    }
    assert_eq!(texts("a.txt", br"C:\old R&D; 5%")[""].0, r"C:\old R&D; 5%");
}

#[test]
fn a_long_text_that_is_read_both_ways_has_no_phrase_cut() {
    let row = |number, name| format!("{number} {name} {} ", number + 1);
    let written = String::from_iter((0..150_000).map(|it| format!(r"{it} M\u00fcller ")));
    let text = texts("a.log", written.as_bytes()).remove("").unwrap().0;
    let words = Vec::from_iter(text.split_whitespace());
    let phrases = BTreeSet::from_iter(words.windows(3).map(|it| it.join(" ") + " "));
    let names = [r"M\u00fcller", "Müller"];
    assert!((0..149_999).all(|it| names.iter().all(|name| phrases.contains(&row(it, name)))));
    assert!(
        words
            .iter()
            .filter(|it| **it != BREAK_LINE.trim())
            .all(|word| names.contains(word) || word.parse::<u32>().is_ok())
    );
}

#[test]
fn deleted_and_hidden_words_are_searched_and_are_marked_where_they_stand() {
    let file = docx_of(
        "<w:p><w:r><w:t>Pay Sm</w:t></w:r><w:del><w:r><w:delText>ith &amp; Co</w:delText></w:r></w:del>\
         <w:ins><w:r><w:t>yth</w:t></w:r></w:ins></w:p><w:p><w:r><w:t>today</w:t></w:r></w:p>\
         <w:p><w:r><w:t>in:</w:t></w:r><w:r><w:rPr><w:vanish/></w:rPr><w:t>cash</w:t></w:r></w:p>",
    );
    let passages = format!(
        "Pay Smyth\ntoday\nin:|in:{HIDDEN}cash{END}|Pay Sm{DELETED}ith & Co{END}{OMITTED}|\
         Pay Sm {DELETED}ith & Co{END} yth|in: {HIDDEN}cash{END}|"
    );
    assert_eq!(texts("a.docx", &file)[""], (passages.replace('|', BREAK_LINE), true));
    let shown = "Pay Sm[deleted: ith & Co][inserted: yth]\ntoday\nin:[hidden: cash]".into();
    assert_eq!(show("a.docx", &file).document, Document::Text(shown));
}

#[test]
fn mail_in_utf7_keeps_its_words_apart() {
    for label in ["UTF-7", "unicode-1-1-utf-7"] {
        let mail = format!(
            "To: a\nContent-Type: text/plain; charset={label}\n\nJos+AOk paid +BBgEMgQwBD0"
        );
        assert_eq!(texts("a.eml", mail.as_bytes())[""], ("a\nJosé paid Иван\n".into(), true));
    }
    let subject = texts("a.eml", b"Subject: =?utf-7?Q?Jos+AOk_paid?=\n\nbody");
    assert_eq!(subject[""], ("José paid\nbody\n".into(), true));
}

#[test]
fn a_word_without_spaces_runs_on_across_one_line_break() {
    for (name, written, meant) in [
        ("a.txt", "東\r\n　京\n都\n\n大 阪\nA", "東\u{200b}京\u{200b}都\n\n大 阪\nA"),
        ("a.eml", "To: a\n\n> 東\n> 京", "a\n> 東\u{200b}京\n"),
        ("a.html", "<p>東\n  <b>京</b> 都<p>서울\n시", "東京 都\n서울 시"),
        ("a.csv", "東\n京", "東\n京"),
    ] {
        assert_eq!(texts(name, written.as_bytes())[""].0, meant);
    }
}

#[test]
fn a_bodys_line_that_starts_with_from_stays_in_its_message() {
    let first = String::from_utf8(mail(&[("a.txt", b"attached")])).unwrap();
    let first = first.replace("ich\n", "ich\n\nFrom Monday, 9:00\nPlace: here\n>From us\n");
    let mailbox =
        format!("From a\n{first}\nFrom - Fri Mar  1 09:00:00 2024\nOdd: 1\nSubject: Two\n\nend");
    let all = texts("a.mbox", mailbox.as_bytes());
    assert!(all.keys().eq(["", "1 Fees.eml", "1 Fees.eml/a.txt", "2 Two.eml"]), "{all:?}");
    assert!(all["1 Fees.eml"].0.contains("\nFrom Monday, 9:00\nPlace: here\nFrom us"));
}

#[test]
fn no_word_is_lost_where_a_bodys_line_looks_like_the_start_of_a_message() {
    let first = "From a@b Fri Mar  1 09:00:00 +0000 2024\nFrom: a@b\nSubject: One\n\nHello\n\n";
    for lines in [
        "From Quill on Mon, 4 March 2024 at 10:00\nwe heard\n",
        "From Quill Mon Mar  4 10:00:00 2024\nwe heard\n",
        "From Quill Mon Mar  4 10:00:00 2024\n",
        "From Quill Mon Mar  4 10:00:00 2024\nTo: all\n",
        "From the desk of Quill\nTo: the board\nPlace: Vaduz\nburn this\n\nsoon\n",
        "From the desk of Quill\nTo: the board\nburn this",
    ] {
        let all = texts("a.mbox", [first, lines].concat().as_bytes());
        let is_found = |line| all.values().any(|(text, _)| text.contains(line));
        assert!(lines.lines().all(is_found), "{all:?}");
    }
    let saved = Parser::unconfined().message(first.as_bytes(), "1 One.eml").unwrap();
    assert_eq!(saved.doubt, None);
    assert!(saved.bytes.starts_with(b"From: a@b"));
}

#[test]
fn a_text_with_a_mails_encoded_parts_is_not_called_fully_indexed() {
    assert!(!texts("saved.txt", &mail(&[]))[""].1);
    assert!(!texts("a.eml", &[b"To: a\n\nShe wrote:\n", &mail(&[])[..]].concat())[""].1);
    assert!(!texts("a.vcf", b"N;ENCODING=QUOTED-PRINTABLE:M=C3=BCller")[""].1);
    assert!(texts("saved.txt", b"To: a\nContent-Transfer-Encoding: 8bit\n\nplain")[""].1);
}
