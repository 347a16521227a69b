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

/// An access list as Linux stores it, which lets one more user read.
fn access_list(group: u16) -> Vec<u8> {
    let entries =
        [(1_u16, 6_u16, -1_i32), (2, 4, 61_001), (4, group, -1), (16, 4, -1), (32, 0, -1)];
    let entries = entries.iter().flat_map(|(tag, rights, id)| {
        [&tag.to_le_bytes()[..], &rights.to_le_bytes(), &id.to_le_bytes()].concat()
    });
    2_u32.to_le_bytes().into_iter().chain(entries).collect()
}

#[test]
fn replacing_a_file_lets_in_nobody_whom_access_lists_kept_out() {
    const OWN: &str = "system.posix_acl_access";
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    client.write("memo", "new");
    client.write("key", client.publish("memo"));
    let set = |name, list, bytes: Vec<u8>| {
        rustix::fs::setxattr(client.at(name), list, &bytes, rustix::fs::XattrFlags::empty())
    };
    let mode = |name: &str| client.at(name).metadata().unwrap().permissions().mode() & 0o777;

    client.write("listed", "old");
    set("listed", OWN, access_list(0)).unwrap();
    client.shell("umask 022; shelf fetch --force -o listed <key").ok();
    assert_eq!(mode("listed"), 0o600);

    client.write("shared/unlisted", "old");
    fs::set_permissions(client.at("shared/unlisted"), fs::Permissions::from_mode(0o640)).unwrap();
    set("shared", "system.posix_acl_default", access_list(4)).unwrap();
    client.shell("umask 022; shelf fetch --force -o shared/unlisted <key").ok();
    assert_eq!(mode("shared/unlisted"), 0o640);
    assert!(rustix::fs::getxattr(client.at("shared/unlisted"), OWN, &mut [0; 256]).is_err());
}

#[test]
fn force_replaces_a_file_that_its_owner_may_not_read() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    client.write("memo", "new");
    client.write("key", client.publish("memo"));
    client.run("client stop").ok();
    let is_root = rustix::process::geteuid().is_root();
    let lesser = if is_root { "setpriv --bounding-set=-dac_override,-dac_read_search" } else { "" };
    client.shell(&format!("{lesser} {}", client.shell_line("shelf client start"))).ok();
    for mode in [0o200, 0o000] {
        let set_mode =
            |mode| fs::set_permissions(client.at("out"), PermissionsExt::from_mode(mode));
        client.write("out", "old");
        set_mode(mode).unwrap();
        client.shell("umask 022; shelf fetch --force -o out <key").ok();
        assert_eq!(client.at("out").metadata().unwrap().permissions().mode() & 0o777, mode);
        set_mode(0o600).unwrap();
        assert_eq!(client.read("out"), b"new");
    }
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
