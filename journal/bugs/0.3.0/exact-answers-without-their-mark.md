# Exact and complete answers lacked `final` for a moment

Area: the link.

**How it showed.** The recorded histories' check `final-means` failed [in `storm`](../../runs/checks-after-bundles-and-drains.md) and [twice in `light`](pauses-pass-for-a-thin-link.md#recorded-histories),
mostly near a hub's restart. No answer was wrong.

A hub keeps an exact and complete answer back while the sites record its claim. After 1.7 s the claim is *overdue*, and readers get the answer without the mark. There were two ways to that.

| cause | state | test in `FinalMarkTest` |
| --- | --- | --- |
| If the sites' replies to a first reader completed the window, its claim was [overdue at once](../../decisions/unwatched-queries.md#what-did-not-work). That needs no fault | Fixed. The 1.7 s now count from when the reader began to wait, so the 2 s still hold | `aFirstReaderWhoseWindowTheRepliesCompleteGetsItsFinalWithinTwoSeconds` |
| The votes really take over 1.7 s, though all nodes are in reach | Open | `aFollowerGetsNoUnmarkedAnswerWhileBusySitesTakeSomeSecondsToVote` |

The fix changes only when an answer without the mark is shown. What a final needs is the same.

## The kept history

It is the second run of `light`, seed 9103. The times are seconds after the start of a window of 20 s.

| time | event |
| ---: | --- |
| 8.4 | east is killed |
| 23.6 | east takes links again, while it catches up until 36.5 |
| 25.1 to 25.5 | all three sites begin new chains |
| 27.7 to 28.3 | west shows the first two sites as complete. A leader has needed about 2.5 s for its first report |
| 30.3 | west shows four queries exact and complete, without the mark |
| 31.2 to 31.7 | west shows their finals |

Those queries had readers throughout, so this fits the second cause: a claim from 28.6 s that took 2.6 s. That is inferred, since nodes do not log votes. A hub's return makes it likelier in three ways.
The leaders are busy with their new chains, each new chain's log is read before the witnesses are asked, and all three witnesses are needed until the hubs have compared their finals.

`storm`'s history was not kept, so its cause is not known. A rebooted hub has only first readers, and its 25 answers came within a tenth of a second, which would fit either cause.

## What was tried

- **Wrong guess: the restart itself.** With followers at both hubs, 15 simulated restarts showed no such answer, with hubs' turns of up to 1 s. The first experiment had shown some,
  but only because its reader came with the restart. That found the first cause.
- **Not built: a longer wait while a quorum is in reach.** It would delay the last exact rows by seconds, and take that from the 15 s just when nodes are slow.
- **The checker is unchanged.** The contract lets a hub "leave `final` false while it cannot get a quorum of the sites to record it", which may cover slow votes.
  But the checker goes by the manual, which names only an election and a full link.
