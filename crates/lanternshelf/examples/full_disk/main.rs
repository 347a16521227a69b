//! Measures holders with full-size indexes: at rest, under a flood of digests, and after a loss.
//!
//! `cargo run --release --example full_disk -- --blocks 10000000`
//!
//! Each holder is a process with the real server, on loopback. Its disk makes up blocks when they
//! are read, and the time that takes is left out of the processor's share. Every read is checked.
//! With `--file`, the holder that is read has a real store, and is killed in the middle of repair.

mod disk;

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::{SocketAddr, TcpListener},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use futures::future::join_all;
use rand::{Rng, SeedableRng, rngs::StdRng};
use rustix::{
    fs::{Advice, fadvise},
    time::ClockId,
};
use shelf_format::{COLUMNS, Pass, StripeName};
use shelf_net::{
    identity::{Contact, Identity, ServerId},
    placement::{self, COPIES, HOLDER_HOUSES},
    roster::{self, Directory, Member, Network},
    rpc::Peers,
};
use shelf_runtime::{Reach, Threads};
use shelf_server::{
    Config, Limits, Server, holder::calls::Get, repair::calls::Digest, spares::EarlierRoster,
};
use shelf_store::{Disk, FileDisk, Records, Store, StoreKey};
use tokio::time::sleep;

use self::disk::{MadeUpDisk, NoDisk, address, processor_nanos, stripe};

const MINUTE: Duration = Duration::from_secs(60);

#[derive(Parser)]
struct Args {
    /// Blocks on each holder
    #[arg(long, default_value_t = 10_000_000)]
    blocks: usize,
    #[arg(long, default_value_t = 10)]
    holders: u8,
    /// How many of them are lost
    #[arg(long, default_value_t = 1)]
    lose: u8,
    /// Stop this long after the loss, even if repair has not ended
    #[arg(long, default_value_t = 60)]
    minutes: u32,
    /// Keep holder 0's store in this new file, and out of the page cache. It is removed afterwards
    #[arg(long)]
    file: Option<PathBuf>,
    /// Free slots, for each hundred blocks
    #[arg(long, default_value_t = 50)]
    spare_percent: usize,
    /// How long the holders settle, and then are watched at rest
    #[arg(long, default_value_t = 120)]
    rest_seconds: u64,
    /// Run as this holder, with the names in `--names` and the steward's address last in `--ports`
    #[arg(long, hide = true)]
    serve: Option<u8>,
    #[arg(long, hide = true)]
    names: Option<PathBuf>,
    #[arg(long, hide = true, value_delimiter = ',')]
    ports: Vec<u16>,
}

/// What a holder reports: processor nanoseconds, disk operations, blocks, and its memory at most.
type Reading = [f64; 4];

struct Holder(Child);

fn main() -> Result<()> {
    let args = Args::parse();
    match (args.serve, &args.names) {
        (Some(me), Some(names)) => serve(me, &args, &read_names(names)?),
        _ => {
            // Also makes sure that the file is new.
            args.file.as_ref().map(fs::File::create_new).transpose()?;
            let outcome = measure(&args);
            args.file.as_ref().map(fs::remove_file).transpose()?;
            outcome
        }
    }
}

fn identity(number: u8) -> Identity {
    Identity::from_seed([number; 32])
}

/// Holder `n` has identity `n`, and the steward, which never answers, comes last.
fn directory(ports: &[u16]) -> Result<(Directory, Vec<Contact>)> {
    let contact = |(number, port)| Contact {
        id: ServerId::of(&identity(number)),
        address: SocketAddr::from(([127, 0, 0, 1], port)),
    };
    let mut contacts: Vec<_> = (0..).zip(ports.iter().copied()).map(contact).collect();
    let mut network = Network::new(contacts.pop().into_iter().collect(), 5 * MINUTE, true);
    network.id = [1; 32];
    let houses = contacts.iter().zip(HOLDER_HOUSES.into_iter().cycle());
    let members: Vec<_> =
        houses.map(|(contact, house)| Member::new(*contact, house, [0; 8])).collect();
    let (steward, pass) = (identity(contacts.len() as u8), Pass::from_seed([0; 32]).key());
    Ok((roster::found(network, [&steward], &members, pass, MINUTE)?.directory(), contacts))
}

fn read_names(path: &Path) -> Result<Vec<StripeName>> {
    Ok(fs::read(path)?.as_chunks().0.iter().copied().map(StripeName).collect())
}

fn memory(field: &str) -> Result<f64> {
    let status = fs::read_to_string("/proc/self/status")?;
    let kib = status.split_once(field).and_then(|(_, rest)| rest.split_whitespace().next());
    Ok(kib.context("no such field")?.parse::<f64>()? * 1024.0)
}

