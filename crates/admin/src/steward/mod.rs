//! `lanternshelf steward`: found a network, run a steward, and decide who belongs.

mod advice;
mod folder;
mod founding;
mod gauges;
mod health;
mod houses;
mod orders;
mod overfill;
mod passes;
mod queue;
mod remote;
mod repair_time;
mod safety;
mod second;
mod seeding;
mod serve;
mod shortfalls;
mod status;
mod succession;
mod unpaid;
mod zones;

use std::{net::SocketAddr, path::PathBuf, time::Duration};

use anyhow::Result;
use clap::Subcommand;
pub use folder::{Folder, Settings};
use shelf_net::identity::{Contact, ServerId};

pub use self::{houses::Houses, passes::write_pass, remote::Remote, shortfalls::Shortfalls};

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
        // Off, or an applicant could have servers dial into their own networks. Turn it on for a
        // network inside one site. There is no gain to measure (journal/roster.md).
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
    /// Print a systemd user unit that keeps the steward running
    Unit,
    /// List the applications that wait, each with the house that needs it most
    Queue {
        #[arg(long)]
        json: bool,
    },
    /// Approve applications from the queue
    Approve(queue::Approve),
    /// Drop applications from this steward's queue
    Reject(queue::Numbers),
    /// Review another steward's admissions, changes and revocations, and make them here too
    Second {
        /// That steward's id, or the start of it
        steward: String,
        /// Do not ask
        #[arg(long)]
        yes: bool,
    },
    /// Admit a server or change its details by hand, with no application
    Admit(orders::Admit),
    /// Put admitted servers in a zone, so that no company has all the copies of a block
    Zone(zones::Args),
    /// Put servers out of the network, which starts the repair of their blocks
    Revoke {
        /// The servers' ids or cards
        #[arg(required = true, value_parser = parse_id)]
        ids: Vec<ServerId>,
    },
    /// Add, remove, replace or move a steward. A majority must run the same command
    #[command(subcommand)]
    Change(succession::Change),
    /// Name the feed that every client follows unless told not to. A majority must name the same
    FrontPage {
        /// The feed's address, which becomes public
        #[arg(required_unless_present = "none", conflicts_with = "none")]
        address: Option<String>,
        /// Have no front page
        #[arg(long)]
        none: bool,
    },
    /// Issue, accept, raise or stop passes, the right to publish
    #[command(subcommand)]
    Pass(passes::PassCommand),
    /// Write the network file that clients and servers join with
    Export {
        #[arg(long, default_value = "network.toml")]
        output: PathBuf,
        /// Name the network's site, so that clients can give links to it
        #[arg(long, value_name = "URL")]
        site: Option<shelf_net::roster::WebAddress>,
    },
    /// Store the random stripes that a new network's first files are stacked on
    Seed(seeding::Args),
    /// Show the roster, the fleet's free room and bandwidth, and what to do next. Fails if a steward
    /// is down or lacks the reporters' passes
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
        Command::Run => serve::run(folder),
        Command::Unit => folder
            .settings()
            .and_then(|_| crate::unit::text("steward", folder.path()))
            .map(|text| print!("{text}")),
        Command::Admit(admit) => orders::admit(&Remote::of(&folder)?, &admit),
        Command::Zone(args) => zones::set(&Remote::of(&folder)?, &args),
        Command::Queue { json } => queue::show(&Remote::of(&folder)?, json),
        Command::Approve(args) => queue::approve(&Remote::of(&folder)?, &args),
        Command::Reject(numbers) => queue::reject(&Remote::of(&folder)?, &numbers),
        Command::Second { steward, yes } => second::run(&Remote::of(&folder)?, &steward, yes),
        Command::Revoke { ids } => orders::revoke(&Remote::of(&folder)?, &ids),
        Command::Change(change) => succession::run(&Remote::of(&folder)?, &change),
        Command::FrontPage { address, .. } => {
            orders::front_page(&Remote::of(&folder)?, address.as_deref())
        }
        Command::Pass(command) => passes::run(&Remote::of(&folder)?, command),
        Command::Export { output, site } => founding::export(&folder, &output, site),
        Command::Seed(args) => seeding::run(&args),
        Command::Status { all, json } => status::show(&Remote::of(&folder)?, all, json),
    }
}

fn parse_id(text: &str) -> Result<ServerId> {
    Ok(text.split_once('@').map_or(text, |(id, _)| id).parse()?)
}
