//! What a fetch leaves on the disk.

use std::{fs, os::unix::fs::PermissionsExt};

use crate::support::{Net, contents, noise};

#[test]
fn the_output_has_the_callers_umask_and_is_never_wider_than_what_it_replaces() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    client.write("leak/sub/memo", "text");
    client.write("file-key", client.publish("leak/sub/memo"));
    client.write("folder-key", client.publish("leak"));
    let mode = |name: &str| client.at(name).metadata().unwrap().permissions().mode() & 0o777;

    client.shell("umask 077; shelf fetch -o private <file-key").ok();
    client.shell("umask 002; shelf fetch -o shared <file-key").ok();
    assert_eq!(["private", "shared"].map(mode), [0o600, 0o664]);
    client.shell("umask 022; shelf fetch --force -o private <file-key").ok();
    client.shell("umask 077; shelf fetch --force -o shared <file-key").ok();
    assert_eq!(["private", "shared"].map(mode), [0o600, 0o600]);
    client.shell("umask 027; shelf fetch -o copy <folder-key").ok();
    assert_eq!(["copy", "copy/sub", "copy/sub/memo"].map(mode), [0o750, 0o750, 0o640]);

    client.shell("shelf fetch --output - <file-key").fails_with(&["standard output"]);
    assert!(!client.at("-").exists());
}

#[test]
fn only_takes_a_subfolder() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    for (seed, name) in ["a", "b/c/d", "b/e", "b2/f", "g"].into_iter().enumerate() {
        client.write(&format!("leak/{name}"), noise(50_000, seed as u64));
    }
    fs::create_dir(client.at("leak/b/empty")).unwrap();
    let key = client.publish("leak");
    for (copy, part) in ["b", "b/c/", "b/empty"].into_iter().enumerate() {
        client.fetch(&key, copy.to_string()).flag("--only", part).ok();
        let original = contents(&client.at("leak").join(part));
        assert!(contents(&client.at(&copy.to_string())) == original, "{part}");
    }
    assert!(client.partials().is_empty());
}
