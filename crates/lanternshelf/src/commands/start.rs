//! Starting the background client, for `client start` and `open`.

use std::{
    path::PathBuf,
    process::Child,
    sync::{Arc, Mutex, MutexGuard, mpsc},
    thread::{self, sleep},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use shelf_format::Pass;
use shelf_net::{lane::Lane, roster::NetworkFile, visit};
use shelf_runtime::{disk::FolderLock, files, process};
use shelf_sdk::{
    Status,
    home::{self, Home},
    proxy,
};

use crate::{
    commands::{HomeArg, way::WayArgs},
    control::{self, Connection, OTHER_SETTINGS, Request},
};

const START_PATIENCE: Duration = Duration::from_secs(60);
/// A client is busy only some seconds after a first refusal. With this, every guard has been asked.
const BUSY_PATIENCE: Duration = Duration::from_secs(4);
const DYING_FOR: Duration = Duration::from_secs(3);
const OPTIONS: &str = "--lane sets the lane, --socks5 or --http-proxy a proxy, --proxy-login its \
    password, and --bridges a way past a block";
const STAYS_STEADY: &str = "This home stays steady, as it was. With --no-steady, each start \
    begins with a fast visit, as new homes do.";
const POLL: Duration = Duration::from_millis(25);

#[derive(Default, clap::Args)]
pub struct StartArgs {
    #[command(flatten)]
    pub home: HomeArg,
    /// The network's network.toml; needed the first time
    #[arg(long, value_name = "FILE")]
    pub(super) network: Option<PathBuf>,
    /// The fixed rate of the link: pocket, reader, field, desk, newsroom or archive [default: reader]
    #[arg(long)]
    lane: Option<Lane>,
    /// Go without the fast visit that each start begins with. It saves data, but hides less: with
    /// no usher, a guard and a courier who only listen can together link you to a file
    #[arg(long)]
    steady: bool,
    /// Begin each start with a fast visit again, as is the default
    #[arg(long, conflicts_with = "steady")]
    no_steady: bool,
    /// The pass that lets this client publish. Its fetches then hide as little as with --steady, so
    /// read in another home
    #[arg(long, value_name = "FILE")]
    pass: Option<PathBuf>,
    /// Forget the remembered pass. The allowance that it drew is kept
    #[arg(long, conflicts_with = "pass")]
    no_pass: bool,
    #[command(flatten)]
    way: WayArgs,
    /// Do not follow the feed that the network names as its front page
    #[arg(long)]
    no_front_page: bool,
    /// Follow the front page again
    #[arg(long, conflicts_with = "no_front_page")]
    front_page: bool,
    /// Open no connection, to read kept stories. It is not remembered
    #[arg(long)]
    offline: bool,
}

/// Starts the client unless it runs with these settings already, and waits until it is ready.
pub fn start(args: &StartArgs) -> Result<Status> {
    let status = start_until(args, |status| status.ready && status.settled)?;
    ensure!(
        args.offline || !status.offline,
        "the client is already running offline. Run `lanternshelf client stop` first"
    );
    Ok(status)
}

/// As [`start`], but returns as soon as the client's status `will_do`, or if it is offline.
pub fn start_until(args: &StartArgs, will_do: fn(&Status) -> bool) -> Result<Status> {
    let home = args.home.locate()?;
    let given_network = args.network.as_deref().map(files::read_network).transpose()?;
    let given_pass = args.pass.as_deref().map(home::read_pass).transpose()?;
    const FIRST_TIME: &str = "this home knows no network yet. Add --network with its network.toml";
    ensure!(home.exists() || given_network.is_some(), FIRST_TIME);

    let turn = take_turn(&home)?;
    if !home.exists() && given_network.is_none() {
        // It has been erased meanwhile.
        drop(turn);
        let _ = std::fs::remove_dir(home.path());
        bail!(FIRST_TIME);
    }
    home.create()?;

    // Asked first, since a client may change its settings until it has ended.
    let is_running = is_running(&home)?;
    let old = home.settings()?;
    let mut settings = old.clone();
    settings.lane = args.lane.unwrap_or(old.lane);
    settings.front_page = (old.front_page || args.front_page) && !args.no_front_page;
    settings.steady = (old.steady || args.steady) && !args.no_steady;
    let way = args.way.choose(&home, &mut settings, args.offline)?;
    // What is given replaces what is remembered, even if that is damaged.
    let old_network =
        home.network().or_else(|error| given_network.as_ref().map(|_| None).ok_or(error))?;
    let replaces_pass = given_pass.is_some() || args.no_pass;
    let old_pass = home.pass().or_else(|error| replaces_pass.then_some(None).ok_or(error))?;
    let (network, same_network) = merge(old_network.clone(), given_network).context(FIRST_TIME)?;
    ensure!(
        same_network || old_network.is_none() || !home.is_tied_to_network(),
        "that file is another network's, and this home keeps a pass, allowance, follows or unfinished \
         publishes of its own. Give the other network its own --home, or run `lanternshelf client erase`"
    );
    way.check(&network)?;
    let pass = given_pass.or(old_pass.clone().filter(|_| !args.no_pass));
    let same_pass = pass.as_ref().map(Pass::key) == old_pass.as_ref().map(Pass::key);

    let child = Launched::default();
    if is_running {
        ensure!(settings == old && same_network && same_pass && way.is_remembered, OTHER_SETTINGS);
        // A running client would save its own site over the new one.
        ensure!(
            old_network.iter().all(|it| it.network.site == network.network.site),
            OTHER_SETTINGS
        );
    } else {
        if !args.offline && !same_pass && pass.as_ref().is_some_and(Pass::is_rationed) {
            eprintln!("Drawing the pass's allowance, if that is due. This start can take 40 s.");
        }
        if !same_pass && old_pass.is_some_and(|old| old.is_rationed()) && home.has_tokens() {
            eprintln!(
                "The former pass's allowance stays in this home, for when you give that pass again. \
                 It shows that the home had that pass; `lanternshelf client erase` removes it."
            );
        }
        if !args.offline {
            let is_news = !old.knows_of_visits || old.lane != settings.lane || !same_pass;
            if !settings.steady && (is_news || old.steady) {
                explain_visits(settings.lane, pass.is_some());
            } else if !old.knows_of_visits && !args.steady {
                eprintln!("{STAYS_STEADY}");
            }
        }
        // An offline start says nothing, so the next must say what it has changed.
        settings.knows_of_visits =
            !args.offline || args.steady || old.knows_of_visits && settings == old;
        child.end_on_interrupt()?;
        let mut child = child.lock();
        way.save(&home, &settings)?;
        *child = Some(launch(&home, &network, pass.as_ref(), args.offline)?);
    }
    drop(turn);
    let was_stopped = child.lock().is_some();
    let will_do = if args.offline { |_: &Status| true } else { will_do };
    let mut news = Some(network)
        .filter(|it| !was_stopped && args.network.is_some() && Some(it) != old_network.as_ref());
    let mut compared_with = None;
    let check = |status: &Status| {
        // The client that answers may not be the one that was launched, nor have read these files.
        let asked = (settings.lane, settings.steady, pass.is_some());
        ensure!((status.lane, status.steady, status.has_pass) == asked, OTHER_SETTINGS);
        if !status.offline && compared_with.replace(status.pid) != Some(status.pid) {
            Connection::open(&home, &Request::Way(way.fingerprint(&settings)))?.finish(drop)?;
        }
        if let Some(network) = news.take() {
            Connection::open(&home, &Request::Network(network.to_toml()))?.finish(drop)?;
        }
        Ok(will_do(status))
    };
    let status = wait_until(&home, &child, check).inspect_err(|_| drop(child.end()))?;
    child.lock().take();
    ensure!(
        status.offline || !args.offline,
        "the client is already running online. Run `lanternshelf client stop` first"
    );
    warn(&status);
    if was_stopped && home.follows_path().exists() {
        eprintln!("This home has kept follows and stories. `lanternshelf keep` brings them back.");
    }
    Ok(status)
}

/// The client that this command has launched, until it is ready. A command that fails or is
/// interrupted must not leave the computer talking to the network.
#[derive(Clone, Default)]
struct Launched(Arc<Mutex<Option<Child>>>);

impl Launched {
    fn lock(&self) -> MutexGuard<'_, Option<Child>> {
        self.0.lock().expect("no holder panics")
    }

    /// None is launched while the guard is held.
    fn end(&self) -> MutexGuard<'_, Option<Child>> {
        let mut child = self.lock();
        child.as_mut().map(|child| child.kill().and_then(|()| child.wait()));
        child
    }

    fn end_on_interrupt(&self) -> Result<()> {
        const INTERRUPTED: i32 = 130;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
        let (this, (report, listens)) = (self.clone(), mpsc::channel());
        thread::Builder::new().spawn(move || {
            let report = async { report.send(()) };
            // It listens from its first poll on.
            if runtime.block_on(futures::future::join(process::interrupted(), report)).0.is_ok() {
                let _ended = this.end();
                std::process::exit(INTERRUPTED);
            }
        })?;
        Ok(listens.recv()?)
    }
}

