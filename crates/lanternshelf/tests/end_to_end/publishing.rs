//! Nothing is published that the reporter did not mean to, and no key is lost.

use std::{
    fs::{self, File, Permissions},
    io::{Read, Write},
    os::unix::fs::PermissionsExt,
    path::Path,
    process::{Command, Stdio},
};

use shelf_sdk::source::{Source, SourceError};

use crate::support::{Home, Net, eventually, noise};

/// Runs `line` on a terminal, answers its question, and returns all that the terminal showed.
fn at_terminal(client: &Home<'_>, line: &str, answer: &str) -> String {
    at_terminal_after(client, line, || (), answer)
}

/// As [`at_terminal`], and does something `meanwhile`, when the question is on the screen.
pub fn at_terminal_after(
    client: &Home,
    line: &str,
    meanwhile: impl FnOnce(),
    answer: &str,
) -> String {
    type_at_prompt(client, line, "[y/N] ", meanwhile, answer)
}

/// As [`at_terminal_after`], for a question that ends in `prompt`.
pub fn type_at_prompt(
    client: &Home,
    line: &str,
    prompt: &str,
    meanwhile: impl FnOnce(),
    answer: &str,
) -> String {
    let mut script = Command::new("script");
    script.args(["--quiet", "--command", &client.shell_line(line), "/dev/null"]);
    let mut child = script.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (mut screen, mut shown) = (child.stdout.take().unwrap(), Vec::new());
    while !shown.ends_with(prompt.as_bytes()) {
        let mut byte = [0];
        let read = screen.read_exact(&mut byte);
        assert!(read.is_ok(), "it never asked: {}", String::from_utf8_lossy(&shown));
        shown.extend(byte);
    }
    meanwhile();
    writeln!(child.stdin.as_ref().unwrap(), "{answer}").unwrap();
    screen.read_to_end(&mut shown).unwrap();
    child.wait().unwrap();
    String::from_utf8(shown).unwrap()
}

#[test]
fn only_a_yes_on_the_terminal_publishes() {
    let net = Net::shared();
    let client = net.publisher("--lane desk");
    client.write("memo", "text");
    for line in ["echo y | shelf publish memo 2>log", "shelf publish - <memo", "shelf publish memo"]
    {
        let shown = at_terminal(&client, line, "n");
        assert!(shown.contains("cannot be undone") && !shown.contains("shelf1"), "{shown}");
    }
    at_terminal(&client, "echo n | shelf publish memo >key", "y");
    client.assert_fetches(str::from_utf8(&client.read("key")).unwrap(), &client.at("memo"));
    client.shell("echo y | shelf publish memo").fails_with(&["no terminal", "--yes"]);

    at_terminal(&client, "echo y | shelf client erase", "n");
    assert!(client.path.exists());
}

#[test]
fn a_key_that_cannot_be_written_goes_to_standard_error() {
    let net = Net::shared();
    let client = net.publisher("--lane desk");
    client.write("memo", "text");
    let said = client.shell("shelf publish --yes memo >/dev/full").fails_with(&["is published"]);
    client.assert_fetches(&said, &client.at("memo"));
}

#[test]
fn a_key_that_would_be_discarded_goes_to_standard_error_or_is_given_again() {
    let net = Net::shared();
    let client = net.publisher("--lane desk");
    client.write("memo", "text");
    for nowhere in [">&-", ">/dev/null"] {
        client.shell(&format!("shelf publish --yes memo {nowhere} 2>said")).ok();
        client.assert_fetches(str::from_utf8(&client.read("said")).unwrap(), &client.at("memo"));
    }
    assert!(!client.path.join("saved-progress").exists());
    client.shell("shelf publish --yes memo >&- 2>/dev/null").fails_with(&[]);
    assert!(client.path.join("saved-progress").exists());
}

#[test]
fn an_empty_pipe_or_a_failed_command_gets_no_key() {
    let net = Net::shared();
    let client = net.publisher("--lane desk");
    client.write("empty", "");
    for line in [
        "shelf publish --yes <(false)",
        "true | shelf publish --yes /dev/stdin",
        "shelf publish --yes /dev/stdin <empty",
        "mkfifo pipe; true >pipe & shelf publish --yes pipe",
    ] {
        client.shell(line).fails_with(&["empty"]);
    }
    let exec = |line: &str| client.run("publish --yes").flag("--exec", "sh").arg("-c").arg(line);
    exec("true").fails_with(&["empty"]);
    exec("echo half; exit 3").fails_with(&["sh failed", "3"]);
    client.run("publish --yes").flag("--exec", "./absent").fails_with(&["cannot run"]);
    client.fetch(exec("echo whole").ok(), "copy").ok();
    assert_eq!(client.read("copy"), b"whole\n");
}

#[test]
fn our_own_secrets_are_refused() {
    let net = Net::shared();
    let client = net.publisher("--lane desk");
    client.write("leak/notes.txt", client.read("home/saved.pass"));
    for path in [Path::new("home/saved.pass"), "home/secret".as_ref(), &net.server(1)] {
        client.run("publish --yes").arg(path).fails_with(&["secrets"]);
    }
    client.run("publish --yes leak").fails_with(&["notes.txt", "secrets"]);
    client.run("publish --yes -").input(client.read("home/saved.pass")).fails_with(&["secrets"]);
}

