# Two cuts were taken for equal although their texts differed

Area: SQL.

**Found by** a reader of the change that lets release 0.2's comma joins pass. No query is known to have met it.

**How it would show.** A query that release 0.2 had misread went on giving answers, if its two cuts differed only by spaces or the words `INNER JOIN` within quotes.

**Cause.** `OldCutCheck` evened out the spelling of joins in the whole text.

**Fix.** It passes over quoted texts and names.

**Cost.** None.

**Test.** `OldCutCheckTest.cutsThatDifferOnlyWithinATextAreNotAlike`.
