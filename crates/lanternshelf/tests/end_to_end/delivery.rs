//! A save gives exactly the bytes that were asked for, on the disk, or an error and nothing.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use shelf_net::records::RecordFile;
use shelf_runtime::RecordsAt;
use shelf_sdk::{FileKey, Progress, Service, saving::Destination};

use crate::support::{
    Home, Net, contents, eventually,
    failing_disk::{Call, Disk, with_failing_disk},
    noise,
};

/// Runs `test` with the client in this process, and an empty folder on a disk that can fail.
fn on_failing_disk(
    client: &Home,
    test: impl AsyncFnOnce(Arc<Service>, &Path, &Mutex<Disk>) + Send,
) {
    let (home, root) = (client.hand_over(), client.at("disk"));
    fs::create_dir(&root).unwrap();
    with_failing_disk(&root, |disk| {
        crate::support::embedded(home, async |service| test(service, &root, disk).await);
    });
}

/// The files at or below `path`.
fn files(path: &Path) -> Vec<PathBuf> {
    if path.is_file() {
        return vec![path.into()];
    }
    contents(path).into_iter().filter_map(|(name, bytes)| bytes.map(|_| path.join(name))).collect()
}

fn is_same(a: &Path, b: &Path) -> bool {
    if a.is_file() { fs::read(a).ok() == fs::read(b).ok() } else { contents(a) == contents(b) }
}

/// Fails each call of a save in turn, and repeats the save each time.
fn fail_each_call(only: Option<&str>, fill: impl Fn(&Home)) {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    fill(&client);
    let key = FileKey::find(&client.publish("leak")).unwrap();
    let original = client.at("leak").iter().chain(only.map(AsRef::as_ref)).collect::<PathBuf>();
    on_failing_disk(&client, async |service, root, disk| {
        let output = root.join("copy");
        let to = Destination { only: only.map(Into::into), ..Destination::new(&output) };
        for call in [Call::Write, Call::Close, Call::Flush, Call::Rename] {
            for number in 0.. {
                disk.lock().reset();
                disk.lock().fault = Some((call, number));
                let first = service.save(&key, to.clone(), &Progress::default()).await;
                let has_failed = disk.lock().fault.take().is_none();
                assert_eq!(first.is_err(), has_failed, "{call:?} {number}: {first:?}");
                if let Err(error) = first {
                    assert!(error.to_string().contains("Input/output"), "{call:?}: {error}");
                    assert!(!output.exists(), "{call:?} {number} left something under the name");
                    service.save(&key, to.clone(), &Progress::default()).await.unwrap();
                }
                assert!(is_same(&original, &output), "{call:?} {number} gave other bytes");
                for file in files(&output) {
                    assert!(disk.lock().holds(&file), "{call:?} {number}: the disk lacks {file:?}");
                }
                assert_eq!(root.read_dir().unwrap().count(), 1);
                fs::remove_dir_all(&output).or_else(|_| fs::remove_file(&output)).unwrap();
                if !has_failed {
                    assert!(number > 0, "no {call:?} was seen");
                    break;
                }
            }
        }
    });
}

fn write_files(client: &Home, count: u64, size: usize) {
    client.write("leak/sub/empty", "");
    for number in 0..count {
        client.write(&format!("leak/sub/{number}"), noise(size, number));
    }
}

#[test]
fn a_file_survives_the_failure_of_each_write_close_flush_and_rename() {
    fail_each_call(None, |client| client.write("leak", noise(100_000, 1)));
}

#[test]
fn a_folder_survives_the_failure_of_each_write_close_flush_and_rename() {
    fail_each_call(None, |client| write_files(client, 7, 12_000));
}

#[test]
fn a_subfolder_survives_the_failure_of_each_write_close_flush_and_rename() {
    fail_each_call(Some("sub"), |client| write_files(client, 3, 40_000));
}

/// Enough files to be flushed all at once, where the disk allows it.
#[test]
fn many_files_survive_the_failure_of_each_write_close_flush_and_rename() {
    fail_each_call(None, |client| {
        write_files(client, 6, 1000);
        (0..60).for_each(|number| client.write(&format!("leak/{number}"), ""));
    });
}

