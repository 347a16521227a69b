//! Runs a command in a network of its own, where loopback behaves like a wide-area path.
//!
//! It needs root, `unshare` and iproute2, but not netem: every packet goes through a TUN device and
//! comes back late, so TCP itself sees the delay.

use std::{
    env,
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

const DEVICE: &str = "wide";
const INSIDE: &str = "WIDE_AREA_INSIDE";
/// What the device puts before each packet, so that it can pass many segments as one.
const OFFLOAD_HEADER_BYTES: usize = 10;
/// A test network's servers have addresses of their own, so this one is its clients'.
const CLIENTS: [u8; 4] = [127, 0, 0, 1];
/// A line drops what would wait longer, like a home router with a deep buffer.
const LINE_QUEUE: Duration = Duration::from_millis(300);

#[derive(Clone, Parser)]
struct Args {
    #[arg(long, default_value_t = 80)]
    round_trip_ms: u64,
    /// Of packets, each way. With any loss, each segment travels by itself, which takes more threads
    #[arg(long, default_value_t = 0.0)]
    loss_percent: f64,
    /// What all clients together can receive
    #[arg(long)]
    line_mbit: Option<f64>,
    /// Pairs of threads that carry packets
    #[arg(long, default_value_t = 4)]
    queues: usize,
    #[arg(required = true, last = true)]
    command: Vec<String>,
}

fn main() -> Result<()> {
    let args = Args::parse();
    if env::var_os(INSIDE).is_none() {
        let mut inside = Command::new("unshare");
        inside.arg("--net").arg(env::current_exe()?).args(env::args_os().skip(1));
        return Err(inside.env(INSIDE, "1").exec().into());
    }
    let line_free_at = Arc::new(Mutex::new(Instant::now()));
    for _ in 0..args.queues {
        carry(open_queue(args.loss_percent == 0.0)?, args.clone(), line_free_at.clone())?;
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
    let status = Command::new(&args.command[0]).args(&args.command[1..]).status()?;
    exit(status.code().unwrap_or(1))
}

/// Starts one thread that takes packets from `queue`, and one that gives them back when due.
fn carry(mut queue: File, args: Args, line_free_at: Arc<Mutex<Instant>>) -> Result<()> {
    let delay = Duration::from_millis(args.round_trip_ms) / 2;
    // Each is in order of time. Packets that wait for the line must not hold up the rest.
    let [direct, over_line] = [queue.try_clone()?, queue.try_clone()?].map(|mut queue| {
        let (sender, due) = mpsc::channel::<(Instant, Vec<u8>)>();
        thread::spawn(move || {
            for (at, packet) in due {
                thread::sleep(at.saturating_duration_since(Instant::now()));
                let _ = queue.write(&packet);
            }
        });
        sender
    });
    thread::spawn(move || {
        let (mut buffer, mut rng) = (vec![0; 1 << 17], StdRng::from_seed(shelf_runtime::random()));
        while let Ok(length) = queue.read(&mut buffer) {
            let (packet, now) = (&buffer[..length], Instant::now());
            let is_for_client = packet[OFFLOAD_HEADER_BYTES + 16..].starts_with(&CLIENTS);
            // A browser and the client's page are on one machine.
            if is_for_client && packet[OFFLOAD_HEADER_BYTES + 12..].starts_with(&CLIENTS) {
                let _ = queue.write(packet);
                continue;
            }
            let (way, leaves_at) = match args.line_mbit.filter(|_| is_for_client) {
                None => (&direct, now),
                Some(mbit) => {
                    let mut free_at = line_free_at.lock();
                    if *free_at > now + LINE_QUEUE {
                        continue;
                    }
                    let time = Duration::from_secs_f64(length as f64 * 8.0 / (mbit * 1e6));
                    *free_at = now.max(*free_at) + time;
                    (&over_line, *free_at)
                }
            };
            if !rng.random_bool(args.loss_percent / 100.0) {
                let _ = way.send((leaves_at + delay, packet.to_vec()));
            }
        }
    });
    Ok(())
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
