//! `server apply`: asks the stewards to admit this server, or to change what they list.

use std::{fs, net::SocketAddr, time::Duration};

use anyhow::{Result, ensure};
use futures::future::join_all;
use shelf_net::{
    identity::Contact,
    roster::{WebAddress, Zone},
    rpc::Peers,
};
use shelf_runtime::{Machine, files};
use shelf_server::steward::{
    Application, Correction, NOTE_BYTES_MAX, OPERATOR_BYTES_MAX, Progress, Request,
};

use super::{Folder, ahead::Ahead, amounts::parse_size, check::Outsider, resize};

/// A steward dials the server back before it answers.
const PATIENCE: Duration = Duration::from_secs(20);

pub(super) const REQUEST: &str = "request.json";
const REQUEST_VERSION: u32 = 1;

/// The latest change that the volunteer has asked for. The server tells stewards who missed it.
pub fn last_request(folder: &Folder) -> Option<Request> {
    let (version, request): (u32, _) =
        serde_json::from_slice(&fs::read(folder.file(REQUEST)).ok()?).ok()?;
    (version == REQUEST_VERSION).then_some(request)
}

/// What only the volunteer can tell the stewards.
#[derive(clap::Args)]
pub struct Introduction {
    /// A label for you, the same on all your servers. Its hash is public, so use no real name
    #[arg(long, value_name = "LABEL", value_parser = text_of::<OPERATOR_BYTES_MAX>)]
    pub operator: Option<String>,
    /// The company that hosts the server, such as Hetzner, or at home your Internet provider. It is public
    #[arg(long, value_name = "NAME")]
    pub zone: Option<Zone>,
    /// A line for the stewards alone, such as who can vouch for you
    #[arg(long, value_name = "TEXT", value_parser = text_of::<NOTE_BYTES_MAX>)]
    pub note: Option<String>,
}

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    introduction: Introduction,
    /// Ask ahead for the address that the server will move to
    #[arg(long, value_name = "IP:PORT")]
    address: Option<SocketAddr>,
    /// Ask ahead for the capacity that it will have
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    capacity: Option<u64>,
}

pub async fn run(folder: &Folder, machine: &Machine, args: Args) -> Result<()> {
    let mut outsider = Outsider::connect(folder, machine).await?;
    let settings = &mut outsider.settings;
    let ahead = Ahead::new(folder, settings, args.address, args.capacity);
    let shrinks = args.capacity.is_some() && args.capacity < settings.capacity;
    ahead.apply_to(settings);
    settings.check()?;
    if shrinks {
        resize::plan(folder, settings)?;
    }
    ahead.announce(folder)?;
    let is_correction =
        args.address.is_some() || args.capacity.is_some() || args.introduction.zone.is_some();
    send(folder, &outsider, args.introduction, is_correction).await
}

/// What to ask the stewards for. It is saved first.
pub fn note_request(
    folder: &Folder,
    outsider: &Outsider,
    zone: Option<Zone>,
    is_correction: bool,
) -> Result<Request> {
    let Outsider { settings, directory, host, id, .. } = outsider;
    let (network, last) = (directory.network(), last_request(folder));
    let table = directory.table();
    let listed_zone = table.listing(id).and_then(|it| it.member.zone);
    let zone = listed_zone.map_or(Ok(zone), |listed| Ahead::zone(folder, listed, zone))?;
    let mut request = Request {
        serial: last
            .as_ref()
            .map_or(0, |it| it.serial.saturating_add(1))
            .max(host.unix_time().as_millis() as u64),
        address: settings.public_address(),
        capacity: settings.capacity,
        bandwidth: settings.offered_bandwidth(),
        zone,
        other_address: settings.other_address,
        web_address: settings.web_address()?.map(|it| it.to_string()),
        port: settings.offered_port(),
    };
    let is_listed =
        |it: &Request| table.listing(id).is_some_and(|now| it.is_granted(&network, now));
    let withdraws = is_correction && is_listed(&request);
    // Once the stewards have given a zone, only --zone asks for another.
    request.zone =
        zone.or(last.and_then(|it| it.zone).filter(|_| listed_zone.is_none() && !withdraws));
    ensure!(
        request.web_address.as_ref().is_none_or(|it| network.may_list(it)),
        "web_address must begin with https://, name a public site, and have at most {} characters",
        WebAddress::LISTED_BYTES_MAX
    );
    // Asking for what is listed already withdraws a waiting change only if that is meant.
    if is_correction || !is_listed(&request) {
        files::write_secret(
            &folder.file(REQUEST),
            serde_json::to_vec(&(REQUEST_VERSION, &request))?,
        )?;
    }
    Ok(request)
}

/// Fails unless a majority of the stewards have the application, or have approved it.
pub async fn send(
    folder: &Folder,
    outsider: &Outsider,
    introduction: Introduction,
    is_correction: bool,
) -> Result<()> {
    let Outsider { directory, host, id, .. } = outsider;
    let (network, peers) = (directory.network(), Peers::new(host.clone(), *id));
    let request = note_request(folder, outsider, introduction.zone, is_correction)?;
    let application = Application {
        request,
        operator: introduction.operator.unwrap_or_default(),
        note: introduction.note.unwrap_or_default(),
    };
    let ask = async |steward: &Contact| match is_correction {
        true => peers.call(steward, &Correction(application.clone()), PATIENCE).await,
        false => peers.call(steward, &application, PATIENCE).await,
    };
    let replies = network.stewards.iter().map(ask);
    let (mut queued, mut approved) = (0, 0);
    for (steward, reply) in network.stewards.iter().zip(join_all(replies).await) {
        let address = steward.address;
        match reply {
            Ok(Ok(Progress::Queued(_))) => queued += 1,
            Ok(Ok(Progress::Approved)) => approved += 1,
            Ok(Err(error)) => eprintln!("The steward at {address} refused: {error}."),
            Err(_) => eprintln!("The steward at {address} does not answer."),
        }
    }
    let (all, needed) = (network.stewards.len(), network.majority());
    ensure!(
        queued + approved >= needed,
        "the application reached {} of {all} stewards, and it takes {needed}. Send it again with \
         `lanternshelf server apply`",
        queued + approved
    );
    if approved >= needed {
        eprintln!("The stewards have approved it.");
    } else {
        // `check` knows nothing of a change that was asked for ahead.
        let next = match directory.current().admitted(id) {
            Some(_) => "Run this command again to see whether they have",
            None => "`lanternshelf server check` says when they have",
        };
        eprintln!(
            "Applied. {approved} of {all} stewards have approved it, and it takes {needed}. {next}."
        );
    }
    Ok(())
}

fn text_of<const BYTES_MAX: usize>(text: &str) -> Result<String, String> {
    match text.trim() {
        "" => Err("it is empty".into()),
        text if text.len() > BYTES_MAX => Err(format!("it is longer than {BYTES_MAX} bytes")),
        text => Ok(text.into()),
    }
}
