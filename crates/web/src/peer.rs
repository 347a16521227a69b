//! Who is at the other end of a loopback connection.
//!
//! A link reaches the browser as an argument, which other users can read in the process list. So
//! on Linux its ticket works only for the client's own user.

use std::{
    fs::File,
    io::{BufRead, BufReader},
    net::SocketAddr,
};

const TABLES: [&str; 2] = ["/proc/net/tcp", "/proc/net/tcp6"];
/// The kernel can skip a row when sockets come and go during a read.
const READS: usize = 3;

#[derive(Clone, Copy)]
pub struct Caller {
    pub remote: SocketAddr,
    pub local: SocketAddr,
}

impl Caller {
    /// Whether the caller is this user or root, or the system cannot tell. Blocks.
    pub fn may_be_us(self) -> bool {
        self.may_be_us_by(&TABLES)
    }

    fn may_be_us_by(self, tables: &[&str; 2]) -> bool {
        match owner(tables, self.remote, self.local) {
            Some(owner) => shelf_runtime::disk::is_trusted_user(owner),
            None => !lists_sockets(tables[0]),
        }
    }
}

/// Where the table works, our own listener is in it, under the heading.
fn lists_sockets(table: &str) -> bool {
    File::open(table).is_ok_and(|table| BufReader::new(table).lines().nth(1).is_some())
}

/// The user who has the socket that leads from `from` to `to`.
fn owner(tables: &[&str; 2], from: SocketAddr, to: SocketAddr) -> Option<u32> {
    let (from, to) = (spelled(from)?, spelled(to)?);
    let tables = tables.iter().cycle().take(READS * tables.len()).flat_map(File::open);
    let mut rows = tables.flat_map(|table| BufReader::new(table).lines().map_while(Result::ok));
    rows.find_map(|row| owner_in(&row, &from, &to))
}

/// As the tables write it. In the IPv6 table, the same text ends a mapped address.
fn spelled(address: SocketAddr) -> Option<String> {
    let SocketAddr::V4(address) = address else { return None };
    Some(format!("{:08X}:{:04X}", u32::from_ne_bytes(address.ip().octets()), address.port()))
}

fn owner_in(row: &str, from: &str, to: &str) -> Option<u32> {
    let mut fields = row.split_whitespace().skip(1);
    // A half-closed socket can outlive its owner, and then shows as root's.
    let established = "01";
    if !(fields.next()?.ends_with(from)
        && fields.next()?.ends_with(to)
        && fields.next()? == established)
    {
        return None;
    }
    fields.nth(3)?.parse().ok()
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_row_names_its_owner() {
        let row =
            "7: 0100007F:C000 0100007F:1B58 01 00000000:00000000 00:00000000 00000000 1001 0 9";
        assert_eq!(owner_in(row, "0100007F:C000", "0100007F:1B58"), Some(1001));
        assert_eq!(owner_in(row, "0100007F:1B58", "0100007F:C000"), None);
    }

    #[test]
    #[should_panic(expected = "K55:")]
    fn known_bug_k55_a_stranger_is_refused_on_a_system_without_linuxs_tables() {
        let [remote, local] = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        assert!(!Caller { remote, local }.may_be_us_by(&["", ""]), "K55: any caller is let in");
    }

    #[test]
    fn our_own_connection_is_ours() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let local = listener.local_addr().unwrap();
        let _socket = TcpStream::connect(local).unwrap();
        let (_accepted, remote) = listener.accept().unwrap();
        assert!(Caller { remote, local }.may_be_us());
    }
}
