# Carrying the link: what TLS costs

Area: the link.

The protocol counts its own bytes, but the link is paid for after TLS. With reports of a few hundred kB a minute, a
fixed cost per message could be a visible share, so it was measured.

## Measured

Two JDK 25 sockets on loopback, with the certificates that `skycube init` makes, counting the bytes below TLS in both
directions: first the handshake, then one write of 100 bytes. It was a throw-away program; the counts do not depend on
the machine. Session tickets and the list of accepted authorities were off in every row.

| | handshake | added to each write |
| --- | ---: | ---: |
| TLS 1.3, the JDK's default offers | 1,793 | 38 |
| TLS 1.3, one suite, one group, one signature scheme (chosen) | 1,517 | 38 |
| TLS 1.2, AES-GCM | 1,213 | 29 |
| TLS 1.2, ChaCha20-Poly1305 | 1,197 | 21 |

A TLS 1.3 record needs 22 bytes: a header of 5, a type and a tag of 16. The JDK pads each with 16 more.

How often does a site write? `skycube_link_writes_total` at a leader in `skycube demo` (three queries, revised every 2 s)
was 661 after 7 minutes, so about 92 a minute. If as many come back, TLS adds 7 kB a minute, and TLS 1.2 with ChaCha20
would save 3 kB of that. That is 1% of the headline queries' bytes when they are exact, and 2 to 3% when bounded.

## Chosen

TLS 1.3, and fewer writes: all that one turn of the loop sends on a connection is one write, and a message's frame is a
varint. TLS 1.2 would add a round trip to each reconnection, on links whose trouble is that they break, and would show
the nodes' names in the clear. Going back is a change of three lines in `Handshake`.

Sessions are never resumed. A resumed one skips the check of names and dates, and links reconnect too seldom for 1.5 kB
to matter. Link certificates carry no host names for the same reason that they are separate from the HTTPS ones: an
address says nothing behind a proxy.

## Threads, not a selector

Each connection has a blocking `SSLSocket` with a virtual thread to read and one to write, so there is no `SSLEngine`
state machine of ours to get wrong. This was not benchmarked against a selector: a hub has a few hundred connections with
a few messages a second each. Two things had to be got right, and `LinkLoopTest` holds both:

- Closing an `SSLSocket` writes a farewell, and so can block on a peer that has stopped reading. The loop closes the
  socket *below* TLS instead, with a linger of zero. That also discards what the kernel had queued, which is stale, and
  would take a squeezed link's time from the new connection.
- A read timeout restarts with every byte, so a stranger could hold a handshake open for ever. A timer closes the socket
  instead, and when too many are under way the oldest is dropped, not the newest.
