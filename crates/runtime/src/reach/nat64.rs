//! Reaches IPv4 servers from a line that has only IPv6, through its provider's translator.

use std::{
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    time::Duration,
};

use tokio::{net::lookup_host, time::timeout};

/// This name has only these addresses, so any IPv6 ones are a translator's (RFC 7050).
const PROBE: (&str, [Ipv4Addr; 2]) =
    ("ipv4only.arpa.", [Ipv4Addr::new(192, 0, 0, 170), Ipv4Addr::new(192, 0, 0, 171)]);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const WELL_KNOWN: (Ipv6Addr, usize) = (Ipv6Addr::new(0x64, 0xff9b, 0, 0, 0, 0, 0, 0), 12);
/// The lengths that a translator's prefix may have, in bytes (RFC 6052).
const PREFIX_BYTES: [usize; 6] = [12, 8, 7, 6, 5, 4];

/// Where the translator, if there is one, puts `address`.
pub(super) async fn translate(address: Ipv4Addr) -> Ipv6Addr {
    let found = timeout(PROBE_TIMEOUT, lookup_host((PROBE.0, 0))).await;
    let mut found = found.into_iter().flatten().flatten();
    embed(found.find_map(|it| prefix_of(it.ip())).unwrap_or(WELL_KNOWN), address)
}

fn prefix_of(probe: IpAddr) -> Option<(Ipv6Addr, usize)> {
    let IpAddr::V6(probe) = probe else { return None };
    let fits = |prefix: &_| PROBE.1.iter().any(|known| embed(*prefix, *known) == probe);
    PREFIX_BYTES.into_iter().map(|len| (probe, len)).find(fits)
}

fn embed((prefix, len): (Ipv6Addr, usize), address: Ipv4Addr) -> Ipv6Addr {
    let mut bytes = prefix.octets();
    bytes[len..].fill(0);
    // Byte 8 is reserved.
    (len..).filter(|at| *at != 8).zip(address.octets()).for_each(|(at, byte)| bytes[at] = byte);
    bytes.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_prefix_is_learnt_at_each_length() {
        for (probe, expected) in [
            ("2001:db8:c000:aa::", "2001:db8:b01:203::"),
            ("2001:db8:1c0:0:ab::", "2001:db8:10b:102:3::"),
            ("2001:db8:1:2:c0:0:aa00:0", "2001:db8:1:2:b:102:300:0"),
            ("2001:db8:1:2:0:4:c000:aa", "2001:db8:1:2:0:4:b01:203"),
        ] {
            let prefix = prefix_of(probe.parse().unwrap()).unwrap();
            assert_eq!(embed(prefix, [11, 1, 2, 3].into()).to_string(), expected);
        }
        assert_eq!(prefix_of("2001:db8::1".parse().unwrap()), None);
    }
}