#[test]
fn a_file_that_is_redacted_during_the_upload_holds_back_the_key() {
    let net = Net::shared();
    let client = net.publisher("--lane desk");
    client.write("leak/a-names.txt", "the source is Deep Throat");
    client.write("leak/b-video", noise(2_000_000, 12));
    let publish = client.run("publish --yes leak").begin();
    // The checkpoint gets its first record once the folder's start has been read.
    eventually("the upload starts", || {
        let checkpoints = client.path.join("saved-progress").read_dir().into_iter().flatten();
        let mut checkpoints = checkpoints.flatten().filter(|it| it.path().extension().is_none());
        checkpoints.any(|file| file.metadata().is_ok_and(|file| file.len() > 0))
    });
    client.write("leak/a-names.txt", "the source is [redacted]");
    let output = publish.wait_with_output().unwrap();
    assert!(!output.status.success() && output.stdout.is_empty());
    assert!(String::from_utf8(output.stderr).unwrap().contains("a-names.txt has changed"));
}

#[test]
fn only_content_counts_as_a_change() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("memo");
    for surveyed in [&path, folder.path()] {
        fs::write(&path, "name").unwrap();
        let source = Source::survey(surveyed, false).unwrap();
        fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
        source.read_chunks(|_| Ok(())).unwrap();
        source.ensure_unchanged().unwrap();

        // Tools that strip details often put the file's time back.
        let time = path.metadata().unwrap().modified().unwrap();
        fs::write(&path, "xxxx").unwrap();
        File::open(&path).unwrap().set_modified(time).unwrap();
        assert!(matches!(source.read_chunks(|_| Ok(())), Err(SourceError::Changed(_))));
        assert!(matches!(source.ensure_unchanged(), Err(SourceError::Changed(it)) if it == path));
        fs::remove_file(&path).unwrap();
        assert!(matches!(source.ensure_unchanged(), Err(SourceError::Removed(it)) if it == path));
    }
}

#[test]
fn an_unreadable_file_is_named_before_anything_is_sent() {
    let net = Net::unmade();
    let client = net.newcomer("home");
    client.write("leak/a", "text");
    client.write("leak/z", "text");
    fs::set_permissions(client.at("leak/z"), Permissions::from_mode(0o000)).unwrap();
    // Root reads everything, unless it gives up that right.
    let is_root = rustix::process::geteuid().is_root();
    let lesser = if is_root { "setpriv --bounding-set=-dac_override,-dac_read_search" } else { "" };
    let line = format!("{lesser} \"$PROGRAM\" publish --dry-run --home home leak");
    client.shell(&line).fails_with(&["cannot read", "leak/z"]);
}

#[test]
fn a_folder_that_gains_or_loses_an_entry_has_changed() {
    let folder = tempfile::tempdir().unwrap();
    let at = |name| folder.path().canonicalize().unwrap().join(name);
    fs::create_dir(at("from Jane")).unwrap();
    fs::write(at("memo"), "text").unwrap();
    let source = Source::survey(folder.path(), false).unwrap();
    fs::write(at(".hidden"), "").unwrap();
    source.ensure_unchanged().unwrap();

    fs::write(at("part2"), "").unwrap();
    assert!(
        matches!(source.ensure_unchanged(), Err(SourceError::Changed(it)) if it == at("part2"))
    );
    fs::remove_file(at("part2")).unwrap();
    fs::remove_dir(at("from Jane")).unwrap();
    let removed = source.ensure_unchanged();
    assert!(matches!(removed, Err(SourceError::Removed(it)) if it == at("from Jane")));
}

#[test]
fn a_file_on_standard_input_gets_no_key_if_it_changes() {
    let net = Net::shared();
    let client = net.publisher("--lane desk");
    client.write("memo", vec![b'a'; 100_000]);
    // It changes once it has been read. The upload takes seconds on this lane.
    let steps = "exec 3<memo; shelf publish --yes - <&3 & publish=$!
        until grep -q '^pos:.*100000' /proc/$$/fdinfo/3; do :; done
        printf b 1<>memo; wait $publish";
    for steps in [steps, &steps.replace("printf b 1<>memo", "sed -i s/a/c/ memo")] {
        client.shell(steps).fails_with(&["standard input has changed"]);
    }
    client.assert_fetches(&client.shell("shelf publish --yes - <memo").ok(), &client.at("memo"));
}

#[test]
fn a_silent_program_ends_with_its_failed_publish() {
    let net = Net::shared();
    let client = net.publisher("--lane desk");
    let script = "echo $$ >draft; mv draft pid; exec sleep 200 2>&-";
    let publish = client.run("publish --yes").flag("--exec", "sh").arg("-c").arg(script).begin();
    crate::support::eventually("the program runs", || client.at("pid").exists());
    client.run("client stop").ok();
    assert!(!publish.wait_with_output().unwrap().status.success());
    let name = format!("/proc/{}/cmdline", String::from_utf8(client.read("pid")).unwrap().trim());
    crate::support::eventually("it ends", || fs::read(&name).unwrap_or_default().is_empty());
}

#[test]
#[should_panic(expected = "K54:")]
fn known_bug_k54_a_pipe_whose_program_fails_midway_gets_no_key() {
    let net = Net::shared();
    let client = net.publisher("--lane desk");
    let output = client.shell("(echo half; exit 3) | shelf publish --yes -").output();
    assert!(output.stdout.is_empty(), "K54: half of a pipe got a key");
}
