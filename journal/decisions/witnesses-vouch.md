# Witnesses vouch for a rebooted site while a hub is away

Area: the fleet.

**The problem.** A power cut looks like a restored snapshot, so a hub held a rebooted site's finals until the other hub had checked the log. With that hub away for repair, one reboot stopped every final.

**The decision.** The hub already asks the log's witnesses, [for the site's backlog](../bugs/0.3.0/snapshot-books-behind-final.md). If none holds a mark that the log lacks, that now ends the hold too. No message is new.

## The argument

Let hub A be up and hub B away. Site S starts on disks that may be old, with the history H. To show: B has no final that H contradicts, and will make none.

1. Before B stored a final of a window that ends at e, a quorum Q of S's witnesses had recorded a mark of B's history at e or later. A mark is a digest of the whole log up to its seal.
2. A has replies from so many witnesses that the rest are no quorum. So one of them, W, is in Q.
3. A asks only witnesses whose own last start both hubs have checked, which leaves out S. So W has forgotten nothing. Its trail only grows along one history, so its newest mark continues the one that B gave it.
4. That newest mark is on H: either S's frames have shown it, or S has said so. So H equals B's history up to e, and both give the same final.
5. The request told W of the start, in the same entry of its log that made the reply. From then on W records no more of a history without that start. So steps 1 to 4 hold for B's later finals too.

A's own finals are still witnessed and claimed as ever. If a reply shows a mark that H lacks, the hold stays.

**What failed.** Step 3 did not hold as built. A witness that had just rebooted could reply before its first frame told of that, and passed for checked by its old chain. The test in which three sites reboot found it,
and the backlog's verdict had the same hole. A witness is now asked only on a connection that has brought frames of the checked chain.

## What it does not show

- **Lost records that no final rests on.** If S did go back, only B had heard more, and no final had counted that, then A makes finals without `data_loss`. B refuses the log on its return, and the status names the span.
  That takes snapshots that look like a reboot, and hubs that were away in turn. To keep it that narrow, witnesses vouch only for a reboot, never for known copies or a declared loss, and only while B is out of reach.
- **S's votes.** They can be newer than its last witnessed mark. So until B has checked it, S's claims are not trusted, it does not vouch for the retention, and it vouches for no other site.
  Of six witnesses three must reply, so two neighbours of S may have rebooted as well.
- **A committee that has just changed** shares fewer members with Q, [as for any final](log-witnesses.md#what-remains).

## What stays open

With three sites and a second one out of reach, or with fewer sites, the backlog still waits. S and the absent site are then a quorum, so B may have a final of which no node in reach has a trace.
Having every final witnessed by all three would close that, but one absent site would then stop the finals that do not need it. With two or three sites, A could instead be a witness of B's finals, for a round trip on each.
That was not built. With one site, B makes finals alone, and nothing can help.

**Tests.** `RebootWithoutHubTest`, and the seeds above 400,000 with `--operators`.
