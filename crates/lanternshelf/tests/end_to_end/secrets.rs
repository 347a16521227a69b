//! Our own secrets get no key, wherever they lie in a source.

use std::{
    io::{Cursor, Write},
    path::Path,
};

use data_encoding::BASE64_MIME;
use shelf_client::Progress;
use shelf_format::{Pass, feed::FeedSecret};
use shelf_sdk::source::Source;
use zip::{CompressionMethod, ZipWriter, write::SimpleFileOptions};

use crate::support::{Home, Net, embedded, noise};

const SAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../unpack/tests/samples");

pub fn zipped(members: &[(&str, &[u8])]) -> Vec<u8> {
    zipped_by(CompressionMethod::DEFLATE, members)
}

fn zipped_by(method: CompressionMethod, members: &[(&str, &[u8])]) -> Vec<u8> {
    // As to a pipe, so that the sizes follow the members.
    let mut zip = ZipWriter::new_stream(Cursor::new(Vec::new()));
    for (name, bytes) in members {
        let options = SimpleFileOptions::default().compression_method(method);
        zip.start_file(*name, options).unwrap();
        zip.write_all(bytes).unwrap();
    }
    zip.finish().unwrap().into_inner().into_inner()
}

fn mailbox(attachment: &[u8]) -> String {
    let start = "From a@example.org\nFrom: a@example.org\n";
    let encoded = BASE64_MIME.encode(attachment);
    format!(
        "{start}\nA tip.\n\n{start}Content-Transfer-Encoding: base64\n\n{encoded}\n{start}\nEnd.\n"
    )
}

/// Writes `text` into each kind of source, and gives their names.
fn hide(client: &Home, text: &str) -> [&'static str; 8] {
    // Repeated words make sure that it is packed, and not stored.
    let note = format!("{}\n{text}\n", "Here it is. ".repeat(50));
    let (photo, (first, second)) = (noise(300_000, 1), text.split_at(30));
    let zip = zipped(&[("photo", &photo), ("note", note.as_bytes())]);
    client.write("late", [&photo, note.as_bytes()].concat());
    client.write("wrapped", format!("> {first}\r\n> {second}\r\n"));
    client.write("zip", &zip);
    client.write("nested", zipped(&[("inner.zip", &zip)]));
    client.write("mailbox", mailbox(&zip));
    client.write("project/a", &photo);
    client.write("project/b", &note);
    client.shell("tar --sort=name -czf tgz project; gzip <project/b >gz").ok();
    client.shell("tar -cf tar project/a gz").ok();
    ["late", "wrapped", "zip", "nested", "mailbox", "tgz", "gz", "tar"]
}

#[test]
fn a_secret_is_refused_at_any_offset_wrapped_or_packed_in_a_file_or_a_pipe() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    for secret in [
        Pass::rationed([1; 32]).expose_text().to_string(),
        FeedSecret::new([2; 32], "News").unwrap().expose_text().to_string(),
        std::fs::read_to_string(net.server(1).join("identity.key")).unwrap(),
    ] {
        for name in hide(&client, &secret) {
            client.run("publish --yes").arg(name).fails_with(&[name, "secrets"]);
            client.shell(&format!("cat {name} | shelf publish --yes -")).fails_with(&["secrets"]);
        }
        client.write("leak/sub/bundle", client.read("zip"));
        client.run("publish --yes leak").fails_with(&["bundle", "secrets"]);
    }
}

#[test]
fn a_folder_is_refused_with_an_older_key_anywhere_in_it_unless_that_file_is_allowed() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    client.write("leak/memo", "names a source");
    let first = client.publish("leak");
    client.write("first.key", &first);
    client.write("leak/memo", "names nobody");
    client.write("second.key", client.run("publish --yes --base first.key leak").ok());

    let (start, rest) = first.split_at(70);
    client.write("page.html", format!("<span lang=en>{start}</span><span lang=de>{rest}"));
    let names = hide(&client, &first);
    let encoded = BASE64_MIME.encode(first.as_bytes());
    client.write(
        "unquoted",
        format!(
            "From a\nFrom: a@example.org\nContent-Type: multipart/mixed; boundary=b\n\n--b\n\n\
         From me\nto you\n--b\nContent-Transfer-Encoding: base64\n\n{encoded}--b--\n"
        ),
    );
    client.write(first.trim(), "");
    for name in names.into_iter().chain(["page.html", "unquoted", first.trim()]) {
        client.write(&format!("leak/{name}"), client.read(name));
        for flags in ["--base second.key", "--no-index", ""] {
            client.run(&format!("publish --yes leak {flags}")).fails_with(&[name, "holds a key"]);
        }
        std::fs::remove_file(client.at(&format!("leak/{name}"))).unwrap();
    }
    client.shell("cp zip wrapped leak").ok();
    let allowing = "publish --yes --base second.key leak --allow-keys-in wrapped";
    client.run(allowing).fails_with(&["zip", "holds a key"]);
    client.run(allowing).flag("--allow-keys-in", "zip").ok();
    client.run("publish --dry-run leak --allow-keys-in wrapped --allow-keys-in zip").ok();
}

