//! A background client, and the folder in which its commands run.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
    time::Duration,
};

use serde_json::Value;

use super::{Net, Run, program, timed};

pub struct Home<'a> {
    net: &'a Net,
    desk: PathBuf,
    pub path: PathBuf,
}

impl Net {
    /// A client that has not been started, with its home at `name` on its desk.
    pub fn newcomer(&self, name: &str) -> Home<'_> {
        let desk = self.fresh_path();
        fs::create_dir(&desk).unwrap();
        Home { net: self, path: desk.join(name), desk }
    }

    /// A running client with the pass.
    pub fn publisher(&self, flags: &str) -> Home<'_> {
        let home = self.newcomer("home");
        home.start(flags).flag("--pass", self.dir().join("publish.pass")).ok();
        home
    }

    pub fn reader(&self, flags: &str) -> Home<'_> {
        let home = self.newcomer("home");
        home.start(flags).ok();
        home
    }
}

impl Home<'_> {
    pub fn run(&self, words: &str) -> Run {
        let mut run = program(words).flag("--home", &self.path);
        run.command.current_dir(&self.desk);
        run
    }

    /// `line` for bash on the desk, where `shelf` runs a command with this home.
    pub fn shell_line(&self, line: &str) -> String {
        let script = self.net.fresh_path();
        let (program, home) = (env!("CARGO_BIN_EXE_lanternshelf"), &self.path);
        let start = format!("PROGRAM={program:?}; cd {:?}", self.desk);
        let shelf = format!("shelf() {{ \"$PROGRAM\" \"$@\" --home {home:?}; }}");
        fs::write(&script, format!("{start}\n{shelf}\n{line}\n")).unwrap();
        format!("bash {script:?}")
    }

    /// Runs a [`shell_line`](Self::shell_line) with no terminal.
    pub fn shell(&self, line: &str) -> Run {
        let mut command = Command::new("setsid");
        command.args(["--wait", "sh", "-c", &self.shell_line(line)]);
        Run { command, input: Vec::new() }
    }

    /// Steady unless `flags` say otherwise, whatever the home remembers.
    pub fn start(&self, flags: &str) -> Run {
        let steady = if flags.contains("steady") { "" } else { "--steady" };
        self.run(&format!("client start {steady} {flags}"))
            .flag("--network", self.net.dir().join("network.toml"))
    }

    pub fn status(&self) -> Value {
        self.run("client status").json()
    }

    /// Stops the client, so that [`embedded`](super::embedded) can run in its home.
    pub fn hand_over(&self) -> shelf_sdk::home::Home {
        self.run("client stop").ok();
        shelf_sdk::home::Home::at(&self.path).unwrap()
    }

    pub fn pid(&self) -> u32 {
        self.status()["pid"].as_u64().unwrap() as u32
    }

    #[track_caller]
    pub fn publish(&self, file: impl AsRef<Path>) -> String {
        let key = self.run("publish --yes").arg(file.as_ref()).ok();
        assert_eq!(key.split_whitespace().count(), 1, "the key must be alone on its line");
        key
    }

    pub fn fetch(&self, key: impl AsRef<[u8]>, output: impl AsRef<Path>) -> Run {
        self.run("fetch").flag("--output", output.as_ref()).input(key)
    }

    /// Fetches `key`, and returns how long that took.
    #[track_caller]
    pub fn assert_fetches(&self, key: &str, original: &Path) -> Duration {
        let copy = self.net.fresh_path();
        let (_, wait) = timed(|| self.fetch(key, &copy).ok());
        assert_eq!(digest(&copy), digest(original));
        fs::remove_file(copy).unwrap();
        wait
    }

    /// A path on the desk.
    pub fn at(&self, name: &str) -> PathBuf {
        self.desk.join(name)
    }

    pub fn write(&self, name: &str, bytes: impl AsRef<[u8]>) {
        fs::create_dir_all(self.at(name).parent().unwrap()).unwrap();
        fs::write(self.at(name), bytes).unwrap();
    }

    pub fn read(&self, name: &str) -> Vec<u8> {
        fs::read(self.at(name)).unwrap()
    }

    /// The hidden folders of unfinished fetches.
    pub fn partials(&self) -> Vec<PathBuf> {
        let paths = self.desk.read_dir().unwrap().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.extension().is_some_and(|ending| ending == "partial")).collect()
    }
}

impl Drop for Home<'_> {
    fn drop(&mut self) {
        // An embedded client of this process may still hold the home. It does not count as
        // running here, and the stop would end every test.
        if shelf_runtime::process::running(&self.path).is_some() {
            self.run("client stop").output();
        }
    }
}

fn digest(path: &Path) -> blake3::Hash {
    blake3::Hasher::new().update_reader(File::open(path).unwrap()).unwrap().finalize()
}