/// Starts and erases take turns, so that they cannot mix their files. No turn waits for the network.
pub(super) fn take_turn(home: &Home) -> Result<FolderLock> {
    let (path, began) = (home.path().display(), Instant::now());
    loop {
        files::create_private_dir(home.path())?;
        let turn = FolderLock::try_new(home.path());
        if let Some(turn) = turn.with_context(|| format!("cannot open {path}"))? {
            return Ok(turn);
        }
        ensure!(began.elapsed() < START_PATIENCE, "another command keeps {path} locked. End it");
        sleep(POLL);
    }
}

fn is_running(home: &Home) -> Result<bool> {
    if home.running().is_none() {
        return Ok(false);
    }
    match Connection::open(home, &Request::Status).map(|connection| connection.finish(drop)) {
        Ok(Ok(_)) => Ok(true),
        // A client that has just been killed or moved holds its home a moment longer.
        _ if process::ended(&[home.path()], DYING_FOR) => Ok(false),
        // Waiting helps a client that does not listen yet, but not one of another version.
        Ok(Err(error)) => Err(error),
        Err(_) => Ok(true),
    }
}

fn explain_visits(lane: Lane, has_pass: bool) {
    let [visit, day] = [1, visit::WHOLE_VISITS_A_DAY]
        .map(|count| ByteSize(count * shelf_sdk::fast_start_bytes(lane)).display().si());
    eprintln!(
        "Each start begins with a fast visit. It uses up to {visit} in about ten minutes, whether \
         or not you read anything, and visits use at most {day} a day. --steady turns them off.",
    );
    if has_pass {
        eprintln!(
            "With a pass, the visit only makes you look like other readers, and fetches keep the \
             lane's rate. Otherwise your guard could recognise what you publish after reading."
        );
    }
}

