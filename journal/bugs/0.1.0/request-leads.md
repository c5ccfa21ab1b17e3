# Five small ways to burden a node over HTTP

Area: security.

The independent check of security left these as leads, or they showed in a second reading of the intake.

| how it showed | fix | test |
| --- | --- | --- |
| A text of many MB in OTLP's JSON held three times what it paid for | it pays for its copies | `OtlpRequestTest.anUnfinishedRequestPaysForTheCopiesOfALongText` |
| Any request that gave 500 logged its stack each time | once a minute for each place | `StrangersRequestsTest.aRequestThatFailsIsLoggedOnceHoweverOftenItComes` |
| Domains with equal hashes made a scrape quadratic | labels are kept in a tree | `AnswerMetricsTest.labelsWithEqualHashesDoNotMakeAScrapeEndless` |
| Sixteen questions with a long timeout kept all places after their clients had gone | from 15 s on, the hub looks every second | `HangUpWatchTest` |
| The year 999999999 gave 500 | it is 400 | `TimesTest` |

**Cost.** A client that closes only its sending half, and waits over 15 s for a question, gets what has come by then.

**Read, and found sound.** A decompressor holds no more than the body has paid for. Producers' names, lists of bad lines and samples are bounded.
The names in a round of asks, and a stream from 1970, had been mended before.
