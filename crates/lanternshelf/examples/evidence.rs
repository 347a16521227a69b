//! The parts of `scripts/check_history.py` that need the formats. It only reports; the script judges.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    net::{IpAddr, SocketAddr},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::Result;
use bytesize::ByteSize;
use clap::Parser;
use data_encoding::HEXLOWER;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::json;
use shelf_admin::{
    steward,
    volunteer::{self, Folder},
};
use shelf_format::{CheckedBlock, FileKey, Pass, StripeName};
use shelf_net::{
    identity::{Contact, Identity, ServerId},
    lane::Lane,
    roster::{self, BANDWIDTH_USUAL, House, Member, Network},
};
use shelf_runtime::{Machine, Threads, files};
use shelf_sdk::Entrance;
use shelf_store::{FileDisk, Store, StoreKey};

/// Enough of a stripe's name to tell it from the others, and to know it on a disk.
type Tag = [u8; 8];

const PAGE_BYTES: usize = 4096;
/// Chi-squared with 255 degrees of freedom passes this less than once in 10^16 tries.
const CHI_SQUARED_MAX: f64 = 500.0;
const STEWARDS: usize = 3;
const FIRST_PORT: u16 = 7400;
const DAY_SECONDS: u64 = 24 * 3600;
/// The ports of ten volunteers.
const PORTS_MBIT: [u64; 10] = [100, 100, 100, 300, 300, 300, 300, 1000, 1000, 1000];

#[derive(Parser)]
enum Command {
    /// Print each server's intact blocks, as a mask of columns for each stripe
    Blocks { folders: Vec<PathBuf> },
    /// Print the same of its spare copies
    Spares { folders: Vec<PathBuf> },
    /// Search each server's store for patterns, a marker and the names of its stripes
    Search { marker: String, folders: Vec<PathBuf> },
    /// Print the stripes of each key on standard input, or null
    Stripes { network: PathBuf, pass: PathBuf },
    /// Write one machine's part of a test network. Anyone can derive its keys from the seed
    Found(Founding),
}

#[derive(clap::Args)]
struct Founding {
    dir: PathBuf,
    /// Every machine's address, in the same order on all of them. One listed twice gets two shares
    #[arg(required = true)]
    machines: Vec<IpAddr>,
    /// This machine's place in that list. Leave it out on a machine for clients
    #[arg(long)]
    place: Option<usize>,
    #[arg(long)]
    seed: String,
    #[arg(long, default_value_t = 6)]
    servers_each: usize,
    #[arg(long, default_value = "64MiB")]
    capacity: ByteSize,
    /// Draw ports of 100 to 1,000 Mbit/s, and disks of a tenth to twice the capacity
    #[arg(long)]
    unequal: bool,
    #[arg(long, default_value_t = 20)]
    grace_seconds: u64,
    /// The reporters' passes to write in `passes/`, each with its id
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "newsroom,desk,post0,post1,post2,small,crashing,folders"
    )]
    passes: Vec<String>,
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Blocks { folders } => folders.iter().try_for_each(|folder| blocks(folder)),
        Command::Spares { folders } => folders.iter().try_for_each(|folder| spares(folder)),
        Command::Search { marker, folders } => {
            folders.iter().try_for_each(|folder| search(folder, marker.as_bytes()))
        }
        Command::Stripes { network, pass } => {
            let entrance = Entrance::read(&network, &pass)?.for_readers();
            shelf_runtime::run(Threads::ONE, |machine| stripes(machine, entrance))
        }
        Command::Found(founding) => founding.write(),
    }
}

fn tag(name: &StripeName) -> Tag {
    *name.0.first_chunk().expect("a name is longer than a tag")
}

/// For each stripe, a bit for each of its columns.
type Masks = BTreeMap<String, u32>;

fn add(masks: &mut Masks, block: &CheckedBlock) {
    let stripe = HEXLOWER.encode(&tag(&block.address.stripe));
    *masks.entry(stripe).or_default() |= 1 << block.address.column;
}

