//! The real world behind [`shelf_net::host::Host`]: threads, sockets, files and processes.

mod bridge;
pub mod congestion;
mod door;
pub mod files;
pub mod logging;
mod machine;
mod memory;
mod overflow;
mod platform;
pub mod process;
mod quota;
mod reach;
mod read_ahead;
mod records;
mod socket;
mod timing;
#[cfg(unix)]
mod unix;
mod websocket;
#[cfg(windows)]
mod windows;

pub use machine::{Machine, Threads, run};
pub use memory::trim as trim_memory;
pub use quota::{Quota, Tab};
pub use reach::{Proxy, ProxyKind, Reach};
pub use records::RecordsAt;
use shelf_crypto::fill_random;
pub use shelf_crypto::random;
pub use shelf_net::obstacle::{Obstacle, Obstacles};
pub use socket::Traffic;
pub use system::{disk, local, terminal};
#[cfg(target_os = "linux")]
pub use timing::starving::sessions_have_shares;
#[cfg(unix)]
use unix as system;
#[cfg(windows)]
use windows as system;

/// Replaces the standard library's, which panics if standard error is on a full disk. A remark that
/// cannot be written must not end a command halfway.
#[macro_export]
macro_rules! eprint {
    ($($text:tt)*) => {{
        let _ = ::std::io::Write::write_fmt(&mut ::std::io::stderr(), format_args!($($text)*));
    }};
}

/// As [`eprint!`], with a line break.
#[macro_export]
macro_rules! eprintln {
    () => { $crate::eprint!("\n") };
    ($($text:tt)*) => { $crate::eprint!("{}\n", format_args!($($text)*)) };
}