#[test]
fn one_of_several_saves_gets_a_name_on_a_disk_whose_renames_all_replace() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    let memos = ["one", "two", "three"];
    let keys = memos.map(|memo| {
        client.write(memo, memo);
        FileKey::find(&client.publish(memo)).unwrap()
    });
    on_failing_disk(&client, async |service, root, disk| {
        disk.lock().is_simple = true;
        let (to, progress) = (Destination::new(root.join("memo")), Progress::default());
        let saves = keys.iter().map(|key| service.save(key, to.clone(), &progress));
        let outcomes = futures::future::join_all(saves).await;
        let saved = memos.iter().zip(&outcomes).filter(|(_, outcome)| outcome.is_ok());
        let saved: Vec<_> = saved.map(|(memo, _)| *memo).collect();
        assert_eq!(saved, [fs::read_to_string(&to.path).unwrap()]);
        for error in outcomes.into_iter().filter_map(Result::err) {
            assert!(error.to_string().contains("already exists"), "{error}");
        }
    });
}

#[test]
#[should_panic(expected = "B19:")]
fn known_bug_b19_another_programs_new_file_is_not_replaced_on_such_a_disk() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    client.write("memo", "text");
    let key = FileKey::find(&client.publish("memo")).unwrap();
    on_failing_disk(&client, async |service, root, disk| {
        disk.lock().is_simple = true;
        for renames in 0.. {
            let output = root.join(format!("memo {renames}"));
            disk.lock().rival = Some((output.clone(), renames));
            let _ = service.save(&key, Destination::new(&output), &Progress::default()).await;
            if disk.lock().rival.take().is_some() {
                break;
            }
            assert_eq!(fs::read(output).unwrap(), b"", "B19: the other program's file is gone");
        }
    });
}

#[test]
fn a_fetch_whose_folder_is_made_anew_delivers_nothing_of_the_next_fetch() {
    let net = Net::shared();
    let (writer, reader) = (net.publisher("--lane newsroom"), net.reader("--lane desk"));
    let bytes = noise(2 << 20, 1);
    writer.write("video", &bytes);
    let key = writer.publish("video");

    let first = reader.fetch(&key, "video").begin();
    let part = || Some(reader.partials().pop()?.join("file")).filter(|it| it.exists());
    eventually("the transfer begins", || part().is_some());
    // What a second fetch has made of it by the time that the first one ends.
    let part = part().unwrap();
    fs::remove_dir_all(part.parent().unwrap()).unwrap();
    fs::create_dir(part.parent().unwrap()).unwrap();
    fs::write(&part, vec![0; bytes.len()]).unwrap();

    let first = first.wait_with_output().unwrap();
    assert!(!first.status.success() && !reader.at("video").exists());
    assert!(String::from_utf8_lossy(&first.stderr).contains("deleted"));
    assert!(part.exists(), "the other fetch's pieces were removed");
}

#[test]
fn a_name_that_can_be_read_in_two_ways_never_gives_the_other_file() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    client.write(r"leak/a\b", "one");
    client.write(r"leak/a\\b", "two");
    let key = client.publish("leak");
    client.fetch(&key, "copy").flag("--only", r"a\\b").fails_with(&["two entries", r"\x5c"]);
    for (name, text) in [(r"a\b", "one"), (r"a\x5cb", "one"), (r"a\\\\b", "two")] {
        client.fetch(&key, "copy").flag("--only", name).arg("--force").ok();
        assert_eq!(client.read("copy"), text.as_bytes());
    }

    // The page and other programs give the path as it was published.
    let to = Destination { only: Some(br"a\\b".into()), ..Destination::new(client.at("exact")) };
    crate::support::embedded(client.hand_over(), async |service| {
        service.save(&FileKey::find(&key).unwrap(), to, &Progress::default()).await.unwrap();
    });
    assert_eq!(client.read("exact"), b"two");
}