#[test]
fn no_article_file_or_pipe_lets_a_key_out_unless_it_is_named() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    client.write("story/memo", "names a source");
    let first = client.publish("story");
    client.write("story/index.md", format!("See [part one]({})", first.trim()));
    for source in ["story", "story/index.md"] {
        client.run("publish --yes").arg(source).fails_with(&["index.md", "holds a key"]);
        let said = client.run("publish --dry-run --allow-keys-in story/index.md").arg(source).ok();
        assert!(said.contains("earlier edition's:\n  index.md"), "{said}");
    }
    let (start, rest) = first.split_at(70);
    client.write("page.html", format!("<span lang=en>{start}</span><span lang=de>{rest}"));
    client.run("publish --yes page.html").fails_with(&["holds a key"]);
    for name in hide(&client, &first) {
        client.run("publish --yes").arg(name).fails_with(&[name, "holds a key"]);
        client
            .shell(&format!("cat {name} | shelf publish --yes -"))
            .fails_with(&["--allow-keys-in"]);
    }
    client.run("publish --yes story/memo").flag("--name", first.trim()).fails_with(&["the name"]);
    client.run("publish --yes --allow-keys-in zip zip").ok();
    client.run("publish --yes --allow-keys-in *").flag("--exec", "cat").arg("zip").ok();
}

#[test]
fn b2244_b2300_a_key_is_found_in_a_bounce_and_between_bare_returns() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    client.write("memo", "names a source");
    let encoded = data_encoding::BASE64.encode(client.publish("memo").as_bytes());
    let mail = format!("From: a@example.org\nContent-Transfer-Encoding: base64\n\n{encoded}\n");
    client.write("bounce/a.eml", format!("From: daemon@example.org\n\nNo such mailbox.\n\n{mail}"));
    client.write("returns/a.eml", mail.replace('\n', "\r"));
    for folder in ["bounce", "returns"] {
        client.run(&format!("publish --dry-run {folder}")).fails_with(&["holds a key"]);
    }
}

fn uuencoded(bytes: &[u8]) -> String {
    let mut rules = data_encoding::Specification::new();
    rules.symbols.extend(std::iter::once('`').chain('!'..='_'));
    let digits = rules.encoding().unwrap();
    let line = |it: &[u8]| format!("{}{}\n", char::from(b' ' + it.len() as u8), digits.encode(it));
    format!("begin 644 p.txt\n{}`\nend\n", String::from_iter(bytes.chunks(45).map(line)))
}

#[test]
fn b2440_a_pass_is_refused_between_tags_or_encoded_even_where_keys_are_allowed() {
    let net = Net::shared();
    let client = net.newcomer("home");
    let pass = Pass::rationed([1; 32]).expose_text().to_string();
    for (text, is_secret) in [(pass.clone(), true), (pass.replace("shelf", "shell"), false)] {
        let (start, rest) = text.split_at(40);
        let (uuencoded, base64) = (uuencoded(text.as_bytes()), BASE64_MIME.encode(text.as_bytes()));
        let mail =
            |encoding, body| format!("From: a@b\nContent-Transfer-Encoding: {encoding}\n\n{body}");
        let check = |source: &str| {
            let publish = client.run("publish --dry-run --allow-keys-in *").arg(source);
            if is_secret { publish.fails_with(&["holds one of"]) } else { publish.ok() }
        };
        // Only the reader of HTML sees this one.
        client.write("entity/a.html", format!("&#115;{}", &text[1..]));
        check("entity");
        for (name, written) in [
            ("a.html", format!("<div>{start}</div><div class=a>{rest}</div>")),
            ("b.eml", mail("x-uuencode", &uuencoded)),
            ("c.eml", mail("7bit", &uuencoded).replace('\n', "\r\n")),
            ("d.txt", format!("begin-base64 644 p.txt\n{base64}====\n")),
            ("e.json", serde_json::json!([mail("base64", &base64)]).to_string()),
            (
                "f.ics",
                format!("ATTACH;ENCODING=BASE64;VALUE=BINARY:{}", base64.replace('\n', "\n ")),
            ),
        ] {
            client.write(name, written);
            client.shell(&format!("tar -czf {name}.tgz {name}")).ok();
            check(name);
            check(&format!("{name}.tgz"));
        }
    }
}

