//! Times packets of its own through the delay line. A line that has too much to carry delivers
//! late, and whatever was measured behind it then shows the line and not the program.

use std::{
    fmt, io,
    net::{Ipv4Addr, UdpSocket},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

/// An address that no test network uses.
pub const ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 255, 255, 254);
const EVERY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Probe {
    sent: usize,
    /// How much longer than planned each packet took.
    lateness: Vec<Duration>,
}

impl Probe {
    /// Sends packets until the process ends. Each should take `planned`.
    pub fn start(planned: Duration) -> io::Result<Arc<Mutex<Self>>> {
        let probe = Arc::new(Mutex::new(Self::default()));
        let began = Instant::now();
        let inbox = UdpSocket::bind((ADDRESS, 0))?;
        let target = inbox.local_addr()?;

        let sending = probe.clone();
        thread::spawn(move || {
            // Each packet has a new port, so that they pass through all of the device's queues.
            while let Ok(socket) = UdpSocket::bind((ADDRESS, 0)) {
                let _ = socket.send_to(&began.elapsed().as_secs_f64().to_be_bytes(), target);
                sending.lock().sent += 1;
                thread::sleep(EVERY);
            }
        });

        let receiving = probe.clone();
        thread::spawn(move || {
            let mut sent_at = [0; 8];
            while inbox.recv(&mut sent_at).is_ok() {
                let due = Duration::from_secs_f64(f64::from_be_bytes(sent_at)) + planned;
                receiving.lock().lateness.push(began.elapsed().saturating_sub(due));
            }
        });
        Ok(probe)
    }
}

impl fmt::Display for Probe {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut sorted = self.lateness.clone();
        sorted.sort();
        let [median, p99, worst] = [50, 99, 100].map(|percent| {
            let place = sorted.len().saturating_sub(1) * percent / 100;
            sorted.get(place).copied().unwrap_or_default().as_millis()
        });
        write!(
            out,
            "The delay line carried {} of {} probes, late by {median} ms at the median, \
             {p99} at p99 and {worst} at worst.",
            sorted.len(),
            self.sent
        )
    }
}
