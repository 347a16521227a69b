//! Paths that lead into zips and mail.

use std::io::{Cursor, Write};

use zip::{CompressionMethod, ZipWriter, write::SimpleFileOptions};

use crate::support::{Net, contents, noise};

/// A member whose name starts with "stored" is not compressed.
pub fn zipped(files: &[(&str, &[u8])]) -> Vec<u8> {
    let mut zip = ZipWriter::new(Cursor::new(Vec::new()));
    for (name, content) in files {
        let is_stored = name.starts_with("stored");
        let method =
            if is_stored { CompressionMethod::Stored } else { CompressionMethod::Deflated };
        zip.start_file(*name, SimpleFileOptions::default().compression_method(method)).unwrap();
        zip.write_all(content).unwrap();
    }
    zip.finish().unwrap().into_inner()
}

/// Changes four bytes of the last member's record in the directory.
fn patched(mut zip: Vec<u8>, offset: usize, value: u32) -> Vec<u8> {
    let at = memchr::memmem::rfind(&zip, b"PK\x01\x02").unwrap() + offset;
    zip[at..at + 4].copy_from_slice(&value.to_le_bytes());
    zip
}

#[test]
fn a_zip_is_listed_and_fetched_like_a_folder() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    let mail = b"Content-Type: multipart/mixed; boundary=b\n\n--b\n\nHello\n--b\n\
        Content-Disposition: attachment; filename=sum.txt\n\n12\n--b--\n";
    let (inner, scan) = (zipped(&[("a.eml", mail)]), noise(300_000, 1));
    let outer = zipped(&[
        ("march/Доклад.txt", b"memo"),
        ("march/scans/1", &scan),
        ("march/empty", b""),
        ("packed.ZIP", &inner),
        ("stored.zip", &inner),
    ]);
    client.write("leak/mail/2024.zip", &outer);
    client.write("march/Доклад.txt", "memo");
    client.write("march/scans/1", &scan);
    client.write("march/empty", "");
    let (folder, alone) = (client.publish("leak"), client.publish("leak/mail/2024.zip"));
    for (key, top) in [(&folder, "mail/2024.zip/"), (&alone, "")] {
        let listed = client.run(&format!("list --in {top}march")).input(key).ok();
        assert_eq!(
            listed,
            format!("0\t{top}march/empty\n-\t{top}march/scans/\n4\t{top}march/Доклад.txt\n")
        );
        for (path, content) in [
            ("march/scans/1", &scan[..]),
            ("march/empty", b""),
            ("stored.zip/a.eml", mail),
            ("packed.ZIP/a.eml", mail),
            ("packed.ZIP/a.eml/sum.txt", b"12"),
        ] {
            client.fetch(key, "one").arg("--force").flag("--only", format!("{top}{path}")).ok();
            assert!(client.read("one") == content, "{path}");
        }
        let part = format!("part{}", top.len());
        client.fetch(key, &part).flag("--only", format!("{top}march")).ok();
        assert!(contents(&client.at(&part)) == contents(&client.at("march")));
        client
            .fetch(key, "none")
            .flag("--only", format!("{top}april"))
            .fails_with(&["no such file"]);
    }
    assert_eq!(client.run("list").input(&alone).ok().lines().count(), 7);
    client.fetch(&folder, "whole").flag("--only", "mail/2024.zip").ok();
    assert!(client.read("whole") == outer);
    client.fetch(&folder, "unpacked").flag("--only", "mail/2024.zip/").ok();
    assert_eq!(client.read("unpacked/stored.zip"), inner);
    client
        .fetch(format!("See {}?path=(mail/2024.zip/stored.zip/a.eml).", folder.trim()), "linked")
        .ok();
    assert_eq!(client.read("linked"), mail);
    assert!(client.partials().is_empty());
}

#[test]
fn a_name_that_is_too_long_for_the_disk_is_shortened() {
    let net = Net::shared();
    let (client, long) = (net.publisher("--lane newsroom"), "東".repeat(100));
    client.write("a.zip", zipped(&[(&format!("in/{long}/{long}.txt"), b"memo")]));
    client.fetch(client.publish("a.zip"), "out").flag("--only", "in").ok();
    assert_eq!(client.read(&format!("out/{}/{}.txt", &long[..255], &long[..249])), b"memo");
}

#[test]
fn a_hostile_zip_is_refused_and_leaves_nothing() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    let honest = zipped(&[("a", b"first"), ("b", b"second")]);
    let deep = (0..4).fold(honest.clone(), |inner, _| zipped(&[("z.zip", &inner)]));
    // Its inner zip may grow so much, but is itself packed into a few kilobytes.
    let layers =
        zipped(&[("z.zip", &patched(zipped(&[("stored", &[0; 2 << 20])]), 24, 400 << 20))]);
    let cases = [
        ("escape", zipped(&[("../../escaped", b"")]), "", "leads outside"),
        ("twice", zipped(&[("a", b""), ("./a", b"")]), "", "two entries"),
        ("overlap", patched(honest.clone(), 42, 0), "", "overlap"),
        ("bomb", patched(honest.clone(), 24, 1 << 30), "", "zip bomb"),
        ("layers", layers, "z.zip/stored", "zip bomb"),
        ("checksum", patched(honest.clone(), 16, 0), "", "checksum"),
        ("checksum", patched(honest, 16, 0), "b", "checksum"),
        ("deep", deep, "z.zip/z.zip/z.zip/z.zip/a", "4 zips"),
    ];
    cases.iter().for_each(|(name, zip, ..)| client.write(&format!("leak/{name}.zip"), zip));
    let key = client.publish("leak");
    for (name, _, inside, words) in cases {
        client
            .fetch(&key, "out")
            .flag("--only", format!("{name}.zip/{inside}"))
            .fails_with(&[words]);
        assert!(!client.at("out").exists() && client.partials().is_empty(), "{name}");
    }
    client.fetch(&key, "out").flag("--only", "deep.zip/z.zip/z.zip/z.zip/z.zip").ok();
}
