//! `server init`.

use std::{
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    path::{self, PathBuf},
    time::Duration,
};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use shelf_format::BLOCK_BYTES;
use shelf_net::identity::Identity;
use shelf_runtime::{Reach, Threads, files};
use shelf_server::holder::PUBLISH_FILL_PERCENT;

use super::{
    Folder, Settings,
    amounts::{parse_rate, parse_size},
    apply::{self, Introduction},
    check::Outsider,
};
use crate::worth;

#[derive(clap::Args)]
pub struct Args {
    /// The network file that the stewards gave you
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The IP address and TCP port at which others reach this machine
    #[arg(long, value_name = "IP:PORT")]
    address: SocketAddr,
    /// All the disk space that the server may use, such as 500GB. It is taken at once. Leave it
    /// out to run a guard, which holds no blocks
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    capacity: Option<u64>,
    #[command(flatten)]
    introduction: Introduction,
    /// The most that the server may send, such as 500Mbit/s. Or a plan's traffic: 20TB/month counts
    /// both ways, and "20TB/month out" only what is sent
    #[arg(long, value_name = "RATE", default_value = "1Gbit/s")]
    bandwidth: super::Bandwidth,
    /// How fast the line is, such as 1Gbit/s, if --bandwidth is a plan. The server then saves part of
    /// the plan, and bursts to this speed for repair and for visitors
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    port_speed: Option<u64>,
    /// A further limit on what it sends for repair
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    repair_rate: Option<u64>,
    /// Where to listen [default: the port of --address, on every interface]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Keep the block store in this new file, such as one on another disk
    #[arg(long, value_name = "FILE")]
    blocks: Option<PathBuf>,
    /// Serve Prometheus metrics on this loopback address
    #[arg(long, value_name = "IP:PORT")]
    metrics: Option<SocketAddr>,
}

pub fn run(folder: &Folder, args: Args) -> Result<()> {
    let network = files::read_network(&args.network)?;
    let address = args.address;
    ensure!(
        network.network.may_dial(address) && !address.ip().is_unspecified() && address.port() != 0,
        "other servers cannot reach {address}. Give this machine's public address and a port"
    );
    let mut settings = Settings::new(args.listen.unwrap_or(listen_for(address)), args.capacity);
    settings.address = (address != settings.listen).then_some(address);
    settings.bandwidth = Some(args.bandwidth);
    settings.port_speed = args.port_speed;
    settings.repair_rate = args.repair_rate;
    settings.metrics = args.metrics;
    if let Some(blocks) = args.blocks {
        settings.blocks = path::absolute(blocks)?;
    }
    settings.check()?;
    folder.ensure_unused()?;
    let kept = folder.kept_identity()?;
    if kept.is_some() {
        eprintln!("This server keeps the identity.key that is in its folder.");
    }

    shelf_runtime::run(Threads::ONE, |machine| async move {
        let identity = kept.unwrap_or_else(|| Identity::from_seed(shelf_runtime::random()));
        // Find a port in use before the disk is filled, which can take many minutes.
        drop(machine.server_host(&identity, settings.listen, Reach::default())?);
        // The listener's task must see that, and free the port, before it is needed again.
        tokio::task::yield_now().await;
        files::create_private_dir(folder.path())?;
        files::write_public(&folder.network_path(), network.to_toml())?;
        match settings.capacity {
            _ if folder.has_own_store(&settings, &identity) => {
                eprintln!("It keeps its blocks too.")
            }
            Some(_) => eprintln!("Filling {} with noise...", ByteSize(settings.store_bytes())),
            None => eprintln!("With no --capacity, this server can only be a guard."),
        }
        let worth = describe_worth(&settings, network.network.grace);
        let create = {
            let folder = folder.clone();
            move || folder.create(&settings, &identity)
        };
        tokio::task::spawn_blocking(create).await??;

        let outsider = Outsider::connect(folder, &machine).await?;
        outsider.reachability().await.iter().for_each(|finding| eprintln!("{finding}"));
        worth.iter().for_each(|line| eprintln!("{line}"));
        eprintln!("Made this server. Start it with `lanternshelf server run`.");
        let zone = args.introduction.zone;
        println!("{}", outsider.request(zone));
        if args.introduction.operator.is_none() {
            if zone.is_some() {
                apply::note_request(folder, &outsider, zone, false)?;
            }
            eprintln!("Then run `lanternshelf server apply`, or send the stewards that line.");
            return Ok(());
        }
        apply::send(folder, &outsider, args.introduction, false).await
    })
}

fn describe_worth(settings: &Settings, grace: Duration) -> Vec<String> {
    let slots = settings.capacity.map(|_| shelf_store::slots_in(settings.store_bytes()));
    let block_bytes = slots.map(|it| (it * PUBLISH_FILL_PERCENT / 100 * BLOCK_BYTES) as u64);
    let mut lines = worth::describe(&settings.limits(), grace, block_bytes);
    let is_plan = settings.bandwidth.is_some_and(|it| it.rate_beside_savings().is_some());
    if is_plan && settings.port_speed.is_none() {
        lines.push("Set port_speed in server.toml, and it can save its plan for bursts.".into());
    }
    lines
}

/// Behind a router, the public address is not one of the machine's own.
fn listen_for(address: SocketAddr) -> SocketAddr {
    match address {
        _ if address.ip().is_loopback() => address,
        SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, address.port()).into(),
        SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, address.port()).into(),
    }
}