#[test]
fn b2660_a_pass_is_refused_in_base_64_that_is_quoted_or_pasted() {
    let net = Net::shared();
    let client = net.newcomer("home");
    let pass = Pass::rationed([1; 32]).expose_text().to_string();
    for (text, is_secret) in [(pass.clone(), true), (pass.replace("shelf", "shell"), false)] {
        let lines = BASE64_MIME.encode(text.as_bytes());
        let reply = format!("From: a@b\nSubject: Re\n\n> {}", lines.replace('\n', "\n> "));
        let paragraphs = lines.replace("\r\n", "</w:t></w:r></w:p><w:p><w:r><w:t>");
        let xml = format!("<w:document><w:p><w:r><w:t>{paragraphs}</w:t></w:r></w:p></w:document>");
        let members =
            [("[Content_Types].xml", &b"<Types/>"[..]), ("word/document.xml", xml.as_bytes())];
        client.write("pasted.docx", zipped(&members));
        client.write("long.eml", format!("{reply}{}", "\n> Some words.".repeat(300_000)));
        client.write("short.eml", reply);
        let data = data_encoding::BASE64URL.encode(text.as_bytes());
        client.write("gmail.json", serde_json::json!({"body": {"data": data}}).to_string());
        for name in ["pasted.docx", "long.eml", "short.eml", "gmail.json"] {
            let publish = client.run("publish --dry-run").arg(name);
            let _ = if is_secret { publish.fails_with(&["holds one of"]) } else { publish.ok() };
        }
    }
}

#[test]
fn a_secret_is_refused_in_a_part_that_is_too_large_for_memory() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    let long = [&vec![b'.'; 50 << 20], Pass::rationed([1; 32]).expose_text().as_bytes()].concat();
    client.write("zip", zipped(&[("long", &long)]));
    client.run("publish --yes zip").fails_with(&["secrets"]);
    client.run("publish --yes").flag("--exec", "cat").arg("zip").fails_with(&["secrets"]);
}

#[test]
fn a_source_that_only_mentions_a_secret_is_published_whole() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    let mention =
        "A pass starts with shelfpass1, and it must stay on the disk of its owner, for good.";
    for name in hide(&client, mention) {
        client.run("publish --dry-run").arg(name).ok();
        let key = client.shell(&format!("cat {name} | shelf publish --yes -")).ok();
        client.assert_fetches(&key, &client.at(name));
    }
}

#[test]
fn copies_of_a_homes_secret_and_tokens_are_refused_and_a_refused_pipe_costs_nothing() {
    let net = Net::up("--servers 12 --capacity 47MiB");
    let (pass, client) = (net.fresh_path(), net.newcomer("home"));
    net.testnet("pass --allowance 3MiB").flag("--output", &pass).ok();
    client.start("--lane newsroom").flag("--pass", &pass).ok();
    for name in ["secret", "saved-tokens"] {
        client.write("backup/copy", client.read(&format!("home/{name}")));
        client.shell("tar -cf tar backup; tar -czf tgz backup").ok();
        client.shell("echo a header | cat - backup/copy >joined").ok();
        for source in ["backup", "tar", "tgz", "- <backup/copy", "- <tar", "joined"] {
            client.shell(&format!("shelf publish --yes {source}")).fails_with(&["secrets"]);
        }
    }

    // Slowly, so that the client could not see their ends by looking ahead.
    client.write("part", noise(1 << 20, 1));
    client.write("rest", noise(2 << 20, 2));
    let exec = |line: &str| client.run("publish --yes").flag("--exec", "sh").arg("-c").arg(line);
    exec("cat rest; sleep 4; cat part").fails_with(&["allowance"]);
    exec("cat rest; sleep 4; exit 3").fails_with(&["sh failed"]);
    exec("cat /dev/urandom").fails_with(&["whole allowance"]);
    assert_eq!(client.status()["allowance"]["left_bytes"], 3 << 20);
    client.assert_fetches(&exec("cat part").ok(), &client.at("part"));
}

