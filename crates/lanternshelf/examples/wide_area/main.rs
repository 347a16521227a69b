//! Runs a command in a network of its own, where loopback behaves like a wide-area path.
//!
//! It needs root, `unshare` and iproute2, but not netem: every packet goes through a TUN device and
//! comes back late, so TCP itself sees the delay.

mod probe;

use std::{
    collections::{BTreeMap, HashMap},
    env,
    f64::consts::GOLDEN_RATIO,
    fs::File,
    io::{Read, Write},
    os::{fd::AsRawFd, unix::process::CommandExt},
    process::{Command, exit},
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use clap::Parser;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::probe::Probe;

const DEVICE: &str = "wide";
const INSIDE: &str = "WIDE_AREA_INSIDE";
/// What the device puts before each packet, so that it can pass many segments as one.
const OFFLOAD_HEADER_BYTES: usize = 10;
/// A test network's servers have addresses of their own, so those that start so are its clients'.
const CLIENTS: [u8; 3] = [127, 0, 0];
/// A line drops what would wait longer, like a home router with a deep buffer.
const LINE_QUEUE: Duration = Duration::from_millis(300);
/// Packets come back in batches this far apart. Waking a thread for each costs more than carrying it.
const GRAIN: Duration = Duration::from_micros(500);

/// One way of a line: whether it is up, and the client's port. The line that all share has none.
type Way = (bool, Option<u16>);
/// When each is next free.
type Lines = Mutex<HashMap<Way, Instant>>;

#[derive(Clone, Parser)]
struct Args {
    #[arg(long, default_value_t = 80)]
    round_trip_ms: u64,
    /// Spread round trips between servers from none to twice that
    #[arg(long)]
    unequal: bool,
    /// Of packets, each way. With any loss, each segment travels by itself, which takes more threads
    #[arg(long, default_value_t = 0.0)]
    loss_percent: f64,
    /// Lose only packets to and from clients
    #[arg(long)]
    loss_on_line_only: bool,
    /// What all clients together can receive
    #[arg(long)]
    line_mbit: Option<f64>,
    /// What they can send
    #[arg(long)]
    line_up_mbit: Option<f64>,
    /// Give each connection to a client such a line, as if each were another client's
    #[arg(long, requires = "line_mbit")]
    line_each: bool,
    /// Pairs of threads that carry packets. Each is enough for about twenty visitors in their burst
    #[arg(long, default_value_t = usual_queues())]
    queues: usize,
    #[arg(required = true, last = true)]
    command: Vec<String>,
}

fn usual_queues() -> usize {
    thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(3))
}

fn main() -> Result<()> {
    let args = Args::parse();
    if env::var_os(INSIDE).is_none() {
        let mut inside = Command::new("unshare");
        inside.arg("--net").arg(env::current_exe()?).args(env::args_os().skip(1));
        return Err(inside.env(INSIDE, "1").exec().into());
    }
    let lines = Arc::new(Lines::default());
    for _ in 0..args.queues {
        carry(open_queue(args.loss_percent == 0.0)?, args.clone(), lines.clone())?;
    }
    // Only what comes back out of the device counts as local.
    let routes = format!(
        "ip link set lo up && ip link set {DEVICE} txqueuelen 20000 up \
         && for it in accept_local route_localnet; do echo 1 > /proc/sys/net/ipv4/conf/all/$it; done \
         && ip route add 127.0.0.0/8 dev {DEVICE} src 127.0.0.1 table 100 \
         && ip rule add pref 1 iif {DEVICE} lookup local && ip rule add pref 2 lookup 100 \
         && ip rule del pref 0"
    );
    ensure!(Command::new("sh").args(["-c", &routes]).status()?.success(), "cannot set the routes");
    let probe = Probe::start(args.distance(&probe::ADDRESS.octets()))?;
    let status = Command::new(&args.command[0]).args(&args.command[1..]).status()?;
    eprintln!("{}", probe.lock());
    exit(status.code().unwrap_or(1))
}

