# A half-broken route stalled a site each minute

Area: floods and overload.

Found by a review of [the tunnels' design](../../decisions/tunnels.md).

**How it would show.** The leader's route to a hub lets a handshake through and drops frames. Reports go through a follower, but stop for about 8 s
in every minute.

**Cause.** The direct route took over whenever it was greeted after a minute's rest. Only frames show whether it works.

**Fix.** If it stalls within a minute of taking over, the tunnel is kept until the tunnel itself fails. A route that was merely cut is not greeted
while it is broken, so it still takes over once it is mended.

| option | why not |
| --- | --- |
| Ever longer rests | The stalls get rarer, and never end |
| Prove the route with a large message first | It needs a new message on the link, and a route may fail only after more bytes than that |

**Cost.** A follower goes on copying the reports after such a route is mended.

**Test.** `RouteSelectorTest.ifItStallsAgainItIsLeftUntilTheTunnelFails`.

**A lead, settled.** An ordinary second cut within that minute also leaves the site on its tunnel. We keep that. Reports are as fresh there, and the same test shows that the direct route is back within a second of the tunnel's failure.
