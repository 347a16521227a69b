//! Making a steward, joining stewards into a network, and writing the network's file.

use std::{net::SocketAddr, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use shelf_net::{
    identity::{Contact, Identity, ServerId},
    roster::{House, Network, NetworkFile, PassState, WebAddress},
};
use shelf_runtime::files;

use super::{Folder, Settings, remote::Remote};

pub fn init(folder: &Folder, address: SocketAddr, listen: Option<SocketAddr>) -> Result<()> {
    ensure!(
        !address.ip().is_unspecified() && address.port() != 0,
        "others cannot dial {address}. Give this machine's own address and port as --address"
    );
    let identity = Identity::from_seed(shelf_runtime::random());
    folder.create(&Settings::new(listen.unwrap_or(address)), &identity)?;
    eprintln!(
        "Give this card to the other stewards. Then run `lanternshelf steward found`, or to join a \
         network that exists, copy its network.toml into {} and run `lanternshelf steward run`:",
        folder.path().display()
    );
    println!("{}", Contact { id: ServerId::of(&identity), address });
    Ok(())
}

/// The same cards and options give the same file, in any order and on any machine.
pub fn found(
    folder: &Folder,
    mut cards: Vec<Contact>,
    grace: Duration,
    private: bool,
    usual_capacity: ByteSize,
) -> Result<()> {
    let (path, id) = (folder.network_path()?, ServerId::of(&folder.identity()?));
    cards.sort_by_key(|card| card.id);
    ensure!(
        (ByteSize::mib(1)..=ByteSize::pib(1)).contains(&usual_capacity),
        "--usual-capacity must be from 1MiB to 1PiB, as in 250GiB"
    );
    let network =
        Network { usual_capacity: usual_capacity.0, ..Network::new(cards, grace, private) };
    network.check().context("cannot found this network")?;
    ensure!(network.steward(&id).is_some(), "list this steward's own card too; its id is {id}");
    if network.stewards.len() < 3 {
        eprintln!("warning: with fewer than 3 stewards, repair cannot start while one is down.");
    }
    let fingerprint = network.fingerprint();
    let file = NetworkFile::bare(network);
    let is_repeat = || folder.is_blank() && files::read_network(&path).is_ok_and(|old| old == file);
    ensure!(
        !path.exists() || is_repeat(),
        "{} exists, so this steward already has a network",
        path.display()
    );
    files::write_public(&path, file.to_toml())?;
    // This tells a new network from a backup that was taken when it was new.
    folder.save(&file)?;
    eprintln!("Every steward must see this fingerprint. Next: `lanternshelf steward run`.");
    println!("{fingerprint}");
    Ok(())
}

pub fn export(folder: &Folder, output: &Path, site: Option<WebAddress>) -> Result<()> {
    let directory = match Remote::of(folder) {
        Ok(remote) => remote.agenda().and_then(|_| remote.directory())?,
        Err(_) => folder.directory()?,
    };
    if output.exists() {
        let same =
            files::read_network(output).is_ok_and(|old| old.network.id == directory.network().id);
        ensure!(same, "{} exists and is not this network's file. Choose another", output.display());
    }
    let (roster, mut file) = (directory.current(), directory.to_file());
    file.network.site = site;
    file.network.check()?;
    for house in House::ALL.into_iter().filter(|house| roster.house(*house).is_empty()) {
        eprintln!("warning: the {house} house has no server yet, so clients cannot use this file.");
    }
    let issuers = shelf_net::token::published(&roster).count();
    if roster.passes().all(|(_, state)| *state != PassState::Current)
        && issuers < file.network.majority()
    {
        eprintln!("warning: no pass is current, so nobody can publish.");
    }
    files::write_public(output, file.to_toml())?;
    eprintln!("Wrote {} with {} servers.", output.display(), roster.len());
    if file.network.site.is_some() {
        eprintln!("With its site, its fingerprint is {}.", file.network.fingerprint());
    }
    Ok(())
}
