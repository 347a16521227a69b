//! `lanternshelf demo`: the main job from start to finish, through the commands that users run.

use std::{
    ffi::OsStr,
    fs::File,
    io::{Write, stdout},
    path::{Path, PathBuf},
    process::Stdio,
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use rand::{RngCore, SeedableRng, rngs::StdRng, seq::IteratorRandom};
use shelf_client::status::Status;
use shelf_runtime::{Machine, Threads, process};
use tokio::{io::AsyncWriteExt, process::Command};

use crate::{Options, Scratch, Testnet, until_interrupted};

const MEMO_BYTES: u64 = 1 << 20;

#[derive(clap::Args)]
pub struct Args {
    /// The file to publish on the throwaway network [default: this program]
    file: Option<PathBuf>,
    /// How many servers
    #[arg(long, default_value_t = 30, value_name = "N")]
    servers: usize,
}

pub fn run(args: Args) -> Result<()> {
    shelf_runtime::run(Threads::ONE, |machine| until_interrupted(demo(machine, args)))?;
    println!("Cleaned up. The demo passed.");
    Ok(())
}

async fn demo(machine: Machine, args: Args) -> Result<()> {
    let original = args.file.map_or_else(std::env::current_exe, std::path::absolute)?;
    let (size, hash) = digest(&original)?;
    let scratch = Scratch::new()?;
    let at = |name| scratch.0.path().join(name);
    let clock = Instant::now();
    // A closed pipe must not keep the demo from cleaning up.
    let say =
        |what: String| _ = writeln!(stdout(), "[{:5.1} s] {what}", clock.elapsed().as_secs_f64());

    let capacity = Some(Options::capacity_for(args.servers, [size, MEMO_BYTES]));
    let options = Options { servers: Some(args.servers), capacity, ..Options::default() };
    let net = scratch.up(&machine, &options).await?;
    say(format!("Started {} servers and {} stewards.", net.plan.servers, net.plan.stewards));

    let mut rng = StdRng::from_seed(shelf_runtime::random());
    let (memo, mut noise) = (at("memo"), vec![0; MEMO_BYTES as usize]);
    rng.fill_bytes(&mut noise);
    std::fs::write(&memo, noise)?;

    let pass = net.pass_path();
    let flags = ["--lane=newsroom".as_ref(), "--pass".as_ref(), pass.as_ref()];
    let reporter = Home::start(at("reporter"), &net, &flags).await?;
    let memo_key = reporter.run(&["publish", "--yes"], &[memo.as_ref()], "").await?;
    let key = reporter.run(&["publish", "--yes"], &[original.as_ref()], "").await?;
    drop(reporter);
    say(format!(
        "A reporter published a memo ({}) and {} ({}), and left. The memo's key:",
        ByteSize(MEMO_BYTES),
        original.display(),
        ByteSize(size)
    ));
    say(memo_key.trim().into());

    let victims = net.plan.server_nodes().choose_multiple(&mut rng, args.servers / 10);
    net.kill(&victims)?;
    say(format!(
        "Killed {}.",
        victims.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
    ));

    let reader = Home::start(at("reader"), &net, &[]).await?;
    say("A reader started a client with the default settings.".into());
    let (asked, memo_copy, copy) = (Instant::now(), at("memo-copy"), at("copy"));
    reader.run(&["fetch", "--output"], &[memo_copy.as_ref()], &memo_key).await?;
    say(format!("The reader fetched the memo in {:.1} s.", asked.elapsed().as_secs_f64()));
    say(reader.describe_visit().await?);
    drop(reader);

    let editor = Home::start(at("editor"), &net, &["--lane=newsroom".as_ref()]).await?;
    editor.run(&["fetch", "--output"], &[copy.as_ref()], &key).await?;
    say("An editor on the `newsroom` lane fetched the other file.".into());

    let are_exact = digest(&memo_copy)? == digest(&memo)? && digest(&copy)? == (size, hash);
    ensure!(are_exact, "a copy differs from its original");
    say("Both copies are identical to the originals.".into());
    Ok(())
}

fn digest(path: &Path) -> Result<(u64, blake3::Hash)> {
    let mut hasher = blake3::Hasher::new();
    File::open(path)
        .and_then(|file| hasher.update_reader(file).map(drop))
        .with_context(|| format!("cannot read {}", path.display()))?;
    Ok((hasher.count(), hasher.finalize()))
}

/// A background client, stopped on drop.
struct Home(PathBuf);

impl Home {
    async fn start(path: PathBuf, net: &Testnet, flags: &[&OsStr]) -> Result<Self> {
        let (home, network) = (Self(path), net.network_path());
        let rest = [&[network.as_os_str()], flags].concat();
        // The network is on this computer, so a proxy in the environment has nothing to hide.
        home.run(&["client", "start", "--no-proxy", "--network"], &rest, "").await?;
        Ok(home)
    }

    async fn describe_visit(&self) -> Result<String> {
        let status: Status =
            serde_json::from_str(&self.run(&["client", "status", "--json"], &[], "").await?)?;
        let [now, steady] = [status.down_bytes_per_second, status.lane.down_rate()].map(ByteSize);
        Ok(match status.fast_seconds_left.div_ceil(60) {
            0 => format!("It has no visit at present, so it gets its lane's {steady}/s."),
            minutes => format!(
                "It is in a visit: its link carries {now}/s whether it reads or not, and steps \
                 down to {steady}/s within {minutes} minutes."
            ),
        })
    }

    /// Runs a command against this client, and returns what it printed.
    async fn run(&self, words: &[&str], rest: &[&OsStr], input: &str) -> Result<String> {
        let mut command = Command::from(process::myself()?);
        command.args(words).args(rest).arg("--home").arg(&self.0).kill_on_drop(true);
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        if let Some(mut stdin) = child.stdin.take() {
            stdin.write_all(input.as_bytes()).await?;
        }
        let output = child.wait_with_output().await?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "`{}` failed: {}", words[0], complaint.trim());
        Ok(String::from_utf8(output.stdout)?)
    }
}

impl Drop for Home {
    fn drop(&mut self) {
        if let Err(error) = process::stop(&[&self.0]) {
            eprintln!("warning: a client did not stop: {error:#}");
        }
    }
}