#[test]
fn a_folder_whose_naming_failed_is_not_fetched_again() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    write_files(&client, 5, 1 << 20);
    let key = FileKey::find(&client.publish("leak")).unwrap();
    on_failing_disk(&client, async |service, root, disk| {
        let (to, progress) = (Destination::new(root.join("copy")), Progress::default());
        disk.lock().fault = Some((Call::Rename, 6));
        service.save(&key, to.clone(), &Progress::default()).await.unwrap_err();
        service.save(&key, to, &progress).await.unwrap();
        assert_eq!(progress.reused(), 5 << 20);
    });
    assert!(is_same(&client.at("leak"), &client.at("disk/copy")));
}

#[test]
fn a_dead_folder_that_the_page_once_saved_in_holds_up_no_save() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    client.write("memo", "text");
    let key = FileKey::find(&client.publish("memo")).unwrap();
    on_failing_disk(&client, async |service, root, disk| {
        let share = root.canonicalize().unwrap().join("share");
        fs::create_dir(&share).unwrap();
        service.home().choose_save_folder(&share).unwrap();
        disk.lock().dead_folder = Some(share);
        // More than the client has threads for its disks.
        for number in 0..10 {
            let (to, progress) =
                (Destination::new(root.join(number.to_string())), Progress::default());
            let save =
                tokio::time::timeout(Duration::from_secs(120), service.save(&key, to, &progress));
            let saved = save.await.inspect_err(|_| disk.lock().dead_folder = None);
            saved.expect("it hangs").unwrap();
        }
        assert!(service.unfinished().await.is_empty());
        disk.lock().dead_folder = None;
    });
}

#[test]
fn saves_to_a_dead_disk_hold_up_no_save_to_another() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    client.write("memo", "text");
    let key = FileKey::find(&client.publish("memo")).unwrap();
    on_failing_disk(&client, async |service, root, disk| {
        let (share, progress) = (root.canonicalize().unwrap().join("share"), Progress::default());
        fs::create_dir(&share).unwrap();
        disk.lock().dead_folder = Some(share.clone());
        let save = |path| service.save(&key, Destination::new(path), &progress);
        let stuck = futures::future::join_all((0..16).map(|it| save(share.join(it.to_string()))));
        let healthy = async {
            tokio::time::sleep(Duration::from_secs(5)).await;
            let saved =
                tokio::time::timeout(Duration::from_secs(20), save(root.join("copy"))).await;
            disk.lock().dead_folder = None;
            saved
        };
        let (_, saved) = tokio::join!(stuck, healthy);
        saved.expect("a save to a healthy disk waits for the dead one").unwrap();
    });
}

#[test]
fn a_save_to_a_dead_disk_fails_with_its_cause_and_can_be_repeated() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    client.write("memo", "text");
    let key = FileKey::find(&client.publish("memo")).unwrap();
    on_failing_disk(&client, async |service, root, disk| {
        let (share, progress) = (root.canonicalize().unwrap().join("share"), Progress::default());
        fs::create_dir(&share).unwrap();
        disk.lock().dead_folder = Some(share.clone());
        let save = || service.save(&key, Destination::new(share.join("copy")), &progress);
        let first = tokio::time::timeout(Duration::from_secs(180), save()).await;
        disk.lock().dead_folder = None;
        let error = first.expect("it waits without end").unwrap_err().to_string();
        assert!(error.contains("its disk does not answer"), "{error}");
        save().await.unwrap();
        assert_eq!(fs::read(share.join("copy")).unwrap(), b"text");
    });
}

#[test]
fn a_save_to_a_frozen_disk_fails_although_that_can_be_read() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    client.write("memo", "text");
    let key = FileKey::find(&client.publish("memo")).unwrap();
    on_failing_disk(&client, async |service, root, disk| {
        disk.lock().is_frozen = true;
        let progress = Progress::default();
        let save = || service.save(&key, Destination::new(root.join("copy")), &progress);
        let first = tokio::time::timeout(Duration::from_secs(180), save()).await;
        disk.lock().is_frozen = false;
        let error = first.expect("it waits without end").unwrap_err().to_string();
        assert!(error.contains("its disk does not answer"), "{error}");
        save().await.unwrap();
        assert_eq!(fs::read(root.join("copy")).unwrap(), b"text");
    });
}