#[test]
fn a_secret_is_refused_in_a_large_archive_inside_another() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    let note = format!("{}{}", "Here it is. ".repeat(50), *Pass::rationed([1; 32]).expose_text());
    let mut inner = ZipWriter::new_stream(Cursor::new(Vec::new()));
    let stored = SimpleFileOptions::default().compression_method(CompressionMethod::Stored);
    inner.start_file("long", stored).unwrap();
    inner.write_all(&vec![b'.'; 50 << 20]).unwrap();
    inner.start_file("note.zip", stored).unwrap();
    inner.write_all(&zipped(&[("note", note.as_bytes())])).unwrap();
    client
        .write("zip", zipped(&[("inner.zip", &inner.finish().unwrap().into_inner().into_inner())]));
    client.run("publish --dry-run zip").fails_with(&["secrets"]);
    client.shell("cat zip | shelf publish --yes -").fails_with(&["secrets"]);
}

#[test]
fn a_secret_is_refused_at_the_end_of_a_large_mail_or_pdf_in_a_pipe_or_an_archive() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    for name in ["note.eml", "note.pdf"] {
        let sample = std::fs::read(Path::new(SAMPLES).join(name)).unwrap();
        let first_line = sample.split_inclusive(|byte| *byte == b'\n').next().unwrap();
        client.write("long", [first_line, b"\n", &b"% ...\n".repeat(9 << 20), &sample].concat());
        client.shell("tar -czf tgz long; shelf publish --dry-run tgz").fails_with(&["secrets"]);
        client.shell("cat long | shelf publish --yes -").fails_with(&["secrets"]);
    }
}

#[test]
fn a_secret_is_refused_in_archives_that_the_check_for_details_does_not_open() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    for sample in std::fs::read_dir(SAMPLES).unwrap() {
        let sample = std::fs::read(sample.unwrap().path()).unwrap();
        client.write("plain", &sample);
        client.write("zip", zipped(&[("inner", &sample)]));
        client.write("joined", [&noise(5000, 1)[..], &sample].concat());
        for name in ["plain", "zip", "joined"] {
            client.run("publish --dry-run").arg(name).fails_with(&["secrets"]);
            client.shell(&format!("cat {name} | shelf publish --yes -")).fails_with(&["secrets"]);
        }
    }
}

#[test]
fn a_secret_is_refused_where_the_first_search_gives_up() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    let note = format!("{}{}", "Here it is. ".repeat(50), *Pass::rationed([1; 32]).expose_text());
    // Its list of members is too long to be read.
    let names = Vec::from_iter((0..5000).map(|number| format!("{number:01000}")));
    let members = names.iter().map(|name| (&name[..], &b""[..])).chain([("note", note.as_bytes())]);
    client.write("many", zipped(&Vec::from_iter(members)));
    // It unpacks to more than its size earns.
    client.write("note", &note);
    client.shell("truncate -s 400M blank; tar -cz blank note | gzip >deep").ok();
    for name in ["many", "deep"] {
        client.run("publish --dry-run").arg(name).fails_with(&["holds one of"]);
        client.shell(&format!("cat {name} | shelf publish --yes -")).fails_with(&["holds one of"]);
    }
}

#[test]
fn an_app_needs_no_call_of_its_own_to_refuse_a_packed_secret() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    let names = hide(&client, &Pass::rationed([1; 32]).expose_text());
    let mut paths = Vec::from(names.map(|name| client.at(name)));
    let home = client.hand_over();
    client.write("backup/copy", *home.secret().unwrap());
    client.shell("tar -czf backup.tgz backup").ok();
    paths.extend(["backup/copy", "backup.tgz"].map(|name| client.at(name)));
    embedded(home, async |service| {
        for path in paths {
            let pipe = Source::output_of("cat".into(), vec![path.clone().into()]);
            // The survey itself refuses those that are not packed.
            for source in Source::survey(&path, false).into_iter().chain([pipe]) {
                let refusal = service.publish_source(source.into(), &Progress::default()).await;
                assert!(refusal.is_err_and(|it| it.to_string().contains("secrets")), "{path:?}");
            }
        }
    });
}

