//! Details in any script, case, length or encoding.

use rand::{RngCore, SeedableRng, rngs::StdRng};
use shelf_inspect::Kind;

use crate::{assert_holds, build::*, join, report};

fn in_document(text: &str) -> Vec<u8> {
    docx("word/document.xml", format!("<p><t>{text}</t></p>").as_bytes())
}

fn values(file: &[u8], kind: Kind) -> Vec<String> {
    let details = report(file).details.into_iter();
    details.filter(|it| it.kind == kind).map(|it| it.value).collect()
}

fn message(header: &str) -> Vec<u8> {
    format!("From: desk@example.org\n{header}\n\nHello.\n").into()
}

fn comment(name: &str, value: &str) -> Vec<u8> {
    png(&[(b"tEXt", format!("{name}\0{value}").as_bytes())])
}

#[test]
fn paths_are_listed() {
    for (written, listed) in [
        (r"file:///D:\My%20Documents\jroe\a.dot", r"D:\My Documents\jroe\"),
        (r"file:///C:%5CUsers%5Cjroe%5Ca.dot", r"C:\Users\jroe\"),
        (r"\\fs\Team%20Share\jroe\a.dot", r"\\fs\Team Share\jroe\"),
        (r"\\сервер\дом\иван", r"\\сервер\дом\иван"),
        (r"D:\Документы\jroe\a.dot", r"D:\Документы\jroe\"),
        (r"见D:\工作\jroe\a.dot", r"D:\工作\jroe\"),
        (r"H:\HR\jroe\a.dot", r"H:\HR\jroe\"),
        (r"It is in C:\Users\jane.roe now", r"C:\Users\jane.roe"),
        (r"It is in c:\users\Jane Roe.", r"c:\users\Jane Roe"),
        (r"H:\jroe", r"H:\jroe"),
        ("d:/Büro/jroe/a.png", "d:/Büro/jroe/"),
        ("smb://nas/jroe/a.png", "//nas/jroe/"),
        ("/var/home/jroe/a.png", "/home/jroe"),
        ("/run/media/jroe/STICK/a.png", "/media/jroe"),
        ("/mnt/c/Users/jroe/a.png", "/Users/jroe"),
        ("../../home/josé/a.png", "/home/josé"),
        ("/home/CORP/jroe/a.png", "/home/CORP/jroe/"),
        (r"\Users\jroe\Desktop\a.png", r"\Users\jroe"),
        (r"H:\jane.roe", r"H:\jane.roe"),
        ("//fs01/jroe/docs/a.png", "//fs01/jroe/docs/"),
        ("/scratch/jroe/a.png", "/scratch/jroe/"),
        ("It is in /home/CORP/jroe.", "/home/CORP/jroe"),
        ("/home/users/j/jroe/a.png", "/home/users/j/jroe/"),
        ("/Users/Shared/jroe/a.png", "/Users/Shared/jroe/"),
        ("On //fs01.corp.example/jroe/docs/a.png", "//fs01.corp.example/jroe/docs/"),
        ("On //10.0.0.5/jroe/a.png", "//10.0.0.5/jroe/"),
        ("On //fs01/jroe/a.png", "//fs01/jroe/"),
        (r"\users\jroe\a.png", r"\users\jroe"),
        ("/Volumes/My Passport for Mac 2/jroe/a.png", "/Volumes/My Passport for Mac 2/jroe/"),
        ("/home/CORP/jane.roe", "/home/CORP/jane.roe"),
        ("/media/usb/jroe/a.png", "/media/usb/jroe/"),
        ("(//fs01/jroe/a.png)", "//fs01/jroe/"),
        ("/u/jroe/a.png", "/u/jroe/"),
    ] {
        let found = values(&in_document(written), Kind::Folder);
        assert!(found.iter().any(|it| it == listed), "{written}: {found:?}");
    }
    let link = pdf("1 0 obj <</S/GoToR/F(/D/Work/jroe/annex.pdf)>> endobj");
    assert_holds(&link, &["folder path: /D/Work/jroe/annex.pdf"], &[]);
}

#[test]
fn links_and_a_documents_own_parts_are_no_paths() {
    for text in [
        "https://example.org/home/news",
        "example.org/en/home/news",
        "src='//example.org/news/a.png'",
        "../media/image1.png",
        "/word/media/image1.png",
        "and/or, 1/2/3",
        r"f:\mathbb{R} and a \\ b",
    ] {
        assert_eq!(values(&in_document(text), Kind::Folder), [""; 0], "{text}");
    }
}

#[test]
fn mail_addresses_are_listed_whole() {
    for address in [
        "Jane.Roe@Example.Org",
        "j@x.example",
        "o'roe@example.org",
        "josé@müller.example",
        "иван@пример.рф",
        "ivan@xn--e1afmkfd.xn--p1ai",
        "用户@例子.中国",
    ] {
        let text = format!("Write to {address}.");
        assert_eq!(values(&in_document(&text), Kind::MailAddress), [address]);
    }
    for text in ["请联系jane@example.org获取", "mailto:jane%40example.org", "'jane@example.org'"]
    {
        assert_eq!(values(&in_document(text), Kind::MailAddress), ["jane@example.org"]);
    }
}

#[test]
fn data_of_unknown_layout_gives_up_other_scripts_and_noise_gives_nothing() {
    let hidden = |bytes: &[u8]| png(&[(b"abCd", &join![[0; 4], bytes, [0; 4]])]);
    for bytes in [&wide("josé@Example.Org")[..], "josé@Example.Org".as_bytes()] {
        assert_eq!(values(&hidden(bytes), Kind::MailAddress), ["josé@Example.Org"]);
    }
    assert_eq!(values(&hidden(b"jos\xe9@example.org"), Kind::MailAddress), ["josé@example.org"]);
    assert_eq!(values(&hidden(&wide(r"D:\工作\jroe\a.doc")), Kind::Folder), [r"D:\工作\jroe\"]);

    let mut noise = vec![0; 16 << 20];
    StdRng::seed_from_u64(1).fill_bytes(&mut noise);
    assert_eq!(report(&hidden(&noise)).details, []);
}

#[test]
fn numbers_are_listed() {
    for (file, detail) in [
        (comment("Comment", "12.34567, 45.67891"), "other text: Comment: 12.34567, 45.67891"),
        (comment("DeviceSerialNumber", "123"), "serial number: 123"),
        (comment("BankAccount", "12345678"), "other text: BankAccount: 12345678"),
        (comment("Keywords", "555 0100"), "other text: Keywords: 555 0100"),
        (message("Mime-Version: 1.0 (Mail 16)"), "other text: MIME-Version: 1.0 (Mail 16)"),
        (comment("StaffNo", "47"), "other text: StaffNo: 47"),
        (message("X-Forward: 203.0.113.77"), "network address: 203.0.113.77"),
        (pdf("<</Producer(a)/EmployeeID 4471902>>"), "other text: EmployeeID: 4471902"),
    ] {
        assert_holds(&file, &[detail], &[]);
    }
    let counts = b"<Properties><Words>12345</Words><AppVersion>16.0000</AppVersion></Properties>";
    assert_eq!(values(&docx("docProps/app.xml", counts), Kind::Text), [""; 0]);
}

#[test]
fn providers_headers_and_encoded_mail_are_listed() {
    let exchange = message("X-MS-Exchange-Organization-OriginalClientIPAddress: 2001:db8::77");
    assert_holds(&exchange, &["network address: 2001:db8::77"], &[]);
    let google = message("X-Google-Original-From: =?utf-8?q?Zo=C3=AB?= Roe");
    assert_holds(&google, &["other text: X-Google-Original-From: Zoë Roe"], &[]);
    let head = "From: desk@example.org\nContent-Type: text/html; charset=koi8-r\n\n";
    let body = encoding_rs::KOI8_R.encode("<p>иван@пример.рф or jo&#64;example.org</p>").0;
    let details = ["mail address: иван@пример.рф", "mail address: jo@example.org"];
    assert_holds(&join![head, body], &details, &[]);
}

#[test]
fn a_pdfs_information_is_what_its_trailer_names() {
    let file = pdf("4 0 obj <</Type/Memo/Manager(Jane Roe)/Tags 5 0 R>> endobj \
                    5 0 obj [(Ann)(Bo)] endobj trailer <</Info 4 0 R>>");
    assert_holds(&file, &["person named: Jane Roe", "other text: Tags: Bo"], &[]);
    assert_holds(&pdf("trailer <</Info<</Company(Acme)>>>>"), &["organisation: Acme"], &[]);
    assert_holds(&pdf("<</Type(Memo)/Producer(a)/Company(Acme)>>"), &["organisation: Acme"], &[]);
}

#[test]
fn long_values_are_listed_whole_or_the_file_is_not_called_checked() {
    let long = "Ann Lee, ".repeat(2000) + "Jane Roe";
    let direct = pdf(format!("<</Author({long})>>"));
    let apart = pdf(format!("<</Author 5 0 R>> 5 0 obj ({long}) endobj"));
    for file in [direct, apart] {
        assert_holds(&file, &[&format!("author: {long}")], &[]);
    }
    assert_holds(&comment("Caption", &long), &[&format!("other text: Caption: {long}")], &[]);

    let texts = Vec::from_iter((0..9).map(|it| format!("a\0{it}{}", "a ".repeat(400_000))));
    let flood = png(&Vec::from_iter(texts.iter().map(|it| (b"tEXt", it.as_bytes()))));
    assert_holds(&flood, &[], &[("other text", shelf_inspect::Reason::TooMany)]);
}

#[test]
fn a_videos_colour_profile_is_searched() {
    let monitor = join![be(0x610), be(0xa123), be(123_456_789)];
    let colours = boxed(b"colr", &join![b"prof", profile("LCD", &[(b"mmod", b"mmod", &monitor)])]);
    let samples = boxed(b"stsd", &join![be(0), be(1), boxed(b"avc1", &join![[0; 78], colours])]);
    assert_holds(&movie(&samples), &["serial number: monitor 123456789 (colour profile)"], &[]);
}

#[test]
fn xml_is_read_in_the_encoding_that_it_declares() {
    for (encoding, name) in
        [("windows-1251", "Иван"), ("ISO-8859-7", "Νίκος"), ("Shift_JIS", "太郎")]
    {
        let text = format!(
            "<?xml version='1.0' encoding='{encoding}'?>\
             <svg><metadata><dc:creator>{name}</dc:creator></metadata></svg>"
        );
        let file = encoding_rs::Encoding::for_label(encoding.as_bytes()).unwrap().encode(&text).0;
        assert_holds(&file, &[&format!("author: {name}")], &[]);
    }
    let undeclared = b"<svg><metadata><dc:creator>\xc8\xe2</dc:creator></metadata></svg>";
    assert_eq!(values(undeclared, Kind::Author).len(), 1);
}

#[test]
fn times_are_listed() {
    let changed = join![be(0), be(0), be(1_583_298_367 + 2_082_844_800)];
    let mut member = tar::Header::new_ustar();
    member.set_mtime(1_583_298_367);
    member.set_size(0);
    member.set_cksum();
    let mut zip = zip::ZipWriter::new(std::io::Cursor::new(Vec::new()));
    let time = zip::DateTime::from_date_and_time(2020, 3, 4, 5, 6, 8).unwrap();
    zip.start_file("a", zip::write::SimpleFileOptions::default().last_modified_time(time)).unwrap();
    for (file, time) in [
        (br"{\rtf1{\info{\creatim\yr2020\mo3\dy4\hr5\min6}}a}".into(), "2020-03-04 05:06"),
        (movie(&boxed(b"tkhd", &changed)), "2020-03-04T05:06:07Z"),
        (movie(&boxed(b"mdhd", &changed)), "2020-03-04T05:06:07Z"),
        (docx("word/a.xml", b"<w:ins w:date='2020-03-04T05:06:00Z'/>"), "2020-03-04T05:06:00Z"),
        (pdf("<</Rect[0 0 9 9]/Subtype/Text/M(D:20200304)>>"), "D:20200304"),
        (pdf("<</Rect[0 0 9 9]/Subtype/Text/CreationDate(D:2020)>>"), "D:2020"),
        (b"<svg><rdf:RDF><a exif:DateTimeDigitized='2020'/></rdf:RDF></svg>".into(), "2020"),
        (join![&gzip(b"")[..4], le(1_583_298_367), &gzip(b"")[8..]], "2020-03-04T05:06:07Z"),
        (join![member.as_bytes(), [0; 1024]], "2020-03-04T05:06:07Z"),
        (zip.finish().unwrap().into_inner(), "2020-03-04 05:06:08"),
    ] {
        assert_eq!(values(&file, Kind::Time), [time]);
    }
}

#[test]
fn editors_of_slides_times_of_comments_and_names_of_tracks_are_listed() {
    let xmp = |field: &str| format!("<svg><rdf:RDF><a {field}='Jane Roe'/></rdf:RDF></svg>").into();
    let track = |name: &str| movie(&boxed(b"hdlr", &join![[0; 8], b"vide", [0; 12], name, [0]]));
    for (file, kind, value) in [
        (docx("ppt/a.xml", b"<pc:chgData name='Jane Roe'/>"), Kind::Editor, "Jane Roe"),
        (docx("ppt/a.xml", b"<p:cm dt='2020-03-04'/>"), Kind::Time, "2020-03-04"),
        (docx("xl/a.xml", b"<threadedComment dT='2020-03-04'/>"), Kind::Time, "2020-03-04"),
        (xmp("stEvt:parameters"), Kind::Text, "parameters: Jane Roe"),
        (xmp("exif:RelatedSoundFile"), Kind::Text, "RelatedSoundFile: Jane Roe"),
        (xmp("crs:LensProfileName"), Kind::Text, "LensProfileName: Jane Roe"),
        (track("Jane Roe"), Kind::Text, "track name: Jane Roe"),
    ] {
        assert!(values(&file, kind).contains(&value.into()), "{value}");
    }
    assert!(values(&track("VideoHandler"), Kind::Text).is_empty());
}

#[test]
fn satellite_times_numbered_owners_times_of_changes_and_names_of_groups_are_listed() {
    let gps = |tag, kind, bytes: &[u8]| {
        join![tiff(&[(0x8825, 4, &le(26))]), directory(26, &[(tag, kind, bytes)])]
    };
    let mut member = tar::Header::new_gnu();
    member.set_uid(70_001);
    member.set_gid(70_002);
    member.set_size(0);
    member.set_cksum();
    let zipped = |id: u16, field: &[u8]| {
        let mut options = zip::write::FullFileOptions::default();
        // The library writes no ids that are taken, so another stands in.
        options.add_extra_field(0xbeef, field, false).unwrap();
        let mut zip = zip::ZipWriter::new(std::io::Cursor::new(Vec::new()));
        zip.start_file("a", options).unwrap();
        let mut zip = zip.finish().unwrap().into_inner();
        let at = zip.windows(2).position(|it| it == [0xef, 0xbe]).unwrap();
        zip[at..at + 2].copy_from_slice(&id.to_le_bytes());
        zip
    };
    let owned = zipped(0x7875, &join![[1, 4], le(70_001), [4], le(70_002)]);
    for (file, kind, value) in [
        (gps(7, 5, &[14, 1, 22, 1, 9, 1].map(le).concat()), Kind::Time, "14:22:09 UTC"),
        (gps(29, 2, b"2020:03:04\0"), Kind::Time, "2020:03:04"),
        (gps(6, 5, &[1893, 1].map(le).concat()), Kind::Position, "altitude 1893 m"),
        (join![member.as_bytes(), [0; 1024]], Kind::Account, "user 70001"),
        (join![member.as_bytes(), [0; 1024]], Kind::Account, "group 70002"),
        (owned.clone(), Kind::Account, "user 70001"),
        (owned, Kind::Account, "group 70002"),
        (zipped(0x7855, &[0xd2, 4, 0, 0]), Kind::Account, "user 1234"),
        (br"{\rtf1{\*\atndate 1206590358}}".into(), Kind::Time, "2026-11-03 14:22"),
        (br"{\rtf1{\revised\revdttm-2014635114 a}}".into(), Kind::Time, "2026-11-03 14:22"),
        (b"From: a@example.org\nTo: Payroll:;\n\na".into(), Kind::Correspondent, "Payroll"),
        (
            b"<svg content='&lt;a host=\"pc7\"/&gt;'/>".into(),
            Kind::Text,
            "source: <a host=\"pc7\"/>",
        ),
    ] {
        assert!(values(&file, kind).contains(&value.into()), "{value}: {:?}", values(&file, kind));
    }
}
