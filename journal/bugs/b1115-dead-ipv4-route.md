# B1115, B1163: NAT64 was never tried beside a dead IPv4 route

**Found by** a model tester of links, and a model reviewer.

**How it showed.** On a line with only IPv6, with `unreachable default` or a link-local default route, the start failed after 60 s.

**Cause.** "No route" was read from the error of a dial, and one kind was missing.

**Fix.** The computer's own routes are asked first, by connecting a UDP socket, which sends nothing. Adding the missing kind would have let anyone on the path forge it, and so see both of a client's addresses. The kind that was there allowed that too.

**Tests.** `a_dead_route_is_no_route`.