#[test]
fn a_copy_of_an_earlier_versions_secret_is_refused() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    let secret = shelf_sdk::home::Home::at(&client.path).unwrap().secret().unwrap();
    let publish = |name: &str, bytes: &[u8]| {
        client.shell("rm -rf backup").ok();
        client.write(&format!("backup/{name}"), bytes);
        client.write("zip", zipped(&[(&format!("backup/{name}"), bytes)]));
        client.shell("tar -cf tar backup; tar -czf tgz backup").ok();
        ["backup", "zip", "tar", "tgz", "- <tgz"]
            .map(|source| client.shell(&format!("shelf publish --yes {source}")))
    };
    // This home's under any name, and another home's under its own.
    for (name, bytes) in [("copy", &secret[..]), ("secret", &noise(32, 1))] {
        publish(name, bytes).into_iter().for_each(|run| drop(run.fails_with(&["secrets"])));
    }
    client.write("copy", *secret);
    client.shell("cat copy | shelf publish --yes -").fails_with(&["secrets"]);
    for (name, bytes) in [("copy", &noise(32, 1)[..]), ("secret", &[b'a'; 32])] {
        publish(name, bytes).into_iter().for_each(|run| drop(run.ok()));
    }
}

#[test]
fn a_homes_files_are_refused_in_an_archive_that_shows_no_members_start() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    let stored = include_bytes!("stored/0.4.zip");
    let mut stored = zip::ZipArchive::new(Cursor::new(stored)).unwrap();
    let [tokens, ledger] = ["home/saved-tokens", "stewards/0/passes.ledger"].map(|name| {
        let mut bytes = Vec::new();
        std::io::copy(&mut stored.by_name(name).unwrap(), &mut bytes).unwrap();
        bytes
    });
    let secret = shelf_sdk::home::Home::at(&client.path).unwrap().secret().unwrap().to_vec();
    let publish = |bytes: &[u8]| {
        let other = "Here it is. ".repeat(50);
        client.write("cpio", [other.as_bytes(), bytes, other.as_bytes()].concat());
        client.write("zip", zipped_by(CompressionMethod::STORE, &[("copy", bytes)]));
        client.shell("gzip <cpio >solid").ok();
        ["cpio", "solid", "- <cpio", "- <solid", "- <zip"]
            .map(|source| client.shell(&format!("shelf publish --yes {source}")))
    };
    for bytes in [&tokens, &ledger, &secret] {
        publish(bytes).into_iter().for_each(|run| drop(run.fails_with(&["holds one of"])));
    }
    publish(&noise(tokens.len(), 1)).into_iter().for_each(|run| drop(run.ok()));
}

#[test]
fn a_secret_gets_no_key_under_any_number_of_layers() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    let prose = "Here it is. ".repeat(50);
    let mut layers = [prose.clone() + &Pass::rationed([1; 32]).expose_text(), prose.clone()]
        .map(String::into_bytes);
    for depth in 1..=24 {
        // The prose makes sure that each layer is packed, and not stored.
        layers = layers.map(|it| zipped(&[("inner", &[&it, prose.repeat(9).as_bytes()].concat())]));
        client.write("secret.zip", &layers[0]);
        client.write("sound.zip", &layers[1]);
        let words = if depth <= 12 { "holds one of" } else { "secrets" };
        client.run("publish --dry-run secret.zip").fails_with(&[words]);
        client.shell("shelf publish --yes - <secret.zip").fails_with(&[words]);
        if depth == 12 {
            client.run("publish --dry-run sound.zip").ok();
            client.shell("shelf publish --yes - <sound.zip").ok();
        }
    }
}

#[test]
fn a_secret_is_refused_as_a_title_or_a_feeds_name() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    let (feed, pass) = (client.at("feed"), Pass::rationed([1; 32]).expose_text());
    crate::feeds::create(&feed, "Lantern");
    crate::feeds::post(&client, &feed, &pass, &client.publish(net.file(100)))
        .fails_with(&["secrets"]);
    let create = crate::support::program("feed create").flag("--output", client.at("other"));
    create.flag("--name", &*pass).fails_with(&["secrets"]);
}

#[test]
#[should_panic(expected = "B20:")]
fn known_bug_b20_a_secret_is_refused_in_an_archive_of_any_method() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    let unopened = Path::new(SAMPLES).with_file_name("ppmd.7z");
    assert!(
        client.run("publish --yes").arg(unopened).output().stdout.is_empty(),
        "B20: it got a key"
    );
}

#[test]
#[should_panic(expected = "B97:")]
fn known_bug_b97_another_homes_secret_from_0_4_is_refused_under_any_name() {
    let net = Net::shared();
    let (client, other) = (net.publisher("--lane newsroom"), net.reader(""));
    client.write("copy", *shelf_sdk::home::Home::at(&other.path).unwrap().secret().unwrap());
    assert!(client.run("publish --yes copy").output().stdout.is_empty(), "B97: it got a key");
}
