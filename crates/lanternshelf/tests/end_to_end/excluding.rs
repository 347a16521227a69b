//! A pattern that may fit something inside an archive or a mail stops the publish.

use data_encoding::BASE64_MIME;

use crate::{
    secrets::zipped,
    support::{Net, noise},
};

#[test]
fn an_exclusion_that_cannot_apply_stops_the_publish() {
    let net = Net::shared();
    let client = net.newcomer("home");
    let inner = zipped(&[("sources/Ö.jpg", b"a face")]);
    client.write("leak/a.zip", zipped(&[("memo.txt", b"text"), ("b.zip", &inner)]));
    client.write("leak/c.rar", "Rar!");
    client.write("leak/2020.txt", "text");
    client.write("cut/a", &inner[..inner.len() - 30]);
    client.write("deep/a.zip", (0..4).fold(inner, |it, _| zipped(&[("b.zip", &it)])));
    client.shell("mkdir tar; tar -czf tar/a.tgz ./leak").ok();
    client.write("leak/A.jpg", "a face");
    for (source, pattern, file) in [
        ("leak/a.zip", "memo.txt", "a.zip"),
        ("leak", "a.zip/memo.txt", "a.zip"),
        ("leak", "?.jpg", "a.zip"),
        ("leak --no-index", "sources", "a.zip"),
        ("leak", "*.rar/names/*", "c.rar"),
        ("cut", "sources", "cut/a"),
        ("deep", "sources", "a.zip"),
        ("tar", "2020.*", "a.tgz"),
    ] {
        let publish = client.run(&format!("publish --dry-run {source} --exclude {pattern}"));
        publish.fails_with(&["cannot leave out", pattern, file]);
    }
    let said = client.run("publish --dry-run leak --exclude /?.jpg --exclude 202*/drafts").ok();
    assert!(said.contains("A.jpg (excluded)"), "{said}");
}

/// A zip with one text file, whose name begins with these bytes.
fn zipped_under(stored: &[u8; 4]) -> Vec<u8> {
    let mut zip = zipped(&[("XXXX.txt", b"a source")]);
    while let Some(at) = zip.windows(4).position(|it| it == b"XXXX") {
        zip[at..at + 4].copy_from_slice(stored);
    }
    zip
}

#[test]
fn b1730_a_pattern_fits_a_member_whose_name_is_in_a_code_page() {
    let net = Net::shared();
    let client = net.newcomer("home");
    for (name, stored) in
        [("Иван", b"\x88\xa2\xa0\xad"), ("Børg", b"B\x9brg"), ("山表", b"\x8eR\x95\x5c")]
    {
        client.write("leak/a.zip", zipped_under(stored));
        let publish = |name| client.run(&format!("publish --dry-run leak --exclude {name}.txt"));
        publish(name).fails_with(&["cannot leave out", "a.zip"]);
        client
            .run(&format!("publish --dry-run leak --exclude */{name}.txt"))
            .fails_with(&["a.zip"]);
        publish("Oleg").ok();
    }
}

#[test]
#[should_panic(expected = "cannot leave out")]
fn known_bug_b2261_a_pattern_that_fits_no_guess_at_a_name_lets_a_zip_go() {
    let net = Net::shared();
    let client = net.newcomer("home");
    client.write("leak/a.zip", zipped_under(b"\x88\xa2\xa0\xad"));
    client.run("publish --dry-run leak --exclude Олег.txt").ok();
}