fn blocks(folder: &Path) -> Result<()> {
    let mut masks = Masks::new();
    Folder::new(folder).scan(|_, block| add(&mut masks, &block))?;
    println!("{}", json!(masks));
    Ok(())
}

/// Only an open store finds its spare copies. Opening may write, so this opens a copy.
fn spares(folder: &Path) -> Result<()> {
    let copy = tempfile::NamedTempFile::new()?;
    fs::copy(folder.join("blocks"), &copy)?;
    let key = StoreKey::derive(&Folder::new(folder).identity()?);
    let store = Store::open(Arc::new(FileDisk::open(copy.path())?), &key, shelf_runtime::random())?;
    let found = (0..store.slots() as u32).filter_map(|slot| store.recover_spare(slot));
    let mut masks = Masks::new();
    found.filter_map(|it| store.get_spare(it.position)).for_each(|it| add(&mut masks, &it));
    println!("{}", json!(masks));
    Ok(())
}

fn search(folder: &Path, marker: &[u8]) -> Result<()> {
    let is_plain =
        |bytes: &[u8]| has_pattern(bytes) || memchr::memmem::find(bytes, marker).is_some();
    let (mut tags, mut blocks, mut plain_blocks) = (BTreeSet::new(), 0, 0);
    Folder::new(folder).scan(|_, block| {
        tags.insert(tag(&block.address.stripe));
        blocks += 1;
        plain_blocks += usize::from(is_plain(&block.data));
    })?;
    let mut disk = fs::read(folder.join("blocks"))?;
    for name in ["notices", "spent"] {
        // A guard has neither.
        disk.extend(fs::read(folder.join(name)).unwrap_or_default());
    }
    let names = tags.iter().filter(|tag| memchr::memmem::find(&disk, *tag).is_some()).count();
    let report = json!({
        "pages": disk.len() / PAGE_BYTES,
        "plain_pages": disk.chunks(PAGE_BYTES).filter(|page| is_plain(page)).count(),
        "blocks": blocks,
        "plain_blocks": plain_blocks,
        "names": names,
    });
    println!("{report}");
    Ok(())
}

/// Not the product's own test for noise, which is among the things being checked.
fn has_pattern(bytes: &[u8]) -> bool {
    let mut counts = [0u32; 256];
    bytes.iter().for_each(|byte| counts[usize::from(*byte)] += 1);
    let expected = bytes.len() as f64 / 256.0;
    let squares: f64 = counts.iter().map(|count| (f64::from(*count) - expected).powi(2)).sum();
    squares / expected > CHI_SQUARED_MAX
}

async fn stripes(machine: Machine, entrance: Entrance) -> Result<()> {
    let client = entrance.join(&machine, Lane::Newsroom).await?;
    let of_key = async |text: String| -> Result<BTreeSet<String>> {
        let publication = client.open(&FileKey::find(&text)?).await?;
        let stacks: Vec<_> = publication.stacks().try_collect().await?;
        let names = stacks.iter().flat_map(|stack| stack.stripes());
        Ok(names.map(|name| HEXLOWER.encode(&tag(name))).collect())
    };
    let keys: Vec<_> = io::stdin().lines().collect::<Result<_, _>>()?;
    let mut answers = stream::iter(keys).map(of_key).buffered(16);
    while let Some(answer) = answers.next().await {
        println!("{}", json!(answer.ok()));
    }
    Ok(())
}

impl Founding {
    fn secret(&self, purpose: &str, index: usize) -> [u8; 32] {
        blake3::hash(format!("{} {purpose} {index}", self.seed).as_bytes()).into()
    }

    /// A server's port in bytes a second, if the fleet's differ.
    fn port_of(&self, index: usize) -> Option<u64> {
        let draw = usize::from(self.secret("port", index)[0]);
        self.unequal.then_some(PORTS_MBIT[draw % PORTS_MBIT.len()] * 1_000_000 / 8)
    }

