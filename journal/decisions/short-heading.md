# A short heading, and many queries on one stream

Area: the hub.

**Problem.** At 300 sites an answer's heading is 16 kB, and most answers have under 1 kB of rows. A thousand watched queries also took a thousand connections.

**What a revision must keep.** The other hub decides by it whether its own answer would regress, perhaps after the first hub has died. For that it needs each site's
position, and the frames behind each site that withholds.

| option | bytes a site | why not |
| --- | --- | --- |
| a number that the first hub remembers | 0 | that hub may be gone |
| positions, and a digest of the frames | 3 to 4 (estimated) | one changed leader among 300 spoils the digest, and then every site must send everything to serve one reader |
| all of it, without names | 6 (estimated) | a site that joins inside a day's window changes the list, and the revision could never be read again |
| **all of it, by columns, under zstd** | under half of the long form (`RevisionTest`) | |

The last is lossless and needs nothing but itself, so there is still one rule for `after`. It is made from the long text when a page is written, and the long
text is kept where it is the shorter one, as in small fleets.

**The id of a shared stream** is one number. A list of positions, one for each query, would outweigh the events. The least *start* of an unsettled window would
replay a day of 5 s finals beside one 24 h window; the least *end* replays only what is really in doubt.
