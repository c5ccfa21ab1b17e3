# A window that began before its site turned 410

Area: expiry and clocks.

**How it showed.** An open window began before its site's first start, and was answered. Once the site's first records had
expired, the next change of leader made it 410, though its query had needed it all along. The independent check of the promises
found it, in four runs of four.

**Cause.** Only the time before the *hour* in which the site began counted as empty. The minutes from there to the site's first
seal counted as expired, and their retained totals had been made before the query came.

**Fix.** `Cover` skips all time before the first seal. A file that begins before the site did still fits a span that begins
inside it, since nothing lies in the part that sticks out. So the roll-up now also answers such a span that begins off a minute.

**Cost.** None known.

**Tests.** `ExpiredTimeTest.aWindowThatBeginsBeforeTheSiteOutlivesTheSitesFirstRecords` and
`theRollUpAnswersASpanThatBeginsBetweenTwoMinutesBeforeTheSite`.