    fn capacity_of(&self, index: usize) -> u64 {
        let draw = u64::from(self.secret("disk", index)[0]);
        let tenths = if self.unequal { 1 + draw % 20 } else { 10 };
        self.capacity.0 * tenths / 10
    }

    /// Server I is on machine I / `servers_each`, in house I mod 3. Steward I is on machine I.
    fn write(&self) -> Result<()> {
        let node = |role: &str, index, machine: usize, port: usize| {
            let key = Identity::from_seed(self.secret(role, index));
            let address = SocketAddr::new(self.machines[machine], FIRST_PORT + port as u16);
            (machine, Contact { id: ServerId::of(&key), address }, key)
        };
        let each = self.servers_each;
        let servers: Vec<_> = (0..self.machines.len() * each)
            .map(|index| node("server", index, index / each, STEWARDS + index))
            .collect();
        let stewards: Vec<_> = (0..STEWARDS)
            .map(|index| node("steward", index, index % self.machines.len(), index))
            .collect();
        let member = |(index, (_, contact, _)): (usize, &(_, Contact, _))| {
            let salt = *self.secret("salt", index).first_chunk().expect("a salt is short");
            Member {
                points: Member::points_for(self.capacity_of(index), self.capacity.0),
                bandwidth: self.port_of(index).unwrap_or(BANDWIDTH_USUAL),
                ..Member::new(*contact, House::ALL[index % 3], salt)
            }
        };
        let members: Vec<_> = servers.iter().enumerate().map(member).collect();
        let contacts = stewards.iter().map(|(_, contact, _)| *contact).collect();
        let network = Network::new(contacts, Duration::from_secs(self.grace_seconds), true);
        let network = Network { usual_capacity: self.capacity.0, ..network };
        let pass = Pass::from_seed(self.secret("pass", 0));
        // Machines that found it on the same day sign the same lists.
        let today = SystemTime::UNIX_EPOCH.elapsed()?.as_secs() / DAY_SECONDS * DAY_SECONDS;
        let keys = stewards.iter().map(|(_, _, key)| key);
        let file = roster::found(network, keys, &members, pass.key(), Duration::from_secs(today))?;
        files::create_private_dir(&self.dir)?;
        files::write_public(&self.dir.join("network.toml"), file.to_toml())?;
        files::write_secret(&self.dir.join("publish.pass"), pass.expose_text().as_bytes())?;
        files::create_private_dir(&self.dir.join("passes"))?;
        for (index, name) in self.passes.iter().enumerate() {
            let pass = Pass::rationed(self.secret("reporter", index));
            let path = self.dir.join("passes").join(name);
            files::write_secret(&path.with_extension("pass"), pass.expose_text().as_bytes())?;
            files::write_public(&path.with_extension("id"), pass.key().reporter_id())?;
        }

        let here = self.place.map(|place| self.machines[place]);
        let is_here =
            |(_, (machine, ..)): &(_, &(usize, _, _))| Some(self.machines[*machine]) == here;
        for (index, (_, contact, key)) in servers.iter().enumerate().filter(is_here) {
            let is_holder = members[index].house != House::Guard;
            let capacity = is_holder.then(|| self.capacity_of(index));
            let mut settings = volunteer::Settings::new(contact.address, capacity);
            settings.bandwidth = self.port_of(index).map(volunteer::Bandwidth::Rate);
            (settings.paced_threads, settings.work_threads) = (Some(1), Some(1));
            settings.network = "../../network.toml".into();
            Folder::new(self.dir.join(format!("servers/{index}"))).create(&settings, key)?;
        }
        for (index, (_, contact, key)) in stewards.iter().enumerate().filter(is_here) {
            let mut settings = steward::Settings::new(contact.address);
            settings.network = "../../network.toml".into();
            steward::Folder::new(self.dir.join(format!("stewards/{index}")))
                .create(&settings, key)?;
        }
        Ok(())
    }
}