/// Starts one thread that takes packets from `queue`, and one that gives them back when due.
fn carry(mut queue: File, args: Args, lines: Arc<Lines>) -> Result<()> {
    let (sender, taken) = mpsc::channel();
    let way_back = queue.try_clone()?;
    thread::spawn(move || give_back(way_back, &taken));
    thread::spawn(move || {
        let mut buffer = vec![0; 1 << 17];
        let mut rng = StdRng::from_seed(shelf_runtime::random());
        while let Ok(length) = queue.read(&mut buffer) {
            let packet = &buffer[..length];
            let ip_header = &packet[OFFLOAD_HEADER_BYTES..];
            let source = &ip_header[12..16];
            let target = &ip_header[16..20];
            let (is_up, is_down) = (source.starts_with(&CLIENTS), target.starts_with(&CLIENTS));
            // A browser and the client's page are on one machine.
            if is_up && is_down {
                let _ = queue.write(packet);
                continue;
            }
            let (mbit, port) = match is_up {
                true => (args.line_up_mbit, [ip_header[20], ip_header[21]]),
                false => (args.line_mbit, [ip_header[22], ip_header[23]]),
            };
            let is_on_line = is_up || is_down;
            let leaves_at = match mbit.filter(|_| is_on_line) {
                None => Some(Instant::now()),
                Some(mbit) => {
                    let port = args.line_each.then_some(u16::from_be_bytes(port));
                    pass_line(&lines, (is_up, port), length, mbit)
                }
            };
            let may_be_lost = is_on_line || !args.loss_on_line_only;
            let is_lost = may_be_lost && rng.random_bool(args.loss_percent / 100.0);
            if let Some(leaves_at) = leaves_at.filter(|_| !is_lost) {
                let delay = (args.distance(source) + args.distance(target)) / 2;
                let _ = sender.send((leaves_at + delay, packet.to_vec()));
            }
        }
    });
    Ok(())
}

impl Args {
    /// An address's share of every round trip that it is in. Its last byte stands for a draw.
    fn distance(&self, address: &[u8]) -> Duration {
        let usual = Duration::from_millis(self.round_trip_ms) / 2;
        if !self.unequal || address.starts_with(&CLIENTS) {
            return usual;
        }
        let place = (f64::from(address[3]) * GOLDEN_RATIO).fract();
        usual.mul_f64(2.0 * place)
    }
}

/// When a packet has come over its line, unless the line's queue is full.
fn pass_line(lines: &Lines, way: Way, bytes: usize, mbit: f64) -> Option<Instant> {
    let now = Instant::now();
    let mut lines = lines.lock();
    let free_at = lines.entry(way).or_insert(now);
    if *free_at > now + LINE_QUEUE {
        return None;
    }
    *free_at = now.max(*free_at) + Duration::from_secs_f64(bytes as f64 * 8.0 / (mbit * 1e6));
    Some(*free_at)
}

/// Writes each packet at its time. Packets of one time keep their order.
fn give_back(mut queue: File, taken: &mpsc::Receiver<(Instant, Vec<u8>)>) {
    let mut waiting = BTreeMap::<(Instant, u64), Vec<u8>>::new();
    let mut serials = 0..;
    loop {
        for ((at, packet), serial) in taken.try_iter().zip(&mut serials) {
            waiting.insert((at, serial), packet);
        }
        let now = Instant::now();
        while let Some(due) = waiting.first_entry().filter(|it| it.key().0 <= now) {
            let _ = queue.write(&due.remove());
        }
        thread::sleep(GRAIN.saturating_sub(now.elapsed()));
    }
}

#[allow(unsafe_code, reason = "no crate that we use opens a TUN device")]
fn open_queue(joins_segments: bool) -> Result<File> {
    let file = File::options().read(true).write(true).open("/dev/net/tun")?;
    let flags = libc::IFF_TUN | libc::IFF_NO_PI | libc::IFF_VNET_HDR | libc::IFF_MULTI_QUEUE;
    let offloads =
        libc::c_ulong::from(if joins_segments { libc::TUN_F_CSUM | libc::TUN_F_TSO4 } else { 0 });
    // SAFETY: zeros are a valid `ifreq`, which outlives the calls, and the file is open.
    let is_set = unsafe {
        let mut request: libc::ifreq = std::mem::zeroed();
        request.ifr_name.iter_mut().zip(DEVICE.bytes()).for_each(|(to, byte)| *to = byte as _);
        request.ifr_ifru.ifru_flags = flags as _;
        libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, &raw mut request) == 0
            && libc::ioctl(file.as_raw_fd(), libc::TUNSETOFFLOAD, offloads) == 0
    };
    ensure!(is_set, "cannot make a TUN device: {}", std::io::Error::last_os_error());
    Ok(file)
}
