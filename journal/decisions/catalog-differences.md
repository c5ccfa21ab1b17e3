# What a change of the catalog costs a site's link

Area: the link.

**Problem.** Ten changes of queries a second cost each site far more than its queries did. The target was 100 kB a minute.

**Measure.** `bench --sites 1 --rate 500 --domains 50 --seconds 60 --churn 10` makes 400 changes. Without them the link carries 12.5 kB. These are single
runs on a shared machine, which counts of bytes do not mind. The last ended too soon for its finals, so it was not audited.

| | kB in the run | bytes a change | kB a minute at ten a second |
| --- | ---: | ---: | ---: |
| each piece compressed by itself | 514 | 1,254 | 752 |
| small pieces compressed against the session's last 16 KiB | 211 | 496 | 298 |

A piece has its signer's certificate, which was most of it, and both hubs send each entry. DEFLATE with the earlier pieces as its dictionary removes the
certificate and what like queries share, with no format of our own. One-time questions gain in the same way. Sessions that have sent the same share one encoding.

**The target is missed.** We did not measure the rest by message. By the formats it is about:

| part | bytes a change | how it could go |
| --- | ---: | --- |
| the entry, of which 70 are its signature | 100 | one signature for several entries, which sites would have to keep together |
| its confirmation, the empty claim and its grant, and a TLS record for each | 130 | fewer rounds |
| the read before a DELETE | 55 | fewer rounds |
| the same entry from the other hub, and its confirmation | 145 | each end names by digest what it has, and a hub waits before it passes on the other's news |

So 167 bytes need both the digests and rounds that are about a second apart. That would add half a second to each PUT, and a script that adds queries one or a few at a
time would take ten times as long. We kept the quick reply: 298 kB a minute are 2% of a link of 2 Mbit/s.

**Ranges of deleted ids** still grow by one with each start of a hub. A hub could count on from its last id, but an old disk would then give a new query the id of a deleted
one. Proving the counter current takes more than the ten bytes are worth.
