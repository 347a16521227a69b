//! `lanternshelf bridge`: an unlisted way to one guard, behind a real website.

mod site;

use std::{
    env,
    net::SocketAddr,
    path::{self, Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use data_encoding::{HEXLOWER, HEXLOWER_PERMISSIVE};
use serde::{Deserialize, Serialize};
use shelf_net::{
    bridge::{Line, Ticket, URL_BYTES_MAX},
    identity::{Contact, ServerId},
    roster::House,
    roster::WebAddress,
    source::{Bridge, BridgeId},
    wire,
};
use shelf_runtime::{Threads, files, process, random};

pub use self::site::WebServer;
use crate::volunteer;

const VERSION: u32 = 1;
const SETTINGS: &str = "bridge.toml";
const TICKET: &str = "ticket.key";
const TICKET_PREFIX: &str =
    shelf_format::secrets::prefix("lanternshelf-secret-bridge-1: is a prefix");

#[derive(clap::Args)]
pub struct Args {
    /// The bridge's folder [default: ~/lanternshelf-bridge]
    #[arg(long, global = true)]
    dir: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// On a guard's machine, make the folder of a bridge that leads to that guard
    Init {
        /// The guard's folder [default: ~/lanternshelf-server]
        #[arg(long, value_name = "DIR")]
        guard: Option<PathBuf>,
        #[command(flatten)]
        plan: Plan,
    },
    /// Run the bridge in the foreground
    Run,
    /// Print the line to give to readers
    Line,
    /// Print the settings that make a web server pass the secret path on, and log no reader
    WebServer { server: WebServer },
    /// Print a systemd user unit that keeps the bridge running
    Unit,
}

#[derive(clap::Args)]
pub struct Plan {
    /// The website that the bridge hides behind, such as https://example.org
    #[arg(long, value_name = "URL")]
    pub site: WebAddress,
    /// Where the bridge listens for that site's web server
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:7410")]
    pub listen: SocketAddr,
    /// How much of the guard the bridge's readers may hold together
    #[arg(long, value_name = "PERCENT", default_value = "25", value_parser = percent)]
    pub share: u8,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Settings {
    version: u32,
    listen: SocketAddr,
    guard_address: SocketAddr,
    line: String,
}

pub fn run(args: Args) -> Result<()> {
    let or_usual = |dir: Option<PathBuf>, name, flag| {
        let dir = dir.or_else(|| Some(env::home_dir()?.join(format!("lanternshelf-{name}"))));
        anyhow::Ok(path::absolute(dir.context(format!("give the {name}'s folder with {flag}"))?)?)
    };
    let dir = &or_usual(args.dir, "bridge", "--dir")?;
    match args.command {
        Command::Init { guard, plan } => {
            let guard = volunteer::Folder::new(or_usual(guard, "server", "--guard")?);
            let id = HEXLOWER.encode(&create(dir, &guard, plan)?);
            println!("{}", line(dir)?);
            eprintln!(
                "Give that line only to readers. Move {} to the site's machine, and there run \
                 `lanternshelf bridge web-server` and `lanternshelf bridge run`.\nNote this \
                 bridge's id, {id}. To end the bridge, add it to `revoked_bridges` in the guard's \
                 server.toml.",
                dir.display()
            );
        }
        Command::Run => serve(dir)?,
        Command::Line => println!("{}", line(dir)?),
        Command::WebServer { server } => {
            print!("{}", server.settings(&line(dir)?.url().parse()?, settings(dir)?.listen));
        }
        Command::Unit => print!("{}", settings(dir).and(crate::unit::text("bridge", dir))?),
    }
    Ok(())
}

/// Has `guard` sign a new bridge, and writes that bridge's folder.
pub fn create(dir: &Path, guard: &volunteer::Folder, plan: Plan) -> Result<BridgeId> {
    let (own, identity, Plan { mut site, listen, share }) =
        (guard.settings()?, guard.identity()?, plan);
    let directory = guard.directory(&own)?;
    let house = directory.current().admitted(&ServerId::of(&identity)).map(|it| it.house);
    ensure!(
        house == Some(House::Guard),
        "only a guard can have bridges, and the roster in {} does not list it as one",
        guard.path().display()
    );
    ensure!(site.is_secure() || directory.network().private, "the site must begin with https://");
    ensure!(
        listen.ip().is_loopback() && listen.port() != 0,
        "--listen must be a loopback address and a port, so that only the web server reaches it"
    );
    let taken = format!("{} already holds a bridge. Choose another --dir", dir.display());
    ensure!(!dir.join(SETTINGS).exists(), taken);
    site.path = format!("{}/{}", site.path.trim_end_matches('/'), HEXLOWER.encode(&random::<16>()));
    ensure!(site.to_string().len() <= URL_BYTES_MAX, "the site's address is too long");

    let ticket = Ticket::new(&identity, Bridge { id: random(), percent: share });
    files::create_private_dir(dir)?;
    let text = format!("{TICKET_PREFIX}{}\n", HEXLOWER.encode(&wire::encode(&ticket)));
    files::write_secret(&dir.join(TICKET), text)?;
    let line = Line::new(&identity, site.to_string()).to_string();
    let settings = Settings { version: VERSION, listen, guard_address: own.public_address(), line };
    files::write_secret(&dir.join(SETTINGS), toml::to_string(&settings)?)?;
    Ok(ticket.bridge.id)
}

pub fn line(dir: &Path) -> Result<Line> {
    let lines = Line::find_all(&settings(dir)?.line);
    Ok(lines.with_context(|| format!("{} has a mistake", dir.join(SETTINGS).display()))?.remove(0))
}

/// Reads an id as `bridge init` prints it.
pub(crate) fn parse_id(text: &str) -> Result<BridgeId> {
    let id =
        HEXLOWER_PERMISSIVE.decode(text.trim().as_bytes()).ok().and_then(|it| it.try_into().ok());
    id.with_context(|| format!("{text:?} is no bridge's id, which has 16 digits and letters"))
}

fn settings(dir: &Path) -> Result<Settings> {
    let path = dir.join(SETTINGS);
    ensure!(
        !matches!(path.try_exists(), Ok(false)),
        "there is no bridge in {}. Check --dir, or make one with `lanternshelf bridge init`",
        dir.display()
    );
    let settings: Settings = files::read_toml(&path)?;
    ensure!(settings.version == VERSION, "another version made {}. Upgrade", path.display());
    Ok(settings)
}

fn serve(dir: &Path) -> Result<()> {
    let (settings, line, path) = (settings(dir)?, line(dir)?, dir.join(TICKET));
    let _claim = process::PidFile::claim(dir)?;
    let text = files::read_text(&path)?;
    let hex = text.trim().strip_prefix(TICKET_PREFIX).unwrap_or_default();
    let ticket = HEXLOWER.decode(hex.as_bytes()).ok().and_then(|it| wire::decode(&it).ok());
    let ticket = ticket.with_context(|| format!("{} is damaged", path.display()))?;
    let (site, guard) = (
        line.url().parse::<WebAddress>()?,
        Contact { id: line.guard(), address: settings.guard_address },
    );
    shelf_runtime::run(Threads::server(), async |machine| {
        let bridge = machine.bridge(settings.listen, &site.path, guard, ticket)?;
        eprintln!("Passing readers from {} to the guard at {}", settings.listen, guard.address);
        tokio::select! {
            biased;
            stopped = process::service_stopped() => stopped,
            () = bridge => Ok(()),
        }
    })
}

fn percent(text: &str) -> Result<u8, &'static str> {
    let number = text.trim_end_matches([' ', '%']).parse().ok();
    number.filter(|it| (1..=100).contains(it)).ok_or("write a whole number from 1 to 100")
}
