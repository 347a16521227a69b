//! The real world behind [`shelf_net::host::Host`]: threads, sockets, files and processes.

mod alarm;
pub mod congestion;
pub mod files;
mod gate;
mod intake;
pub mod logging;
mod machine;
mod memory;
mod naps;
mod platform;
pub mod process;
mod rank;
mod reach;
mod read_ahead;
mod socket;
mod tls;
mod wander;
mod window;

pub use machine::{Machine, Threads, run};
pub use reach::Reach;
pub use socket::Traffic;

/// Bytes from the system's generator.
pub fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    fill_random(&mut bytes);
    bytes
}

fn fill_random(bytes: &mut [u8]) {
    aws_lc_rs::rand::fill(bytes).expect("the system has a random generator");
}
