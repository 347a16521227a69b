//! `lanternshelf testnet`.

use std::{
    io::{self, Write},
    path::PathBuf,
};

use anyhow::{Result, ensure};
use clap::{Args, Subcommand, ValueEnum};
use shelf_format::StripeName;
use shelf_runtime::Threads;

use super::{Node, Options, Testnet, firewall::Direction, until_interrupted};

#[derive(Subcommand)]
pub enum Command {
    /// Start a network in the background, or bring back the one in the folder
    Up {
        #[command(flatten)]
        place: Place,
        #[command(flatten)]
        options: Options,
    },
    /// Break or mend some servers
    Fault(FaultArgs),
    /// Count the intact copies on the disks of the running servers
    Census {
        #[command(flatten)]
        place: Place,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Print the servers that public placement names for each block of a file, as JSON. The key is
    /// read from standard input
    Holders {
        #[command(flatten)]
        place: Place,
        /// The folder of a running client, which reads the file's index
        #[arg(long)]
        home: Option<PathBuf>,
    },
    /// Make a reporter's pass, which has an allowance
    Pass {
        #[command(flatten)]
        place: Place,
        /// About how much it may publish in each period of 30 days
        #[arg(long, value_name = "SIZE")]
        allowance: bytesize::ByteSize,
        /// Where to write it
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// End every process and undo every cut. The data stays
    Down(Place),
}

#[derive(Args)]
pub struct Place {
    /// The network's folder
    #[arg(long)]
    dir: PathBuf,
}

#[derive(Args)]
pub struct FaultArgs {
    #[command(flatten)]
    place: Place,
    /// The indexes name stewards, not servers
    #[arg(long)]
    stewards: bool,
    /// The indexes name bridges, not servers
    #[arg(long, conflicts_with = "stewards")]
    bridges: bool,
    /// Which connections `cut` silences
    #[arg(long, value_enum, default_value = "both")]
    direction: Direction,
    fault: Fault,
    /// Indexes, from 0. Server I is a guard, middle or courier as I mod 3 is 0, 1 or 2
    #[arg(required = true)]
    index: Vec<usize>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Fault {
    /// Send SIGKILL
    Kill,
    /// Start a server that is down
    Restart,
    /// Erase a killed server's blocks, and keep its identity
    Wipe,
    /// Freeze
    Pause,
    /// Thaw
    Resume,
    /// Silently drop its traffic. Needs root and nftables
    Cut,
    /// Undo a cut
    Heal,
}

/// `stripes` reads a key, and asks the client in a home for that file's stripes.
pub fn run(
    command: Command,
    stripes: fn(Option<PathBuf>) -> Result<Vec<StripeName>>,
) -> Result<()> {
    match command {
        Command::Up { place, options } => shelf_runtime::run(Threads::ONE, |machine| async move {
            let net = until_interrupted(Testnet::up(&machine, &place.dir, &options)).await?;
            eprintln!("{} servers are up. Join them with:", net.plan.servers);
            eprintln!(
                "  lanternshelf client start --network {:?} --pass {:?} --lane desk",
                net.network_path(),
                net.pass_path()
            );
            Ok(())
        }),
        Command::Fault(args) => fault(&args),
        Command::Census { place, json } => {
            let census = Testnet::open(&place.dir)?.census()?;
            println!("{}", if json { serde_json::to_string(&census)? } else { census.to_string() });
            Ok(())
        }
        Command::Holders { place, home } => {
            let holders = Testnet::open(&place.dir)?.holders(&stripes(home)?)?;
            Ok(writeln!(io::stdout(), "{}", serde_json::to_string(&holders)?)?)
        }
        Command::Pass { place, allowance, output } => {
            Testnet::open(&place.dir)?.issue_pass(allowance, &output)
        }
        Command::Down(place) => Testnet::open(&place.dir)?.down(),
    }
}

fn fault(args: &FaultArgs) -> Result<()> {
    let net = Testnet::open(&args.place.dir)?;
    let (node, count): (fn(usize) -> Node, _) = match args.stewards {
        true => (Node::Steward, net.plan.stewards),
        false if args.bridges => (Node::Bridge, net.plan.bridges),
        false => (Node::Server, net.plan.servers),
    };
    let mut nodes: Vec<_> = args.index.iter().copied().map(node).collect();
    nodes.sort_unstable();
    nodes.dedup();
    for node in &nodes {
        ensure!(node.index() < count, "there is no {node}. Indexes run from 0 to {}", count - 1);
    }
    match args.fault {
        Fault::Kill => net.kill(&nodes),
        Fault::Restart => net.restart(&nodes),
        Fault::Wipe => net.wipe(&nodes),
        Fault::Pause => net.pause(&nodes),
        Fault::Resume => net.resume(&nodes),
        Fault::Cut => net.cut(&nodes, args.direction),
        Fault::Heal => net.heal(&nodes),
    }
}
