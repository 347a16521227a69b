//! Documents, mail and archives.

use shelf_inspect::Reason::*;

use crate::{assert_holds, build::*, join, report};

const ADDRESS: &str = "ann@example.org";
const FOOTER: &str = "file:///Users/ann/Desktop/memo.html";

/// A record of Excel's.
fn record(kind: u16, body: &[u8]) -> Vec<u8> {
    join![kind.to_le_bytes(), (body.len() as u16).to_le_bytes(), body]
}

/// A record of PowerPoint's, or a picture's.
fn atom(options: u16, kind: u16, body: &[u8]) -> Vec<u8> {
    join![options.to_le_bytes(), kind.to_le_bytes(), counted(body)]
}

fn picture() -> Vec<u8> {
    atom(0x46a0, 0xf01d, &join![[1; 17], photo()])
}

fn word() -> Vec<u8> {
    let mut header = vec![0; 1024];
    header[2] = 0xc1;
    let revisers = join![b"\xff\xff\x01\0\0\0\x06\0", wide("Lawyer")];
    header[0x9a + 8 * 51 + 4] = revisers.len() as u8;
    // The author's name is in code page 1251.
    let set = join![
        le(0),
        le(2),
        le(1),
        le(24),
        le(4),
        le(32),
        le(2),
        le(1251),
        le(0x1e),
        counted(b"\xdf\xed\0")
    ];
    let summary = join![[0; 24], le(1), b"\xe0\x85\x9f\xf2", [0; 12], le(48), set];
    ole(&[
        ("WordDocument", &header),
        ("0Table", &revisers),
        ("Data", &picture()),
        ("\x05SummaryInformation", &summary),
    ])
}

fn excel(records: &[u8]) -> Vec<u8> {
    ole(&[("Workbook", &join![record(0x809, b"\0\x06"), records])])
}

/// One file of each format, with the details that it holds. Nothing in them is unread.
pub fn samples() -> Vec<(Vec<u8>, Vec<&'static str>)> {
    let revisions = pdf(join![
        b"1 0 obj <</Author (Zo\\353 \\(old\\)) /Producer 2 0 R>> endobj 2 0 obj (Printer) endobj\n%%EOF\n",
        b"1 0 obj <</#41uthor <FEFF674E>>> endobj\n",
        pdf_stream("/Type/ObjStm/N 1/First 4/Filter/FlateDecode", &zlib(b"5 0 <</Subtype/Text/Rect[]/T(Editor)>>")),
    ]);
    let attached = pdf_stream("/Type/EmbeddedFile/Filter[/FlateDecode]", &zlib(&photo()));
    let picture = picture();
    let (start, end) = picture.split_at(60);
    let sheet = join![
        record(0x5c, b"\x03\0\0Ann"),
        record(0x1c, b"\0\0\0\0\0\0\0\0\x02\0\0Bo"),
        record(0xeb, start),
        record(0x3c, end)
    ];
    let slides = join![
        atom(15, 0x2ee0, &atom(0, 0xfba, &wide("Bo"))),
        atom(0x10, 0x1011, &join![le(word().len()), zlib(&word())]),
    ];
    let hex = data_encoding::HEXLOWER.encode(&photo());
    let rtf = format!(
        r"{{\rtf1{{\info{{\author Zo\'eb \u26446?}}}}{{\*\revtbl{{Bo;}}}}{{\pict\jpegblip {hex}}}}}"
    );
    let message = mail("a.jpg", &photo());
    let mailbox =
        join![b"From zoe@example.org Mon\n", message, b"\nFrom x Tue\nFrom: Cy <cy@example.org>\n"];
    let outlook =
        ole(&[("__substg1.0_0C1A001F", &wide("Ann")), ("__substg1.0_37010102", &photo())]);
    vec![
        (
            revisions,
            vec![
                "author: Zoë (old)",
                "author: 李",
                "software: Printer",
                "comment or change by: Editor",
            ],
        ),
        (pdf(pdf_stream("/Subtype/Image/Filter/DCTDecode", &photo())), vec![POSITION]),
        (pdf(pdf_stream("/Type/Metadata", XMP.as_bytes())), vec![AUTHOR]),
        (pdf(attached), vec![POSITION]),
        (pdf("1 0 obj <</Author(Ann)/Author(Bo)>> endobj"), vec!["author: Ann", "author: Bo"]),
        (pdf(r"1 0 obj <</Author(\225ukasz \227imek)>> endobj"), vec!["author: Łukasz Šimek"]),
        (
            pdf(pdf_stream("/Filter/RunLengthDecode", &join![[14], ADDRESS, [128]])),
            vec!["mail address: ann@example.org"],
        ),
        (
            printed("", &format!("/F 9 Tf {} Tj 400 0 Td {} Tj", glyphs(FOOTER), glyphs("1/1"))),
            vec!["folder path: ///Users/ann/Desktop/"],
        ),
        (
            pdf("1 0 obj <</ByteRange[]/Name(Ann)/Location(Oslo)>> endobj"),
            vec!["person named: Ann", "place: Oslo"],
        ),
        (
            docx("word/document.xml", b"<w:ins w:author='Lawyer'/>"),
            vec!["comment or change by: Lawyer", "last handled by: Clerk"],
        ),
        (word(), vec!["author: Ян", "comment or change by: Lawyer", POSITION]),
        (excel(&sheet), vec!["last handled by: Ann", "comment or change by: Bo", POSITION]),
        (ole(&[("PowerPoint Document", &slides)]), vec!["comment or change by: Bo", "author: Ян"]),
        (
            br"{\rtf1{\b an}{\*\bkmkstart x}{n@exam}ple.org\par}".into(),
            vec!["mail address: ann@example.org"],
        ),
        (outlook, vec!["sender or recipient: Ann", POSITION]),
        (rtf.into(), vec!["author: Zoë 李", "comment or change by: Bo", POSITION]),
        (
            message,
            vec![
                "sender or recipient: Zoë",
                "mail address: bo@example.org",
                "network address: from desk.example (192.0.2.7)",
                POSITION,
            ],
        ),
        (mailbox, vec!["sender or recipient: Cy", POSITION]),
        (tar("a.jpg", &photo()), vec!["account: jdoe", POSITION]),
        (gzip(&tar(&"long".repeat(99), &photo())), vec![POSITION]),
        (xz(&tar("a.jpg", &photo())), vec![POSITION]),
        (join![gzip(&photo()[..9]), gzip(&photo()[9..])], vec![POSITION]),
    ]
}