/// Answers each line with a [`Reading`]. The line lists the holders that are lost.
fn serve(me: u8, args: &Args, names: &[StripeName]) -> Result<()> {
    let ((directory, contacts), key) = (directory(&args.ports)?, identity(me));
    let (roster, own) = (directory.current(), contacts[usize::from(me)]);
    let segments = placement::segments_of(roster.ring(), &own.id);
    let is_ours = |at: u64| {
        segments
            .get(segments.partition_point(|it| *it.end() < at))
            .is_some_and(|it| it.contains(&at))
    };
    let blocks =
        (0..(names.len() * COLUMNS) as u32).filter(|it| is_ours(address(names, *it).position()));
    let (stamp, mut rng) =
        (Pass::from_seed([0; 32]).stamp(&names[0]), StdRng::seed_from_u64(me.into()));
    let file = args.file.as_ref().filter(|_| me == 0);
    let is_restart = file.map(fs::metadata).transpose()?.is_some_and(|it| it.len() > 0);
    let blocks = if is_restart { Vec::new() } else { blocks.collect() };
    let disk = MadeUpDisk::new(&key, stamp, names.to_vec(), blocks, args.spare_percent, &mut rng);
    let disk = Arc::new(disk);
    let stored: Arc<dyn Disk> = match file {
        None => disk.clone(),
        Some(path) => {
            if !is_restart {
                fs::remove_file(path)?;
                disk.copy_to(&FileDisk::create(path, disk.len())?, true)?;
            }
            keep_uncached(fs::File::open(path)?);
            Arc::new(FileDisk::open(path)?)
        }
    };
    let (store_key, disks_memory) = (StoreKey::derive(&key), memory("VmRSS:")?);
    let store = Arc::new(Store::open(stored, &store_key, rng.random())?);
    let notices = Records::open(Arc::new(NoDisk), &store_key, rng.random())?;
    shelf_runtime::run(Threads { paced: 1, work: 2 }, async |machine| {
        let host = machine.server_host(&key, own.address, Reach::direct(true))?;
        let limits = Limits { repair_rate: Some(37_500_000), ..Limits::default() };
        let config = Config {
            identity: Arc::new(key),
            directory: directory.clone(),
            store: store.clone(),
            notices,
            spent: Records::open(Arc::new(NoDisk), &store_key, rng.random())?,
            earlier_roster: EarlierRoster::open(Arc::new(parking_lot::Mutex::new(Vec::new()))),
            limits,
        };
        let _server = Server::start(host, config);
        let (lines, mut inbox) = tokio::sync::mpsc::unbounded_channel();
        std::thread::spawn(move || std::io::stdin().lines().try_for_each(|line| lines.send(line)));
        let mut silent = Vec::new();
        while let Some(line) = inbox.recv().await {
            for lost in line?.split_whitespace() {
                silent.push(contacts[lost.parse::<usize>()?].id);
                directory.set_silent(&identity(contacts.len() as u8), silent.clone(), MINUTE)?;
            }
            let nanos = processor_nanos(ClockId::ProcessCPUTime) - disk.own_nanos.load(Relaxed);
            println!(
                "{nanos} {} {} {}",
                disk.operations.load(Relaxed),
                store.len(),
                memory("VmHWM:")? - disks_memory
            );
        }
        Ok(())
    })
}

/// A full-size store is far larger than memory, so a read must not find its block there.
fn keep_uncached(file: fs::File) {
    std::thread::spawn(move || {
        while uncache(&file).is_ok() {
            std::thread::sleep(Duration::from_secs(1));
        }
    });
}

fn uncache(file: &fs::File) -> Result<()> {
    Ok(fadvise(file, 0, None, Advice::DontNeed)?)
}

impl Holder {
    fn read(&mut self, lost: &str) -> Result<Reading> {
        writeln!(self.0.stdin.as_mut().context("no input")?, "{lost}")?;
        let mut line = String::new();
        BufReader::new(self.0.stdout.as_mut().context("no output")?).read_line(&mut line)?;
        let numbers = line.split_whitespace().map(str::parse).collect::<Result<Vec<f64>, _>>()?;
        numbers.try_into().ok().context("a holder has stopped")
    }
}

impl Drop for Holder {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn measure(args: &Args) -> Result<()> {
    let stripes = (args.blocks * usize::from(args.holders) / COPIES / COLUMNS) as u32;
    let names: Vec<_> = std::thread::scope(|scope| {
        let part = |n| {
            scope.spawn(move || {
                Vec::from_iter((stripes / 6 * n..stripes / 6 * (n + 1)).map(|it| stripe(it).name()))
            })
        };
        Vec::from_iter((0..6).map(part))
            .into_iter()
            .flat_map(|it| it.join().unwrap_or_default())
            .collect()
    });
    let file = tempfile::NamedTempFile::new()?;
    fs::write(&file, Vec::from_iter(names.iter().flat_map(|name| name.0)))?;
    let mut sockets = (0..=args.holders)
        .map(|_| TcpListener::bind("127.0.0.1:0"))
        .collect::<Result<Vec<_>, _>>()?;
    let ports = sockets.iter().map(|it| Ok(it.local_addr()?.port())).collect::<Result<Vec<_>>>()?;
    let _steward = sockets.pop();
    drop(sockets);
    let start_holder = |me: u8| {
        let ports = Vec::from_iter(ports.iter().map(u16::to_string)).join(",");
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["--serve", &me.to_string(), "--ports", &ports, "--names"]).arg(file.path());
        command.args(["--spare-percent", &args.spare_percent.to_string()]);
        command.args(args.file.iter().flat_map(|path| [Path::new("--file"), path]));
        Ok(Holder(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?))
    };
    let mut holders = (0..args.holders).map(start_holder).collect::<Result<Vec<_>>>()?;
    let (directory, contacts) = directory(&ports)?;

