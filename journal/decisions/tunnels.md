# A leader without a way to the hubs

Area: the link.

Only a site's leader speaks to the hubs. On separate machines we dropped the traffic between one leader and both hubs. The
site was missing for the whole cut, 64 s and 155 s, though both followers had a way. The leader logged nothing, because it gave
up on each silent connection itself, after 4 or 6 s, and only the 10 s timeouts of the socket were logged.

## Move the leadership, or the bytes

| | hand over the leadership | tunnel through a follower |
| --- | --- | --- |
| cost of one failover | 25 s without a seal, and a new chain, in which every name crosses again | one handshake; the chain goes on |
| the follower with the way lags, or its disk is full | it cannot lead | it can carry bytes |
| each node reaches another hub | no choice is right | each hub has its own route |
| the whole site is cut off | needs a proof from the follower, and a rule against churn | nothing moves |

So we built only the tunnel. The follower makes its own TLS connection, with its own certificate and `via`, and copies bytes.
It does not pass whole messages, because the leader tells a slow link from a dead one by the bytes that arrive. The tunnel
is a gRPC stream at the log port, which needs no new port or trust. Ratis owns that port and stops when a write finds the disk
full, so `TunnelPort` listens there meanwhile.

## Which route

Trying three routes in turn would take 4 s to notice and then 6 s for each dead one, which is over the promised 15 s. So they race.

- The direct route has 2 s of head start, so followers send nothing in calm times.
- A route that has just stalled starts last. It may be one that opens, greets, and drops every large packet.
- If a tunnel opens within 5 s of that stall, the fault is this node's, and the direct route rests for a minute. Otherwise the
  hub or the whole link was away, and the direct route takes over as soon as it is greeted.
- A hub hangs up on a silent sender after 7.5 s, but on any other connection only after 15 s. When only the way up is dead,
  frames would wait that long on the connection to the second hub. So a failover for one hub also drops a direct connection to
  the other on which frames wait.
- A hub used to reply on a leader's newest connection, which may now be the loser of a race. It replies where frames came last.

We decided against switching while a connection lives and only its acknowledgements are overdue. On a starved link a
greeting can overtake a large frame, and the frame would start again for ever.

On real nodes with round trips of 300 ms (`CutOffLeaderTest`), a record saved just after the cut was covered at both hubs in 4.9 s, and in
5.1 s when the tunnel's own way was then cut. That run also showed that a connection dropped for the other hub's sake was not logged.

On seven virtual machines (`lab/drill watch`), all traffic between the leader and both hubs was dropped for 150 s. The longest wait
from a receipt to its coverage was 150.8 s at 5254b35, and 5.8 s at 7e4b93e, at both hubs. The leader stayed, and no record was late or lost.

## A pause is not a broken route

With 26 cold nodes on 8 cores, leaders did not run for seconds, so hubs hung up on them. Each leader took that for a stalled route, waited
for a tunnel through an equally cold follower, and dropped its good connection to the other hub. Now a stall within 5 s of the node's
own pause is only redialed. That did not cure the late answers on such machines: one of three runs afterwards was still 23 s late in its first seconds.

We suspected the tunnels, and were wrong. Thirteen virtual machines of 8 cores each ran f154711, which has none, and fc86e34, for 30 s from a cold
start, with three sites at 40,000 records/s and 400 queries. The same three machines missed the 15 s with both: 29, 26 and 23 s before, and 34, 17 and 24 s
after. The median of the worst freshness was 12.7 s before and 12.5 s after.

## What is left

A route that greets and then drops frames [stalled the site each minute](../bugs/0.3.0/route-stalls-each-minute.md). A hub
that the leader's own topology file does not list is not reached through a follower either.
