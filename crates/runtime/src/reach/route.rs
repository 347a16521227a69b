//! Whether this computer has a way to an address. A failed dial cannot tell, since anyone on the
//! path can answer it with "no route".

use std::{
    io::{self, ErrorKind},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
};

/// It sends nothing: connecting a UDP socket only looks the route up.
pub(super) fn has_route(to: SocketAddr) -> bool {
    let any: IpAddr =
        if to.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0));
    let source = socket.and_then(|it| it.connect(to).and_then(|()| it.local_addr()));
    // Only UDP can reach a multicast address.
    !to.ip().is_multicast() && leads_to(to.ip(), source.map(|it| it.ip()))
}

fn leads_to(to: IpAddr, source: io::Result<IpAddr>) -> bool {
    // With no answer from DHCP, some systems make up an address and a default route.
    let is_made_up = |ip| matches!(ip, IpAddr::V4(ip) if ip.is_link_local() || ip.is_unspecified());
    match source {
        Ok(source) => !is_made_up(source) || is_made_up(to),
        #[cfg(unix)]
        Err(error) if error.raw_os_error() == Some(libc::EAFNOSUPPORT) => false,
        Err(error) => !matches!(
            error.kind(),
            ErrorKind::NetworkUnreachable
                | ErrorKind::HostUnreachable
                | ErrorKind::AddrNotAvailable
        ),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dead_route_is_no_route() {
        let leads = |source| leads_to([192, 0, 2, 1].into(), source);
        assert!(
            !leads(Err(ErrorKind::HostUnreachable.into())) && !leads(Ok([169, 254, 7, 7].into()))
        );
        // A system that forbids UDP may still allow TCP.
        assert!(leads(Ok([192, 0, 2, 9].into())) && leads(Err(ErrorKind::PermissionDenied.into())));
        assert!(has_route(([127, 0, 0, 1], 9).into()));
    }
}