    shelf_runtime::run(Threads::ONE, async |machine| {
        let caller = |number| {
            Peers::new(
                machine.dialling_host(&identity(number), Reach::direct(true)),
                contacts[usize::from(number)].id,
            )
        };
        let (reader, flooder, roster, mut rng) =
            (caller(1), caller(2), directory.current(), StdRng::seed_from_u64(0));
        // Times `count` reads from holder 0, with a pause between them.
        let mut time_reads = async |count: usize, pause| -> Result<Vec<Duration>> {
            let mut times = Vec::new();
            while times.len() < count {
                let address = address(&names, rng.random_range(0..(names.len() * COLUMNS) as u32));
                if placement::is_holder(roster.ring(), address.position(), &contacts[0].id) {
                    let start = Instant::now();
                    let block = reader.call(&contacts[0], &Get { address }, MINUTE).await?;
                    times.push(start.elapsed());
                    ensure!(
                        block
                            .and_then(|it| it.check().ok())
                            .is_some_and(|it| it.address == address),
                        "a read failed"
                    );
                    sleep(pause).await;
                }
            }
            Ok(times)
        };
        let pause = Duration::from_millis(5);
        read_all(&mut holders, "")?;
        // The scrub hurries at first, and the disk is slow.
        let rest = Duration::from_secs(args.rest_seconds);
        sleep(rest).await;
        let before = read_all(&mut holders, "")?;
        println!("holder 0 has {} blocks", before[0][2]);
        sleep(rest).await;
        report("at rest", &before, &read_all(&mut holders, "")?, rest);
        report_reads("at rest", time_reads(3000, pause).await?);

        let digest = Digest(vec![0..=u64::MAX]);
        let flood = async {
            loop {
                join_all((0..64).map(|_| flooder.call(&contacts[0], &digest, MINUTE))).await;
            }
        };
        tokio::select! {
            times = time_reads(3000, pause) => report_reads("behind 64 whole-ring digests", times?),
            () = flood => {}
        }

        holders.truncate(usize::from(args.holders - args.lose));
        let lost =
            Vec::from_iter((holders.len()..contacts.len()).map(|it| it.to_string())).join(" ");
        let (before, start, mut times) =
            (read_all(&mut holders, &lost)?, Instant::now(), Vec::new());
        let mut to_crash = args.file.as_ref();
        loop {
            times.extend(time_reads(500, 4 * pause).await?);
            let now = read_all(&mut holders, &lost)?;
            let short =
                (names.len() * COLUMNS * COPIES) as f64 - now.iter().map(|it| it[2]).sum::<f64>();
            eprintln!("{:.0?}: {short} copies short", start.elapsed());
            if short <= 0.0 || start.elapsed() > args.minutes * MINUTE {
                println!("{short} copies short after {:.0?}", start.elapsed());
                report("during repair", &before, &now, start.elapsed());
                report_reads("during repair", times);
                return Ok(());
            }
            if let Some(path) = to_crash.take_if(|_| now[0][2] > before[0][2]) {
                drop(holders.remove(0));
                let file = fs::File::open(path)?;
                file.sync_all()?;
                uncache(&file)?;
                let began = Instant::now();
                holders.insert(0, start_holder(0)?);
                let blocks = holders[0].read(&lost)?[2];
                println!(
                    "killed with {} blocks, and serving {blocks} after {:.3?}",
                    now[0][2],
                    began.elapsed()
                );
                ensure!(blocks >= now[0][2], "blocks are missing");
                // The reader must notice that its connection has ended.
                sleep(Duration::from_secs(1)).await;
                report_reads("after the crash", time_reads(1000, pause).await?);
            }
        }
    })
}

fn read_all(holders: &mut [Holder], lost: &str) -> Result<Vec<Reading>> {
    holders.iter_mut().map(|holder| holder.read(lost)).collect()
}

fn report(phase: &str, before: &[Reading], after: &[Reading], time: Duration) {
    let most = |of: &dyn Fn(&Reading, &Reading) -> f64| {
        before.iter().zip(after).map(|(a, b)| of(a, b)).fold(0.0, f64::max)
    };
    let [nanos, operations] = [0, 1].map(|at| most(&|a, b| b[at] - a[at]) / time.as_secs_f64());
    println!(
        "{phase}, at most: {:.0} blocks, {:.2}% of a core, {operations:.1} disk operations a second, {:.0} MB at the peak",
        most(&|_, b| b[2]),
        nanos / 1e7,
        most(&|_, b| b[3]) / 1e6
    );
}

fn report_reads(phase: &str, mut times: Vec<Duration>) {
    times.sort();
    let [median, p99, worst] =
        [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100]);
    println!("reads {phase}: median {median:.2?}, p99 {p99:.2?}, worst {worst:.2?}");
}
