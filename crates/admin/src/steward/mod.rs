//! `lanternshelf steward`: found a network, run a steward, and decide who belongs.

mod folder;
mod founding;
mod orders;
mod remote;
mod seeding;
mod status;

use std::{io, net::SocketAddr, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use clap::Subcommand;
pub use folder::{Folder, Settings};
use shelf_net::identity::{Contact, ServerId};
use shelf_runtime::{Reach, Threads, logging, process};
use shelf_server::steward::{Config, Steward};

use self::remote::Remote;

#[derive(clap::Args)]
pub struct Args {
    /// The steward's folder
    #[arg(long, global = true, default_value = "steward")]
    dir: PathBuf,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Make a steward's key and settings, and print its card
    Init {
        /// Where others reach this steward, as IP:PORT
        #[arg(long)]
        address: SocketAddr,
        /// Where to listen, if not at that address, as behind a NAT
        #[arg(long)]
        listen: Option<SocketAddr>,
    },
    /// Join stewards into a new network. Each steward runs the same command
    Found {
        /// Every steward's card, ID@ADDRESS:PORT, this one's included
        #[arg(required = true)]
        cards: Vec<Contact>,
        /// How long a server may be silent before repair starts
        #[arg(long, default_value = "5m", value_parser = humantime::parse_duration)]
        grace: Duration,
        /// Allow loopback and private addresses, for a network inside one site
        #[arg(long)]
        private: bool,
        /// The disk allowance that a typical server will have. Blocks are spread evenly over
        /// servers with a tenth to eight times as much
        #[arg(long, default_value = "256GiB", value_name = "SIZE")]
        usual_capacity: bytesize::ByteSize,
    },
    /// Run the steward until it is stopped
    Run,
    /// Admit a server, or change its details. Each steward runs the same command
    Admit(orders::Admit),
    /// Put a server out of the network, which starts the repair of its blocks
    Revoke {
        /// The server's id or card
        #[arg(value_parser = parse_id)]
        id: ServerId,
    },
    /// Issue, accept or retire a pass, the right to publish
    #[command(subcommand)]
    Pass(orders::PassCommand),
    /// Write the network file that clients and servers join with
    Export {
        #[arg(long, default_value = "network.toml")]
        output: PathBuf,
    },
    /// Store the random stripes that a new network's first files are stacked on
    Seed(seeding::Args),
    /// Show the roster, and the servers that are silent or lack votes
    Status {
        /// List every server
        #[arg(long)]
        all: bool,
        #[arg(long)]
        json: bool,
    },
}

pub fn run(args: Args) -> Result<()> {
    let folder = Folder::new(args.dir);
    match args.command {
        Command::Init { address, listen } => founding::init(&folder, address, listen),
        Command::Found { cards, grace, private, usual_capacity } => {
            founding::found(&folder, cards, grace, private, usual_capacity)
        }
        Command::Run => serve(folder),
        Command::Admit(admit) => orders::admit(&Remote::of(&folder)?, &admit),
        Command::Revoke { id } => orders::revoke(&Remote::of(&folder)?, id),
        Command::Pass(command) => orders::pass(&Remote::of(&folder)?, command),
        Command::Export { output } => founding::export(&folder, &output),
        Command::Seed(args) => seeding::run(&args),
        Command::Status { all, json } => status::show(&Remote::of(&folder)?, all, json),
    }
}

fn parse_id(text: &str) -> Result<ServerId> {
    Ok(text.split_once('@').map_or(text, |(id, _)| id).parse()?)
}

fn serve(folder: Folder) -> Result<()> {
    let settings = folder.settings()?;
    let _claim = process::PidFile::claim(folder.path())?;
    logging::use_file(&folder.log_path(), settings.log_level)?;
    let (identity, directory) = (Arc::new(folder.identity()?), folder.directory()?);
    ensure!(
        directory.network().steward(&ServerId::of(&identity)).is_some(),
        "{} does not name this steward. Check that the key and that file belong together",
        folder.network_path()?.display()
    );
    shelf_runtime::run(Threads::ONE, async |machine| {
        let reach = Reach { private: directory.network().private, socks5: None };
        let host = machine.server_host(&identity, settings.listen, reach)?;
        eprintln!("Listening on {}. The log is {}.", settings.listen, folder.log_path().display());
        let save = Arc::new(move |file: &_| {
            folder.save(file).map_err(|error| io::Error::other(format!("{error:#}")))
        });
        let _steward = Steward::start(host, Config { identity, directory, save });
        process::stop_requested().await
    })
}
