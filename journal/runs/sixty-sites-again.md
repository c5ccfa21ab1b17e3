# Sixty real sites, flooded, with a hub lost

Area: tests and the lab.

## The question

On f884822, losing a hub while sixty sites were flooded made answers 35 s stale, and the flood's listing was not final ten minutes later. Since then, tails cross as pages, and chains
are renewed in turns. Do answers now stay within 12 s, and are all windows final within three minutes of the flood's end? One machine of 32 cores holds ten such sites, and the failure did not show with ten.
So it takes a machine of 4 cores for each site, and one of 8 for each hub and for the readers.

## The run

One run on 23ca418f. [docs/performance.md](../../docs/performance.md#sixty-real-sites) has its arguments and figures.

- **The 12 s are missed.** The worst was 18.5 s, against 34.8, with 39 misses of the 15 s against 2,750. The five that were printed are top lists at the hub that stayed up, for batches of the second in which the other
  returned. Through most of the flood some answer was 12 to 13.4 s stale, which is the [hold on wide answers](../bugs/0.2.0/watch-overflows.md).
- **The three minutes are met at the hub that stayed up,** where the last final came after 91 s.
- **They are missed at the hub that was killed.** The listing's first flooded minute had ended 35 s before that. Ten minutes later it was still 503 there, "asking the other for its final answer", and the hub's folder was not growing.
  It had the second minute's final.

## What went wrong with the run

The audit reads each final whole into memory, which it cannot do with 120 million rows. So the observer was stopped, that query was deleted, and `audit claims` was run by hand for the rest.
The observer's own findings were lost with it, and so the report does not count the missing final as a violation. Half of the sites also spent five minutes waiting for that final before they began their audit.
