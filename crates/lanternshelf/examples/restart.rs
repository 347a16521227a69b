//! Measures a holder with a full disk: its start after a kill, its memory, and a search for lost blocks.
//!
//! `cargo build --release && cargo run --release --example restart -- DIR 500GB 11000000 --sparse`

#[allow(dead_code, reason = "`full_disk` uses the rest")]
#[path = "full_disk/disk.rs"]
mod disk;

use std::{
    fs::{self, File},
    io,
    net::TcpListener,
    path::{Path, PathBuf},
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::Parser;
use rand::{SeedableRng, rngs::StdRng};
use rustix::fs::{Advice, fadvise};
use shelf_admin::volunteer::{Folder, Settings};
use shelf_format::{COLUMNS, Pass};
use shelf_net::{
    identity::{Contact, Identity, ServerId},
    placement::HOLDER_HOUSES,
    roster::{self, Member, Network},
};
use shelf_runtime::{Threads, random};
use shelf_store::{Disk, FileDisk, Store, StoreKey, slots_in};

use self::disk::{FREE, MadeUpDisk, stripe};

const PAGE_BYTES: usize = 4096;
/// Enough for a fleet to keep spare copies.
const OTHER_HOLDERS: u8 = 29;
const STARTS: usize = 5;
const PATIENCE: Duration = Duration::from_secs(600);

#[derive(Parser)]
struct Args {
    /// A new folder, removed afterwards
    dir: PathBuf,
    capacity: ByteSize,
    blocks: usize,
    /// Leave the blocks out of the file, since a start reads none. The server's scrub drops a few
    #[arg(long)]
    sparse: bool,
    /// Also store so many spare copies, and wait in the last start until the server has found them
    #[arg(long, default_value_t = 0)]
    spares: usize,
}

/// A file whose holes read as a made-up disk.
struct Hollow {
    file: FileDisk,
    made_up: MadeUpDisk,
    reads: AtomicUsize,
    keeps_only_labels: AtomicBool,
}

impl Disk for Hollow {
    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.reads.fetch_add(1, Relaxed);
        self.file.read_device(offset, bytes)?;
        if bytes[..32] == [0; 32] { self.made_up.read_at(offset, bytes) } else { Ok(()) }
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let kept = if self.keeps_only_labels.load(Relaxed) { PAGE_BYTES } else { bytes.len() };
        self.file.write_at(offset, &bytes[..kept])
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    fn len(&self) -> u64 {
        self.file.len()
    }
}

fn main() -> Result<()> {
    let args = Args::parse();
    fs::create_dir(&args.dir).context("the folder must be new")?;
    let outcome = measure(&args);
    fs::remove_dir_all(&args.dir)?;
    outcome
}

fn measure(args: &Args) -> Result<()> {
    let (folder, identity) = (Folder::new(&args.dir), Identity::from_seed(random()));
    let mut settings = Settings::new(TcpListener::bind("127.0.0.1:0")?.local_addr()?, 1 << 20);
    folder.create(&settings, &identity)?;
    let _others = join_silent_network(&folder, &identity, &settings)?;

    settings.blocks = "large".into();
    settings.capacity = Some(args.capacity.0);
    folder.save_settings(&settings)?;
    let path = args.dir.join(&settings.blocks);
    fill_and_search(args, &path, slots_in(settings.store_bytes()), &identity)?;
    for start in 1..=STARTS {
        let file = File::open(&path)?;
        file.sync_all()?;
        fadvise(&file, 0, None, Advice::DontNeed)?;
        start_and_kill(args, &folder, if start == STARTS { args.spares } else { 0 })?;
    }
    Ok(())
}

/// Makes it a holder in a network where nobody else answers. Gives the others' ports.
fn join_silent_network(
    folder: &Folder,
    identity: &Identity,
    settings: &Settings,
) -> Result<Vec<TcpListener>> {
    let mut contacts = vec![Contact { id: ServerId::of(identity), address: settings.listen }];
    let (key, mut ports) = (|number| Identity::from_seed([number; 32]), Vec::new());
    for number in 0..=OTHER_HOLDERS {
        let port = TcpListener::bind("127.0.0.1:0")?;
        contacts.push(Contact { id: ServerId::of(&key(number)), address: port.local_addr()? });
        ports.push(port);
    }
    let network = Network::new(Vec::from_iter(contacts.pop()), Duration::from_secs(300), true);
    let houses = contacts.into_iter().zip(HOLDER_HOUSES.into_iter().cycle());
    let members = Vec::from_iter(houses.map(|(it, house)| Member::new(it, house, random())));
    let (pass, now) = (Pass::from_seed(random()).key(), std::time::UNIX_EPOCH.elapsed()?);
    let file = roster::found(network, [&key(OTHER_HOLDERS)], &members, pass, now)?;
    fs::write(folder.network_path(), file.to_toml())?;
    Ok(ports)
}

/// Makes a store as version 0.5 would, and gives it hints.
fn fill_and_search(args: &Args, path: &Path, slots: usize, identity: &Identity) -> Result<()> {
    ensure!(args.blocks + args.spares < slots, "there are only {slots} slots");
    let names = in_parallel(args.blocks.div_ceil(COLUMNS), |it| stripe(it as u32).name());
    let stamp = Pass::from_seed(random()).stamp(&names[0]);
    let mut blocks = Vec::from_iter(0..args.blocks as u32);
    blocks.resize(slots, FREE);
    let made_up =
        MadeUpDisk::new(identity, stamp, names, blocks, 0, &mut StdRng::from_seed(random()));
    let file = FileDisk::create(path, made_up.len())?;
    made_up.copy_to(&file, !args.sparse)?;
    file.expect_random_access();
    let disk = Arc::new(Hollow { file, made_up, reads: 0.into(), keeps_only_labels: false.into() });
    let after_a_start = |what: &str, work: &dyn Fn(&Store) -> usize| -> Result<()> {
        let store = Store::open(disk.clone(), &StoreKey::derive(identity), random())?;
        let (start, before) = (Instant::now(), disk.reads.load(Relaxed));
        let (count, reads) = (work(&store), disk.reads.load(Relaxed) - before);
        println!("{count} {what}: {reads} reads, {:.2?}", start.elapsed());
        Ok(disk.sync()?)
    };
    println!("{} blocks in {slots} slots", args.blocks);
    after_a_start("pages of hints made, on all cores", &|store| {
        in_parallel(store.hint_pages(), |page| store.mend_hints(page)).len()
    })?;
    after_a_start("blocks found in a thousandth of the ring", &|store| {
        let step = |slot| store.search_next_columns(slot, |it| it < u64::MAX / 1000);
        std::iter::successors(Some(step(0)), |last| last.1.map(step)).map(|it| it.0.len()).sum()
    })?;
    disk.keeps_only_labels.store(args.sparse, Relaxed);
    after_a_start("spare copies stored", &|store| {
        in_parallel(args.spares.div_ceil(COLUMNS), |number| {
            let stripe = stripe(u32::MAX - number as u32);
            (0..COLUMNS as u8).try_for_each(|it| store.put_spare(&stripe.block(it, stamp), None))
        });
        store.spare_len()
    })
}

fn start_and_kill(args: &Args, folder: &Folder, spares: usize) -> Result<()> {
    let (program, start) =
        (std::env::current_exe()?.with_file_name("../lanternshelf"), Instant::now());
    let mut server =
        Command::new(program).args(["server", "run", "--dir"]).arg(&args.dir).spawn()?;
    let outcome = shelf_runtime::run(Threads::ONE, async |machine| {
        let mut first = None;
        loop {
            if let Ok(report) = folder.status(&machine).await {
                let first = *first.get_or_insert((start.elapsed(), report.status.blocks));
                if report.count("spare_copies") >= Some(spares as u64) {
                    return Ok(first);
                }
            }
            ensure!(
                start.elapsed() < PATIENCE && server.try_wait()?.is_none(),
                "it does not serve"
            );
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    });
    let status = fs::read_to_string(format!("/proc/{}/status", server.id()));
    server.kill().and_then(|()| server.wait())?;
    let ((took, blocks), status) = (outcome?, status?);
    ensure!(args.sparse || blocks == args.blocks, "blocks are missing");
    let memory = status.lines().filter(|it| it.starts_with("VmRSS") || it.starts_with("VmHWM"));
    let memory = Vec::from_iter(memory.flat_map(str::split_whitespace)).join(" ");
    println!("serving {blocks} blocks after {took:.3?}. With {spares} spare copies: {memory}");
    Ok(())
}

fn in_parallel<T: Send>(count: usize, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
    let (share, work) = (count.div_ceil(Threads::cores()).max(1), &work);
    std::thread::scope(|scope| {
        let part = |from| scope.spawn(move || Vec::from_iter((from..count).take(share).map(work)));
        let parts = Vec::from_iter((0..count).step_by(share).map(part));
        parts.into_iter().flat_map(|it| it.join().expect("the work does not panic")).collect()
    })
}
