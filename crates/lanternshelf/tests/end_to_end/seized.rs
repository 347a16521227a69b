//! What is left on real disks after publishes, errors and crashes, at the loudest log level (P5).

use std::{
    collections::BTreeSet,
    fs,
    io::Write,
    net::TcpStream,
    os::unix::fs::{FileExt, PermissionsExt},
    path::{Path, PathBuf},
};

use data_encoding::HEXLOWER;
use memchr::memmem;
use shelf_admin::volunteer::Folder;
use shelf_format::{FileKey, looks_random};

use crate::support::{Net, eventually, is_alive};

const SERVERS: usize = 12;
const SENTENCE: &str = "The minister met the lobbyist on Tuesday. ";
const FILE_NAME: &str = "minister-memo.txt";
/// Far fewer than the hundreds of requests that each server answers here.
const LOG_LINES_MAX: usize = 20;

fn files_in(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.is_file()).collect()
}

/// What is wrong with a seized folder, if anything.
fn examine(folder: &Path, secrets: &[Vec<u8>]) -> Result<(), String> {
    for path in files_in(folder) {
        let (name, bytes) = (path.file_name().unwrap().to_str().unwrap(), fs::read(&path).unwrap());
        let lines = || bytes.split(|byte| *byte == b'\n').count();
        let fault = match name {
            _ if secrets.iter().any(|it| memmem::find(&bytes, it).is_some()) => "holds a secret",
            "blocks" if !bytes.chunks_exact(1 << 16).all(looks_random) => "is not noise",
            _ if name.ends_with(".log") && lines() > LOG_LINES_MAX => "has a line per request",
            // Clients dial from there, and no server has that address.
            "server.log" if memmem::find(&bytes, b"127.0.0.1").is_some() => "names a client",
            _ if name.starts_with("core") => "is a core dump",
            "identity.key" | "secret" | "pass" if mode(&path) != 0o600 => "is open to others",
            _ => continue,
        };
        return Err(format!("{} {fault}", path.display()));
    }
    Ok(())
}

fn mode(path: &Path) -> u32 {
    path.metadata().unwrap().permissions().mode() & 0o777
}

fn assert_dumps_nothing(pid: u32) {
    let limits = fs::read_to_string(format!("/proc/{pid}/limits")).unwrap();
    let core = limits.lines().find(|line| line.starts_with("Max core")).unwrap();
    assert_eq!(core.split_whitespace().skip(4).take(2).collect::<Vec<_>>(), ["0", "0"]);
    let filter = fs::read_to_string(format!("/proc/{pid}/coredump_filter")).unwrap();
    assert_eq!(filter.trim(), "00000000");
}

/// Garbage at the door, rot on the disk and a crash, each on one server.
fn cause_errors(net: &Net) {
    let listen = Folder::new(net.server(0)).settings().unwrap().listen;
    for _ in 0..2 * LOG_LINES_MAX {
        // The server may hang up first.
        let _ = TcpStream::connect(listen).unwrap().write_all(SENTENCE.as_bytes());
    }
    let blocks = fs::OpenOptions::new().write(true).open(net.server(1).join("blocks")).unwrap();
    for offset in (1 << 16..blocks.metadata().unwrap().len() - (1 << 16)).step_by(1 << 16) {
        blocks.write_all_at(&(offset * 0x9e37).to_le_bytes()[1..5], offset).unwrap();
    }
    let pid = net.server_pid(2);
    crate::support::kill(pid);
    eventually("the server ends", || !is_alive(pid));
}

#[test]
fn seized_folders_hold_noise_and_name_nothing() {
    let net =
        Net::up_with("--servers 12 --capacity 24MiB", |up| up.env("LANTERNSHELF_LOG", "trace"));
    let home = net.publisher("--lane newsroom");
    let (text, zeros) = (net.fresh_path().with_file_name(FILE_NAME), net.fresh_path());
    fs::write(&text, SENTENCE.repeat(15_000)).unwrap();
    fs::write(&zeros, vec![0; 600_000]).unwrap();
    let keys = [&text, &zeros, &text].map(|file| home.publish(file));
    let roots = keys.each_ref().map(|key| FileKey::find(key).unwrap().root_span().stack);
    assert_ne!(roots[0], roots[2], "a second publish of a file must not match the first");

    [home.pid(), net.server_pid(2)].into_iter().for_each(assert_dumps_nothing);
    cause_errors(&net);
    for (key, file) in keys.iter().zip([&text, &zeros, &text]) {
        home.assert_fetches(key, file);
    }
    home.fetch(&keys[0][..100], net.fresh_path()).fails_with(&["key"]);
    net.fault("kill", (0..SERVERS).filter(|index| *index != 2));

    let mut stripes = BTreeSet::new();
    for index in 0..SERVERS {
        let scan = Folder::new(net.server(index)).scan(|_, block| {
            assert!(looks_random(&block.data), "even the server's key shows only noise");
            stripes.insert(block.address.stripe);
        });
        scan.unwrap();
    }
    assert!(roots.iter().flat_map(|root| root.stripes()).all(|name| stripes.contains(name)));
    let names =
        stripes.iter().flat_map(|it| [it.0[..8].into(), HEXLOWER.encode(&it.0[..6]).into()]);
    let words = [SENTENCE, FILE_NAME].into_iter().chain(keys.iter().map(|it| &it[..40]));
    let secrets: Vec<Vec<u8>> = names.chain(words.map(Vec::from)).collect();
    let stewards = (0..3).map(|index| net.dir().join(format!("stewards/{index}")));
    for folder in (0..SERVERS).map(|index| net.server(index)).chain(stewards) {
        examine(&folder, &secrets).unwrap();
    }
    examine(&home.path, &secrets).unwrap();

    // The controls: folders that each leak in one way.
    let log = format!("served {}\n", HEXLOWER.encode(&roots[0].stripes()[0].0));
    for (name, content) in [
        ("server.log", log.into_bytes()),
        ("server.log", "served a block\n".repeat(100).into_bytes()),
        ("server.log", "127.0.0.1:5000 connected".into()),
        ("blocks", vec![0; 1 << 16]),
        ("blocks", [fs::read(net.file(1 << 20)).unwrap(), SENTENCE.into()].concat()),
    ] {
        let leaky = net.fresh_path();
        fs::create_dir(&leaky).unwrap();
        fs::write(leaky.join(name), content).unwrap();
        examine(&leaky, &secrets).unwrap_err();
    }
}

#[test]
fn secrets_print_only_their_type() {
    let key = shelf_net::identity::Identity::from_seed([0xab; 32]);
    let (pass, store) =
        (shelf_format::Pass::from_seed([0xab; 32]), shelf_store::StoreKey::derive(&key));
    assert_eq!(format!("{key:?} {pass:?} {store:?}"), "SigningKey Pass(SigningKey) StoreKey");
}
