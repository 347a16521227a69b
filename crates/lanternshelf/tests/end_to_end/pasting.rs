//! Keys that are pasted at a prompt.

use std::{
    io::{Read, Write},
    process::{Command, Stdio},
    thread::sleep,
    time::Duration,
};

use crate::support::Net;

#[test]
fn a_paste_is_read_to_its_end_although_no_line_break_follows_it() {
    let net = Net::shared();
    let client = net.publisher("--lane desk");
    let [draft, story] = [100, 200].map(|bytes| client.publish(net.file(bytes)));
    // Pastes, presses Enter twice a little later, and gives the screen.
    let paste = |line: &str, text: String| {
        let mut script = Command::new("script");
        script.args(["--quiet", "--command", &client.shell_line(line), "/dev/null"]);
        let mut child = script.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let (mut screen, mut shown) = (child.stdout.take().unwrap(), Vec::new());
        while !shown.ends_with(b"press Enter: ") {
            let mut byte = [0];
            screen.read_exact(&mut byte).unwrap();
            shown.extend(byte);
        }
        for typed in [&text, "\n", "\n"] {
            let _ = child.stdin.as_ref().unwrap().write_all(typed.as_bytes());
            sleep(Duration::from_secs(1));
        }
        screen.read_to_end(&mut shown).unwrap();
        child.wait().unwrap();
        String::from_utf8(shown).unwrap()
    };
    let screen = paste("shelf fetch --output two", format!("Not {draft}\nbut {story}"));
    assert!(screen.contains("more than one") && !client.at("two").exists(), "{screen}");
    let screen = paste("shelf fetch --output one", format!("Here is the key:\n\n{story}"));
    assert!(client.at("one").exists(), "{screen}");
    let screen = paste("shelf fetch --output cut", format!("{draft}{}{story}", " ".repeat(5000)));
    assert!(screen.contains("cut a long line") && !client.at("cut").exists(), "{screen}");
}