#[test]
fn a_save_waits_for_a_disk_that_is_slow_but_answers() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    client.write("memo", "text");
    let key = FileKey::find(&client.publish("memo")).unwrap();
    on_failing_disk(&client, async |service, root, disk| {
        disk.lock().is_slow_to_close = true;
        let (to, progress) = (Destination::new(root.join("copy")), Progress::default());
        let slowly = async {
            tokio::time::sleep(Duration::from_secs(70)).await;
            disk.lock().is_slow_to_close = false;
        };
        tokio::join!(service.save(&key, to, &progress), slowly).0.unwrap();
    });
}

#[test]
fn cancelling_a_save_does_not_wait_for_its_disk() {
    let net = Net::shared();
    let (writer, reader) = (net.publisher("--lane newsroom"), net.reader("--lane reader"));
    let key = FileKey::find(&writer.publish(net.file(2_000_000))).unwrap();
    on_failing_disk(&reader, async |service, root, disk| {
        let (to, progress) = (Destination::new(root.join("copy")), Progress::default());
        let mut save = Box::pin(service.save(&key, to, &progress));
        while progress.done() == 0 {
            assert!(tokio::time::timeout(Duration::from_millis(1), &mut save).await.is_err());
        }
        disk.lock().is_slow_to_close = true;
        let (report, cancelled) = std::sync::mpsc::channel();
        std::thread::scope(|scope| {
            let watcher = scope.spawn(move || {
                let is_cancelled = cancelled.recv_timeout(Duration::from_secs(30)).is_ok();
                disk.lock().is_slow_to_close = false;
                is_cancelled
            });
            drop(save);
            let _ = report.send(());
            assert!(watcher.join().unwrap(), "it waited for the disk");
        });
    });
}

/// As when a thread that waits for a dead share keeps a stopped client's process from ending.
#[test]
fn a_released_home_takes_a_new_client_and_no_write_of_the_old() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    let home = client.hand_over();
    let claim = home.claim().unwrap();
    claim.release();
    assert!(shelf_runtime::files::write_secret(&home.path().join("late"), "text").is_err());
    client.run("client start").ok();
}

#[test]
fn follows_are_saved_while_every_other_thread_waits_for_a_dead_disk() {
    let net = Net::shared();
    let client = net.publisher("--lane newsroom");
    client.write("memo", "text");
    let key = FileKey::find(&client.publish("memo")).unwrap();
    on_failing_disk(&client, async |service, root, disk| {
        let (share, progress) = (root.canonicalize().unwrap().join("share"), Progress::default());
        fs::create_dir(&share).unwrap();
        service.keep_follows("a long enough passphrase", Some(0)).await.unwrap();
        disk.lock().dead_folder = Some(share.clone());
        let save = |path| service.save(&key, Destination::new(path), &progress);
        let stuck = futures::future::join_all((0..16).map(|it| save(share.join(it.to_string()))));
        let keeping = async {
            tokio::time::sleep(Duration::from_secs(5)).await;
            let kept = tokio::time::timeout(Duration::from_secs(60), service.save_follows()).await;
            disk.lock().dead_folder = None;
            kept
        };
        tokio::join!(stuck, keeping).1.expect("it waited for the dead disk").unwrap();
    });
}

#[test]
fn a_small_file_is_as_it_was_after_a_failed_write_close_or_flush() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("tokens");
    with_failing_disk(folder.path(), |disk| {
        let records = RecordsAt(path.clone());
        for call in [Call::Write, Call::Close, Call::Flush] {
            for change in [RecordsAt::replace, RecordsAt::append] {
                records.replace(b"old").unwrap();
                disk.lock().fault = Some((call, 0));
                assert!(change(&records, b"new").is_err(), "{call:?}");
                assert_eq!(records.load().unwrap(), b"old", "{call:?}");
                assert_eq!(folder.path().read_dir().unwrap().count(), 1);
            }
        }
    });
}