#[test]
fn b2240_a_pattern_fits_an_attachment_however_its_mail_is_named_or_packed() {
    let net = Net::shared();
    let client = net.newcomer("home");
    let mail = |name: &str| {
        format!(
            "From: a@b\nContent-Type: text/csv\nContent-Disposition: attachment;\n {name}\n\nAda"
        )
    };
    let plain = mail("filename=names.txt");
    client.write("text/saved.txt", &plain);
    client.write("late/Inbox", format!("{}\n{plain}", "x\n".repeat(32_740)));
    client.write("path/a.eml", mail(r#"filename="C:\\Docs\\names.txt""#));
    client.write("encoded/1", mail("filename*0*=utf-8''na%6Des; filename*1=.txt"));
    client.shell("mkdir tar; cp text/saved.txt Inbox; tar -czf tar/a.tgz Inbox; gzip Inbox").ok();
    client.shell("mkdir twice; tar -cf twice/a.tar Inbox.gz").ok();
    client.write("holder/saved.txt", mail("filename=a.zip"));
    let publish =
        |folder, name| client.run(&format!("publish --dry-run {folder} --exclude {name}"));
    for folder in ["text", "late", "path", "encoded", "tar", "twice"] {
        publish(folder, "names.txt").fails_with(&["cannot leave out"]);
        publish(folder, "other.txt").ok();
    }
    publish("holder", "names.txt").fails_with(&["cannot be listed"]);
}

#[test]
fn b2302_a_pattern_fits_an_attachment_whose_path_has_single_backslashes() {
    let net = Net::shared();
    let client = net.newcomer("home");
    let header = r#"Content-Disposition: attachment; filename="C:\Docs\sources.txt""#;
    client.write("leak/a.eml", format!("From: a@b\n{header}\n\nAda"));
    client.run("publish --dry-run leak --exclude sources.txt").fails_with(&["cannot leave out"]);
}

#[test]
fn b1503_a_bare_pattern_does_not_pass_over_an_archive_that_cannot_be_listed() {
    let net = Net::shared();
    let client = net.newcomer("home");
    let seven = b"7z\xbc\xaf\x27\x1c\x00\x04";
    client.write("plain/a.7Z", seven);
    client.write("unnamed/a.001", seven);
    client.write("rar/a.rar", b"Rar!\x1a\x07\x01\x00");
    client.write("xz/a.tar.xz", b"\xfd7zXZ\x00");
    client.write("zipped/a.zip", zipped(&[("b.7z", seven)]));
    client.shell("mkdir tar; tar -cf tar/a.tar zipped").ok();
    client.write("gzip/a.zip", zipped(&[("names.txt", b"Ada")]));
    client.shell("gzip gzip/a.zip").ok();
    client.write("apple/1.emlx", "12\nSubject: Hi\n");
    client.write("Inbox.mbox", noise(100_000, 1));
    client.shell("mkdir mail cut; tar -czf mail/a.tgz Inbox.mbox; cp Inbox.mbox b").ok();
    client.shell("tar -cz b | head -c 50000 >cut/a.001").ok();
    client.write("plain/a [1].txt", "Ada");
    let said = client.run("publish --dry-run plain").flag("--exclude", "/**/a [1].txt").ok();
    assert!(said.contains("a [1].txt (excluded)"), "{said}");
    for folder in ["plain", "unnamed", "rar", "xz", "zipped", "tar", "gzip", "apple", "mail", "cut"]
    {
        client.write(&format!("{folder}/old/names.txt"), "Ada");
        let publish = || client.run("publish --dry-run").arg(folder);
        publish().flag("--exclude", "names.*").fails_with(&["cannot be listed", "/**/names.*"]);
        let said = publish().flag("--exclude", "/**/names.*").ok();
        assert!(said.contains("names.txt (excluded)"), "{said}");
    }
    client.shell("rm xz/a.tar.xz; tar -czf xz/a.tgz rar/old").ok();
    client.write("xz/b.log", "text");
    client.write("xz/note.xz", b"\xfd7zXZ\x00");
    client.write("xz/a.zip.sha256", "00");
    client.write("xz/old/b [1].log", "text");
    let said =
        client.run("publish --dry-run xz --exclude b.log").flag("--exclude", "**/b [1].log").ok();
    assert!(said.contains("b [1].log (excluded)"), "{said}");
}

const LINE: &[u8] = b"From a@b Fri Mar  1 09:00:00 2024\n";

fn attaching(name: &str, bytes: &[u8]) -> Vec<u8> {
    format!(
        "From: a@b\nContent-Type: application/octet-stream\nContent-Transfer-Encoding: base64\n\
         Content-Disposition: attachment;\n filename={name}\n\n{}\n",
        BASE64_MIME.encode(bytes)
    )
    .into()
}

/// Gives `check` the bytes of a mail whose attachment has this name, written in each way.
fn each_spelling(name: &str, check: impl Fn(&str, &[u8])) {
    let plain = String::from_utf8(attaching(&format!("\"{name}\""), b"Ada")).unwrap();
    let wide = |order: fn(u16) -> [u8; 2]| Vec::from_iter(plain.encode_utf16().flat_map(order));
    let zip = attaching("a.zip", &zipped(&[("word/a.docx", &document()), (name, b"Ada")]));
    let harmless = attaching("a.zip", &zipped(&[("other", b"")]));
    check("a.eml", &Vec::from_iter(plain.chars().map(|it| it as u8)));
    check("a.eml", plain.replace('\n', "\r").as_bytes());
    check("a.eml", &wide(u16::to_le_bytes));
    check("a.eml", &wide(u16::to_be_bytes));
    check("a.txt", format!("She wrote:\n> {}", plain.replace('\n', "\n> ")).as_bytes());
    check("a.txt", plain.replace("name=", "na=\nme=3D").as_bytes());
    check("a.eml", &attaching(&format!("'{name}' "), b"Ada"));
    check("a.eml", format!("From: a@b\n\nbegin 644 {name}\n#061A\n`\nend\n").as_bytes());
    check("a.txt", format!("=ybegin line=128 size=3 name={name}\r\n").as_bytes());
    check("a.eml", &[LINE, &harmless, LINE, &zip].concat());
    check("a.zip", &zipped(&[("saved.txt", &zip)]));
}

fn document() -> Vec<u8> {
    zipped(&[("word/document.xml", b"<a/>"), ("[Content_Types].xml", b"<a/>")])
}

#[test]
fn b2302_a_pattern_fits_an_attachment_however_its_name_is_written() {
    let net = Net::shared();
    let client = net.newcomer("home");
    for name in ["sources.txt", "Müller.txt"] {
        each_spelling(name, |file, bytes| {
            client.shell("rm -rf leak").ok();
            client.write(&format!("leak/{file}"), bytes);
            let publish = |it| client.run("publish --dry-run leak").flag("--exclude", it);
            publish(name).fails_with(&["cannot leave out", file]);
            publish("*.xml").ok();
        });
    }
}

#[test]
fn b2302_a_bare_pattern_does_not_pass_over_what_cannot_be_opened() {
    let net = Net::shared();
    let client = net.newcomer("home");
    // It sets a byte of both of the member's headers.
    let altered = |at: usize, byte: u8| {
        let mut zip = zipped(&[("a.eml", b"scrambled")]);
        let listed = zip.windows(4).position(|it| it == b"PK\x01\x02").unwrap();
        (zip[at], zip[listed + 2 + at]) = (byte, byte);
        zip
    };
    client.write("locked/a.zip", altered(6, 9));
    client.write("ppmd/a.zip", altered(8, 98));
    client.write("unnamed/a.zip", zipped(&[("backup", b"Rar!\x1a\x07\x01\x00")]));
    client.write("outlook/a.eml", attaching("winmail.dat", b"\x78\x9f\x3e\x22"));
    client.write("uuencoded/a.eml", "From: a@b\n\nbegin 644 a.zip\n#061A\n`\nend\n");
    client.write("second/a.eml", [LINE, &attaching("a", b""), &attaching("a.7z", b"")].concat());
    for folder in ["locked", "ppmd", "unnamed", "outlook", "uuencoded", "second"] {
        let publish = || client.run("publish --dry-run").arg(folder);
        publish().flag("--exclude", "names.txt").fails_with(&["cannot be listed"]);
        publish().flag("--exclude", "/**/names.txt").ok();
    }
}

#[test]
fn b2261_a_pattern_that_fits_a_name_in_no_code_page_lets_a_zip_go() {
    let net = Net::shared();
    let client = net.newcomer("home");
    client.write("leak/a.zip", zipped_under(b"\x88\xa2\xa0\xad"));
    client.write("leak/Документы/b.zip", zipped_under(b"B\x9brg"));
    let publish = |pattern| client.run("publish --dry-run leak").flag("--exclude", pattern);
    for pattern in ["Олег.pdf", "Müller.txt", "Владимир*", "*Владимир*.doc"] {
        publish(pattern).ok();
    }
    for pattern in ["Ив*", "*ан.txt", "[И]в?н.{txt,md}", "**/a.zip/Иван.txt", "?ørg.*"]
    {
        publish(pattern).fails_with(&["cannot leave out"]);
    }
}

#[test]
fn b2304_a_bare_pattern_lets_files_go_that_hide_nothing() {
    let net = Net::shared();
    let client = net.newcomer("home");
    let mail = attaching("a.docx", &document());
    let header = "Content-Disposition: attachment; filename=\"export.zip\"";
    client.write("leak/README.md", format!("The server answers:\n```\n{header}\n```\n"));
    client
        .write("leak/a.zip", zipped(&[("a.eml", &mail), ("__MACOSX/._a.eml", b"\0\x05\x16\x07")]));
    client.write("leak/a.mbox", [LINE, &mail, LINE, b"X-Mozilla-Status: 0000\n\n\n"].concat());
    client.write("leak/a.docx", document());
    client.write(
        "leak/a.c",
        b"memcmp(start, \"PK\x03\x04\", 4) == 0; /* Is it a zip? */\n".repeat(900),
    );
    client.run("publish --dry-run leak --exclude *.xml").ok();
}

#[test]
fn b5322_a_pattern_may_be_the_path_that_a_shell_completes() {
    let net = Net::shared();
    let client = net.newcomer("home");
    client.write("docs/leak/names/sources.txt", "Ada");
    client.write("docs/leak/memo.txt", "text");
    client.shell("ln -s docs link").ok();
    for (folder, source, pattern) in [
        (".", "docs/leak", "docs/leak/names/sources.txt"),
        (".", "docs/leak", "'docs/*/names/s*'"),
        (".", "docs/leak", "$PWD/link/leak/names/sources.txt"),
        ("docs", "leak", "../docs/leak/names/sources.txt"),
        ("docs/leak/names", "..", "../names/sources.txt"),
    ] {
        let publish = format!("cd {folder}; shelf publish --dry-run {source} --exclude {pattern}");
        let said = client.shell(&publish).ok();
        assert!(said.contains("sources.txt (excluded)"), "{pattern}: {said}");
        assert!(!said.contains("memo.txt (excluded)"), "{pattern}: {said}");
    }
}