/// The newest lists of both files, and whether the network is the remembered one.
fn merge(old: Option<NetworkFile>, given: Option<NetworkFile>) -> Option<(NetworkFile, bool)> {
    match (old, given) {
        (Some(old), Some(given)) if old.network.id == given.network.id => {
            Some((given.merged_with(old), true))
        }
        (_, Some(given)) => Some((given, false)),
        (old, None) => Some((old?, true)),
    }
}

fn launch(home: &Home, network: &NetworkFile, pass: Option<&Pass>, offline: bool) -> Result<Child> {
    home.save_pass(pass)?;
    // With a full disk, the lists that were saved before will do.
    let is_saved =
        || matches!(home.network(), Ok(Some(old)) if old.network.id == network.network.id);
    home.save_network(network).or_else(|error| is_saved().then_some(()).ok_or(error))?;
    // An old log would be a record of when the client ran.
    files::empty(&home.log_path())?;
    let mut command = process::myself()?;
    // This command has answered for them, and the client would refuse again.
    proxy::variables().for_each(|name| _ = command.env_remove(name));
    let mut child = process::spawn_daemon(
        command
            .args(["client", "run", "--home"])
            .arg(home.path())
            .args(offline.then_some("--offline")),
        &home.log_path(),
    )?;
    // Whoever has the next turn must find the client.
    let began = Instant::now();
    while home.running().is_none()
        && child.try_wait()?.is_none()
        && began.elapsed() < START_PATIENCE
    {
        sleep(POLL / 10);
    }
    Ok(child)
}

fn wait_until(
    home: &Home,
    child: &Launched,
    mut will_do: impl FnMut(&Status) -> Result<bool>,
) -> Result<Status> {
    let (mut waited, mut first_refused, mut trouble) = (Duration::ZERO, None, None);
    let mut told = std::collections::BTreeSet::new();
    loop {
        let (began, is_late) = (Instant::now(), waited > START_PATIENCE);
        let status = control::status(home);
        let has_answered = status.is_ok();
        match status {
            Ok(status) if will_do(&status)? || status.offline => return Ok(status),
            Ok(status) if is_late || status.obstacles.iter().any(|it| it.is_lasting) => {
                bail!("{}\n{OPTIONS}", status.trouble())
            }
            Ok(status) if status.state == shelf_sdk::State::Busy => {
                let since = *first_refused.get_or_insert(waited);
                ensure!(waited - since < BUSY_PATIENCE, "{}\n{OPTIONS}", status.trouble());
            }
            Ok(status) => {
                for obstacle in status.obstacles.iter().filter(|it| told.insert(it.text.clone())) {
                    eprintln!("Still trying: {obstacle}");
                }
                trouble = Some(status.trouble());
            }
            Err(_) if is_late && child.lock().is_none() => bail!(
                "an app, or a client that does not answer, is running in this home. Close it, or \
                 choose another --home"
            ),
            Err(error) if is_late => return Err(error),
            _ => {}
        }
        let ended = match &mut *child.lock() {
            Some(child) => child.try_wait()?.is_some(),
            None => home.running().is_none(),
        };
        if let Some(trouble) = trouble.as_ref().filter(|_| ended && child.lock().is_none()) {
            bail!("the client that another command started has ended; {trouble}\n{OPTIONS}");
        }
        ensure!(!ended, "the client could not start: {}", process::last_words(&home.log_path()));
        sleep(POLL);
        // A round in which the client answered is short, unless the machine slept.
        waited +=
            if has_answered { began.elapsed().min(BUSY_PATIENCE / 2) } else { began.elapsed() };
    }
}

pub(super) fn warn(status: &Status) {
    status.warnings().iter().for_each(|warning| eprintln!("warning: {warning}"));
}
