# Limits on every port

Area: ingest and the site's log.

**The problem.** An outside check stopped a hub of 1 GB with about 2,000 requests whose headers never ended, and it needed
no token. The HTTP server bounded neither connections nor header fields. The `log` port bounded no handshakes, and the
`link` port no links of one node. Data folders were open to other users: 119 files and folders in a cluster of five nodes.

| option | why not |
| --- | --- |
| Jetty's connection limit | it stops accepting, so a stranger who holds sockets open shuts out `/health` |
| a limit for each address | all clients behind a proxy share one, and an attacker can have several |
| drop the oldest of a fixed number | one connection can hold a few KB or some hundreds. A number that is safe for the large ones drops readers who merely connect together |
| **drop by cost and age, from the address that holds the most** | chosen. One class, `ConnectionLimit`, serves all three ports |

**A stranger gets one reply.** Closing after it replaces separate rules for idle connections, pipelining and bodies without
end by one deadline. The price is a handshake for each scrape and health check.

**Token holders are refused, never dropped,** while a request is under way, since they understand a 429. One token may take
three quarters of what the others leave, and streams half of all. So a hub of 1 GB now takes 4,096 streams, and 16,000 only
with 4 GB. The old figure did not fit it: 1,000 stalled streams took 25 MB over HTTP, and 50 MB over HTTPS.
The limits count 32 KB for either, so with HTTPS a full port takes about half as much again as its shares of the heap.

**`/health` and `/metrics` are computed once for all who wait.** Both put work on a hub's loop, and need no token. A cache
would have served stale values, so a request shares the next computation instead.

**What went wrong.**
- Over HTTPS, a flood of refused headers made *good* requests fail with 400, "Illegal character". Every test had passed;
  only a flood beside real traffic showed it. Jetty's source shows how, in `HttpConnection` after 12.1.16: `badMessage` has another thread send the refusal,
  and that thread then resumes reading, while the first may still be returning the request's buffer to the pool. Such a
  connection serves no further request. The server now pools no buffers, so connections cannot
  share one, whichever path is at fault. `HttpLimitsTest` failed with the pool and passes without. What the allocations
  cost a busy site has not been measured.
- The first handler for the `log` port looked for TLS before gRPC had installed it, and so broke every connection.

**Measured** on loopback, with heaps of 1 GB and 768 MB, 20,000 open files, and a busy machine. One hub held 1,000 stalled
streams throughout. Each flood ran for 8 s, from the same address as the good client: silent sockets, half a TLS greeting,
one long header, 12,000 short ones, pipelined scrapes, and a body without a token. The slowest reply to `/health`,
`/metrics` or a request with a token took 0.68 s, none failed, and no node had over 3,635 files open. That is one run over
HTTP and two over HTTPS, without the pool. Over HTTPS the floods that finish a handshake opened only 1,000 to 1,800
connections each, so they say little about a fast attacker.

**Left open.** Handshakes still cost processor time. A site's nodes are not limited at each other's `log` ports. Counting header
fields needs a subclass of an internal class of Jetty's, and the `log` port an internal interface of gRPC's, so an upgrade
of either may need work.

**The cost.** On two virtual machines, `bin/skycube bench --sites 1 --seconds 90 --project DIR` ran f154711 and 61e3aea alternately, twice each. Site CPU was
8% and 10% higher on the newer, which is about the spread between two runs of one commit. Unpooled buffers are one suspect, and the leader's decoding
of forwarded batches is another. We have not measured them apart.

## The details in release 0.4

**The PostgreSQL port.**

| what | at most | with 1 GB of heap | beyond that |
| --- | --- | ---: | --- |
| connections that have shown no token | 1/32 of the heap or files, and 1,024 | 512 | an old one is dropped, from the address with the most |
| sessions | 1/8 of the heap, 1/16 of the files, and 1,024 | 128 | 53300 |
| results that wait for their clients, and statements under way. One of over 4 KB, or with long parameters, counts as up to 12 MiB | 1/8 of the heap, and 1 GiB | 128 MiB | 53000 |
| a message | 256 KiB, and 4 KiB before the login | | the connection ends |
| a session's prepared statements; its open cursors | 1 MiB; 16 | | 54000 |

One token gets a share of the sessions and of the room for results. A client has 10 s to log in, 60 s to take each piece of a reply, and an hour for its next statement. `/metrics` has `skycube_postgres_sessions`, and `skycube_postgres_failures_total`, which counts only the hub's own faults.

**Strangers and proxies.** A *stranger* is a connection that has shown no valid token or certificate yet. When there are too many, a new one is not
refused: an old one is dropped, from the address that holds the most. So strangers cannot keep out `/health`, a token's
holder or a node. The limits follow from the heap and from the limit on open files, whichever gives less.

With 1 GB and 65,536 files, the `http` port takes 8,192 requests with a token at a time, of which half may be streams. More are 429. A client has 60 s to send or take a byte,
90 s for its next request and 120 s for a body. The package `app.http` lists every limit, and the `postgres` port has its own.

The limits bound memory and files, not processor time: a flood of TLS handshakes still costs that, and needs a firewall.
Behind a proxy all clients share one address, so a flood can push out a slow client's handshake.
