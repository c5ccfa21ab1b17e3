# Two shippers sent one log for good

Area: the shipper and formats.

**Found** by an independent test of what the manual admitted (`two-shippers-double-log`). It took an empty log at both starts, or a 503 at their claims.

**Cause.** A claim of a file's mark got one try, since [a repeat would have met its own mark](../0.3.0/two-shippers-start-together.md). And only marks that had been asked for were claimed, of which an empty log has none.

**Fix.** A claim's number now stands for its shipper, and the site remembers the number that first set each mark. So a claim is repeated until it is answered. A new log that was too short at the start is claimed at its fourth line.

| option | why not |
| --- | --- |
| store the number in the checkpoint | A new format, for a value that matters for seconds. A node that lacks it says so, and the shipper then does as before |
| claim every new file | Idle servers can log the same health checks. They would stop at some nightly rotation |
| claim from the first line | The same, for a whole fleet at its first start |

**Cost.** Up to three lines count twice before the loser stops.

**An independent test broke the fix twice.** With lines of over 512 bytes the final mark is the first, which the shipper had set itself, so a lone shipper stopped at its second line.
And of two new servers with the same four health checks, one stopped. `ShortNewLogs` now claims neither a mark that it may have set, nor one of equal requests.
Tests: `aLoneShipperGoesOnAfterALongFirstLine` and `twoServersThatBeginWithTheSameChecksAreBothSent`.

**What remains.** In those two cases a second shipper is not noticed. Nor is it if it begins with `--from-end`, or on an empty file of a log that the first has long followed.

**Tests.** Three in `EasilyDoubledLinesTest`, from `aClaimThatGotNoAnswerIsLostToAnotherShippers` on, and `LogStateTest.aClaimThatIsRepeatedIsToldFromAnothers`.
