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
use rand::{SeedableRng, rngs::StdRng, seq::IteratorRandom};
use shelf_runtime::{Machine, Threads, process};
use tokio::{io::AsyncWriteExt, process::Command};

use crate::{Options, Scratch, Testnet, until_interrupted};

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
    let clock = Instant::now();
    // A closed pipe must not keep the demo from cleaning up.
    let say =
        |what: String| _ = writeln!(stdout(), "[{:5.1} s] {what}", clock.elapsed().as_secs_f64());

    let capacity = Some(Options::capacity_for(args.servers, [size]));
    let options = Options { servers: Some(args.servers), capacity, ..Options::default() };
    let net = scratch.up(&machine, &options).await?;
    say(format!("Started {} servers and {} stewards.", net.plan.servers, net.plan.stewards));

    let reporter = Home::start(scratch.0.path().join("reporter"), &net, true).await?;
    let key = reporter.run(&["publish", "--yes"], &[original.as_ref()], "").await?;
    drop(reporter);
    say(format!(
        "A reporter published {} ({}) and left. Its key:",
        original.display(),
        ByteSize(size)
    ));
    say(key.trim().into());

    let mut rng = StdRng::from_seed(shelf_runtime::random());
    let victims = net.plan.server_nodes().choose_multiple(&mut rng, args.servers / 10);
    net.kill(&victims)?;
    say(format!(
        "Killed {}.",
        victims.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
    ));

    let reader = Home::start(scratch.0.path().join("reader"), &net, false).await?;
    let copy = scratch.0.path().join("copy");
    reader.run(&["fetch", "--output"], &[copy.as_ref()], &key).await?;
    say("A reader on another client fetched it through a guard, a middle and a courier.".into());

    ensure!(digest(&copy)? == (size, hash), "the copy differs from the original");
    say("The copy is identical to the original.".into());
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
    async fn start(path: PathBuf, net: &Testnet, publishes: bool) -> Result<Self> {
        let (network, pass) = (net.network_path(), net.pass_path());
        let mut rest = vec![network.as_os_str()];
        if publishes {
            rest.extend([OsStr::new("--pass"), pass.as_ref()]);
        }
        let home = Self(path);
        home.run(&["client", "start", "--lane", "newsroom", "--network"], &rest, "").await?;
        Ok(home)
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