#[test]
fn each_format_gives_up_its_details() {
    for (file, details) in samples() {
        assert_holds(&file, &details, &[]);
    }
}

#[test]
fn office_files_give_paths_accounts_and_addresses_from_any_part() {
    let sender = r#"<Properties><property name="_AuthorEmail"><vt:lpwstr>ann@example.org</vt:lpwstr></property></Properties>"#;
    for (name, part, detail) in [
        (
            "xl/workbook.xml",
            r#"<x15ac:absPath url="/Users/ann/Leaks/"/>"#,
            "folder path: /Users/ann/Leaks/",
        ),
        (
            "word/_rels/settings.xml.rels",
            r#"<a Target="file:///C:\Users\ann\Normal.dotm"/>"#,
            r"folder path: C:\Users\ann\",
        ),
        (
            "xl/a.rels",
            r#"<a Target="/Documents%20and%20Settings/ann/a"/>"#,
            "folder path: /Documents and Settings/ann",
        ),
        (
            "ppt/slides/slide1.xml",
            r#"<p:cNvPr descr="\\files\ann\a.png"/>"#,
            r"folder path: \\files\ann\",
        ),
        ("word/people.xml", r#"<w15:presenceInfo w15:userId="5f3a"/>"#, "account: 5f3a"),
        ("docProps/custom.xml", sender, "mail address: ann@example.org"),
        ("customXML/item1.xml", "<form><Company>Acme</Company></form>", "organisation: Acme"),
        (r"\CUSTOMXML\item1", "<form><Company>Acme</Company></form>", "organisation: Acme"),
        (
            "dms/profile.xml",
            "<form><street>1 Elm St</street></form>",
            "other text: street: 1 Elm St",
        ),
        (
            "word/document.xml",
            "<w:p><w:r><w:t>Ask</w:t><w:tab/><w:t>an</w:t></w:r><w:r><w:t>n@exam</w:t></w:r>\
             <w:r><w:t>ple.org</w:t></w:r></w:p><w:p><w:r><w:t>today</w:t></w:r></w:p>",
            "mail address: ann@example.org",
        ),
        ("customXml/item1.xml", "<label><setBy>Ann</setBy></label>", "other text: setBy: Ann"),
    ] {
        assert_holds(&docx(name, part.as_bytes()), &[detail], &[]);
    }
    let link = record(0x1b8, &join![[1], wide(r"C:\Users\Ян\a.xls")]);
    assert_holds(&excel(&link), &[r"folder path: C:\Users\Ян\"], &[]);
}

#[test]
fn every_format_is_checked_inside_every_container() {
    for (file, details) in samples().into_iter().chain(crate::media::samples()) {
        let attached = pdf(pdf_stream("/Type/EmbeddedFile", &file));
        for container in [docx("word/media/a", &file), mail("a", &file), tar("a", &file), attached]
        {
            assert_holds(&container, &details, &[]);
        }
    }
}

#[test]
fn a_detail_names_the_part_that_holds_it() {
    let file = mail("leak.zip", &zip(&[("memo.docx", &docx("word/media/a.jpg", &photo()))]));
    let details = report(&file).details;
    assert_eq!(details[0].part, "leak.zip > memo.docx > word/media/a.jpg > Exif");
}

#[test]
fn whatever_is_skipped_is_listed() {
    let mut encrypted = zip(&[("a.jpg", &photo())]);
    let list = memchr::memmem::find(&encrypted, b"PK\x01\x02").unwrap();
    encrypted[6] |= 1;
    encrypted[list + 8] |= 1;
    let mut deleted =
        cfb::CompoundFile::open(std::io::Cursor::new(ole(&[("a", &[7; 5000])]))).unwrap();
    deleted.remove_stream("a").unwrap();
    let untyped = join![b"1 0 obj <</EF<</F 9 0 R>>>> endobj ", pdf_stream("", b"secret")];
    for (file, part, reason) in [
        (zip(&[("a.txt", b"secret")]), "a.txt", UnknownFormat),
        (join![zip(&[("a.jpg", &photo())]), b"secret"], "data after the end", UnknownFormat),
        (join![tar("a.jpg", &photo()), b"secret"], "data after the end", UnknownFormat),
        (encrypted, "a.jpg", Encrypted),
        (
            docx("word/vbaProject.bin", &ole(&[("dir", b"secret")])),
            "word/vbaProject.bin > dir",
            UnknownFormat,
        ),
        (docx("word/a.xml", b"<a b='"), "word/a.xml", Damaged),
        (deleted.into_inner().into_inner(), "leftover data", UnknownFormat),
        (excel(&record(0x2f, b"")), "Workbook", Encrypted),
        (pdf("trailer <</Encrypt 5 0 R>>"), "", Encrypted),
        (pdf(untyped), "attachment", UnknownFormat),
        (pdf(pdf_stream("/Filter/LZWDecode", b"secret")), "object 9", Damaged),
        (pdf(pdf_stream("/Filter/Private", b"secret")), "object 9", UnknownFormat),
        (pdf(pdf_stream("", b"BT <0102> Tj ET")), "object 9 > text", UnknownFormat),
        (
            printed("", &format!("/Bare 9 Tf {} Tj", glyphs(ADDRESS))),
            "page 1 > text",
            UnknownFormat,
        ),
        (pdf("1 0 obj <</Author 7 0 R>> endobj"), "object 7", UnknownFormat),
        (join![pdf(""), b"secret"], "data after the end", UnknownFormat),
        (mail("a.bin", b"secret"), "a.bin", UnknownFormat),
    ] {
        assert_holds(&file, &[], &[(part, reason)]);
    }
}

#[test]
fn a_member_that_the_list_leaves_out_is_still_found() {
    let mut file = zip(&[("a.png", &png(&[])), ("b.png", &png(&[(b"tEXt", b"Author\0Ann")]))]);
    // Drops the second entry from the list, as a program that deletes in place would.
    let second = memchr::memmem::rfind(&file, b"PK\x01\x02").unwrap();
    let mut end = file.split_off(file.len() - 22);
    (end[8], end[10], end[12]) = (1, 1, end[12] - (file.len() - second) as u8);
    let unread = report(&join![file[..second], end]).unread;
    assert_eq!(unread.iter().map(|part| &part.part).collect::<Vec<_>>(), ["leftover data"]);
}

#[test]
fn a_pdf_gives_up_the_text_that_only_its_fonts_explain() {
    let shown = format!("/F 9 Tf {} Tj", glyphs(ADDRESS));
    let kerned = format!("/F 9 Tf [{} 20 {}] TJ", glyphs("ann@e"), glyphs("xample.org"));
    let stream = |number: u8, keys: &str, body: &str| {
        format!(
            "{number} 0 obj <<{keys}/Length {}>> stream\n{body}\nendstream endobj\n",
            body.len()
        )
    };
    let text = format!("BT {shown} ET");
    let removed = stream(20, "", &text) + "21 0 obj <</Parent 2 0 R/Contents 20 0 R>> endobj\n";
    let unused = stream(20, "/Subtype/Form/BBox[0 0 9 9]/Resources 4 0 R", &text);
    let redaction = stream(9, "", "") + "trailer <</Root 1 0 R>>\n%%EOF\n";
    for file in [
        printed("", &kerned),
        printed("", &format!("2 Tc {shown}")),
        printed("", &format!("3 Tr {shown}")),
        printed("", &format!("/OC/Off BDC {shown} EMC")),
        printed("", &format!("/Span<</ActualText(nothing)>> BDC {shown} EMC")),
        printed(&removed, ""),
        printed(&unused, ""),
        join![printed("", &shown), redaction],
    ] {
        assert!(!String::from_utf8_lossy(&file).contains("example"));
        assert_holds(&file, &["mail address: ann@example.org"], &[]);
    }
}
