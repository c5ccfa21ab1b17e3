# How far the shipper says that it has sent

Area: ingest and the site's log.

**How it showed.** With the shippers down for three minutes, true totals of 3.92 and 3.90 GB became exact finals of 2.67 and 5.15. A site now waits for a lease, and this is the shipper's side.

**What to claim.**

| option | why not, or why |
| --- | --- |
| The time of the newest line sent | It stands still on an idle log, and one quiet log's last line would pass a busy log's backlog |
| The clock, whenever a look has reached the end of all logs | It is true, but stands still through a whole backlog, and through each night's comparison of an archive with its text |
| **That clock, or else the oldest unread line of any log** | Chosen. An archive of a finished file does not count, and a file that has vanished and is yet to be searched for does |

**When to claim it.** A batch could carry the time that it reaches itself. But the site would take that claim even if it rejected every line, and one batch after a stop can span minutes. So a batch carries its
predecessor's time, which costs one look of 0.2 s. For the same reason the lease stands still while a log is failing. That also raises the alert for a silent producer, with no alert of the shipper's own.

**Leases that nobody would end.** A first start that is refused, and a shipper that is moved to another site as the manual says, would each have held a site's finals for 15 minutes and marked them for good. Both give the lease back.
The state keeps the old nodes' addresses for that.

**A first start with many logs** still asks the site about each before it sends. The lease is taken first, so those lines are no longer late. Sending before the answers are in would have risked doubling after a lost state.

**Run.** A log grew by 100 lines a second while its shipper was killed for 60 s, beside another producer. All 12 finals of 10 s were right at both hubs. Open answers showed the other
producer within 1 s, and finals on the idle log came 3 s after their windows. That is one run, with the cluster on three cores.

Under load, 16,000 lines a second went to a plain and a gzip log, which were rotated and compressed every 13 s. The site rejected one line in 25. The shipper was killed six times for up to 20 s, and the
site's leader three times. Then the layout changed, and the format was mended 25 s later. All 20 finals equalled the 2,598,912 good lines by their own times, and each of the 108,288 bad ones was kept once.

**Two ways past kept lines.** An independent test on a running cluster found both, as exact finals with no mark.

- The manual's step for a layout that changed during a stop, `--once` with the old format, gave the lease back while the new layout's lines were kept. Finals of about 980 lines became 710, 0, 0, 0 and 4,220.
  Keeping the lease after every failed `--once` would let a first try with a wrong format hold a site's finals. So such a run leaves the lease as it found it.
- One good line ended a log's failing, and after a reload nginx's old workers write such lines for as long as their downloads last. With one every 12 s, finals of about 50 lines became 0, 1, 1 and 200.
  Asking for as many good lines as there were bad ones would hold the finals for long after a burst of garbage on a quiet log. So a good line halves the count, and nine always end it.

A count of lines could not tell a new layout from garbage, so [what a line holds now decides](shipper-layout-or-garbage.md). Four junk lines on a quiet log held a site's finals for 44 s, until a good line came.

**Tests.** `LeaseTest`, `ManyLogsTest.theLeaseHoldsTheFinalsWhileTheSiteIsAskedAboutAllLogs`.
