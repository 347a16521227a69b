//! Measures how long a server with many blocks takes to start, and the memory of its index.
//!
//! `cargo build --release && cargo run --release --example restart -- DIR BLOCKS [--sparse]`

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    net::TcpListener,
    path::PathBuf,
    process::Command,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use rustix::fs::{Advice, fadvise};
use shelf_admin::volunteer::{Folder, Settings};
use shelf_format::{COLUMNS, Pass, Stripe};
use shelf_net::{
    identity::{Contact, Identity, ServerId},
    roster::{Network, NetworkFile},
};
use shelf_runtime::Threads;
use shelf_store::{Disk, FileDisk, SLOT_BYTES, Store, StoreKey, disk_bytes_for};

const PAGE_BYTES: usize = 4096;
const STRIPES_PER_PUT: usize = 5;

#[derive(Parser)]
struct Args {
    /// A new folder, removed afterwards
    dir: PathBuf,
    blocks: usize,
    /// Write the header and table but not the slots, which a start does not read
    #[arg(long)]
    sparse: bool,
}

/// Drops the writes of noise, keeps a slot only until it is read back, and never flushes.
struct Sparse(FileDisk, Mutex<BTreeMap<u64, Vec<u8>>>);

impl Disk for Sparse {
    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let Some(slot) = self.1.lock().unwrap().remove(&offset) else {
            return self.0.read_at(offset, bytes);
        };
        bytes.copy_from_slice(&slot[..bytes.len()]);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if bytes.len() == SLOT_BYTES {
            self.1.lock().unwrap().insert(offset, bytes.to_vec());
        }
        if bytes.len() == PAGE_BYTES { self.0.write_at(offset, bytes) } else { Ok(()) }
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn len(&self) -> u64 {
        self.0.len()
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
    let (folder, identity) = (Folder::new(&args.dir), Identity::from_seed(shelf_runtime::random()));
    let mut settings = Settings::new(TcpListener::bind("127.0.0.1:0")?.local_addr()?, 1 << 20);
    folder.create(&settings, &identity)?;
    // The network's one steward never answers.
    let steward = TcpListener::bind("127.0.0.1:0")?;
    let id = ServerId::of(&Identity::from_seed(shelf_runtime::random()));
    let network = Network::new(
        vec![Contact { id, address: steward.local_addr()? }],
        Duration::from_secs(300),
        true,
    );
    fs::write(folder.network_path(), NetworkFile::bare(network).to_toml())?;

    settings.blocks = "large".into();
    settings.capacity = Some(disk_bytes_for(args.blocks) + (64 << 20));
    folder.save_settings(&settings)?;
    let path = args.dir.join(&settings.blocks);
    let disk = FileDisk::create(&path, settings.store_bytes())?;
    let disk: Arc<dyn Disk> =
        if args.sparse { Arc::new(Sparse(disk, Mutex::default())) } else { Arc::new(disk) };
    fill(disk, &identity, args.blocks)?;

    let program = std::env::current_exe()?.with_file_name("../lanternshelf");
    for _ in 0..5 {
        let file = File::open(&path)?;
        file.sync_all()?;
        fadvise(&file, 0, None, Advice::DontNeed)?;
        let start = Instant::now();
        let mut server =
            Command::new(&program).args(["server", "run", "--dir"]).arg(&args.dir).spawn()?;
        let report = shelf_runtime::run(Threads::ONE, async |machine| {
            loop {
                match folder.status(&machine).await {
                    Err(_) if start.elapsed().as_secs() < 60 => {
                        tokio::time::sleep(Duration::from_millis(2)).await;
                    }
                    report => return report,
                }
            }
        });
        let took = start.elapsed();
        let status = fs::read_to_string(format!("/proc/{}/status", server.id()));
        server.kill().and_then(|()| server.wait())?;
        ensure!(report?.status.blocks == args.blocks, "blocks are missing");
        let status = status?;
        let memory =
            status.lines().filter(|line| line.starts_with("VmRSS") || line.starts_with("VmHWM"));
        let memory: Vec<_> = memory.flat_map(str::split_whitespace).collect();
        println!("serving after {took:.3?}  {}", memory.join(" "));
    }
    Ok(())
}

fn fill(disk: Arc<dyn Disk>, identity: &Identity, blocks: usize) -> Result<()> {
    let start = Instant::now();
    let store = Store::create(disk, &StoreKey::derive(identity), shelf_runtime::random())?;
    println!("made {} slots of {SLOT_BYTES} bytes in {:.1?}", store.slots(), start.elapsed());
    let pass = Pass::from_seed(shelf_runtime::random());
    let mut putting = Duration::ZERO;
    while store.len() < blocks {
        let mut group = Vec::new();
        for stripe in (0..STRIPES_PER_PUT).map(|_| Stripe::padded(&[], &shelf_runtime::random())) {
            let stamp = pass.stamp(&stripe.name());
            group.extend((0..COLUMNS as u8).map(|column| stripe.block(column, stamp)));
        }
        group.truncate(blocks - store.len());
        let start = Instant::now();
        store.put(&group)?;
        putting += start.elapsed();
    }
    println!("stored {:.0} blocks a second", blocks as f64 / putting.as_secs_f64());
    Ok(())
}
