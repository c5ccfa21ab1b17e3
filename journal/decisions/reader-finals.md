# The finals of a query over answers have one owner

Area: the hub.

## The problem

A *reader* is a standing query over `answers.NAME`. [Its first design](derived-queries.md) took its finals for a cache, since they follow from the source's. But a roll-up is kept for longer than its source, and is then the only copy.
[Four scripts lost such finals](../bugs/0.4.0/readers-finals-have-no-owner.md), three of them with no fault.

## The design

- **One address.** A final lies under the fingerprint of the reader's cut, as 0.4.0 already had it where the two `keep`s differed. It is one write, and is never written over.
- **One record of progress.** `ReaderProgressStore` has, for each definition, how far its finals are made and which of its sources' windows it still reads. Expiry, copying and the settling of edits go by that.
- **One maker.** `ReaderFinalsMaker` works from that mark, and the readers take turns. A window that cannot be made yet holds the mark, and after a minute the later ones are made without it.
- **Copying by pages.** `ReaderFinalsCopier` asks from the first missing window on. Each reply says where the other hub's next final is, so years without one cost a request.
- **Migration.** A final at the old address is copied when it is first looked for, and the maker looks for all at its first start. Until format 11 is confirmed, a hub writes both addresses.

## The options

None of the other ways was built or measured.

| question | chosen | the other way |
| --- | --- | --- |
| what holding a source means | It expires for everybody on time, but is deleted later. Only readers see it meanwhile | Putting its expiry off would bring back windows that were 410 at a hub that learns of the reader late. An emptied hub, which has no progress, would have the sites make them again |
| how much is held | what the bands of the oldest unmade window need | All that the reader can see is simpler, but any reader would then defeat a shorter retention |
| where a reader's state lives | a small class of its own | A `LiveQueryState` has a plan, open windows and sites, none of which a reader has |
| copying | pages | One request for each window, as for other finals, is 115,000 requests for 400 days of five minutes |

## What went wrong

- The maker first skipped the windows that end before the source's first, since they read nothing and can be made at any time. They cannot once that source is deleted, and one such window makes a sum 410 for as long as the reader is kept.
- An emptied hub first waited for the other whenever any reader existed, so a dead hub could not be removed without declaring it lost. It now waits only until it has made what it lacked.

## Checks

`QueryLifeContractTest` takes 21 queries of every kind through edits, a confirmation of the release, a write-off, archiving, two emptied hubs and expiry, and recounts each final from the receipts. Seeds 1 to 6 passed, and two stay in the suite.
It and the other new tests failed on the code from before the change. That code's maker does not run in the simulator, so there the contract test fails already for its unread finals, and the scripts show the other losses.

On processes, a cluster was founded by 0.4.0 with two readers, upgraded a hub at a time, rolled back, upgraded and confirmed. After its source had expired and both hubs had been emptied in turn, each had every final.
In that one run, on three cores for all five nodes, 1,000 backfilled windows with no source rows took 7.6 s, and an emptied hub was healthy 6 to 7 s after its start. Nothing larger was timed.

## What is left

- Held windows are not copied. If both hubs lose their disks in turn while a reader is behind an expired source, those of its windows are lost.
- The hold assumes that a later window reads no further back than an earlier one.
