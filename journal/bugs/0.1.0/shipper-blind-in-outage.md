# The shipper did not look at its logs during an outage

Area: the shipper and formats.

**How it showed.** A log turned three times while the site was out of reach. With a link to the newest file, 200 of 500 lines were
never sent, and with `rotate 1`, 100 of 500. Nothing was logged. The independent check of the shipper found it.

**Cause.** Sending a batch blocked the only thread until the site answered, so a file that came and went meanwhile was never opened.

**Fix.** The request runs on a thread of its own. Whenever it takes over a second, the shipper reads on as usual, and appends the
lines to `backlog` in its state folder. The checkpoint names the part of that file that counts, so one atomic write moves a line
from its log to the backlog, and another from there into a batch. Rotation thus needs no rules of its own for outages. The same
happens at a first start, while the site is asked about a lost state; lines in doubt are then taken out of the backlog again if the
operator says so. A link's new target is now stored at once, also without a batch.

**Cost.** Up to 4 GiB in `--state`, and never over half of its free room. Beyond that, files are only held open. The checkpoint is
version 4; version 3 is still read, but an older shipper refuses version 4. Speed was not measured: a batch that is answered within
a second takes the old path, and a thread's start.

**Test.** `OutageTest`, with links, `rotate 1` and `copytruncate`, kills, a first start and a lost state.

**On the way.** An independent attempt to break the fix showed that one slow reply put all of an old log into the backlog, ahead of a live
log's lines, which turned late. A log that is far behind another is now read ahead only from files that have been deleted.
`RandomSlipsTest` took minutes for one seed, because each crash made a first start ask the site for all its marks again. The
answers are now stored as they come.

**Not taken.** A trial only held the new files open between attempts. A kill then lost every file that had been deleted, and
`copytruncate` lost lines without one.
