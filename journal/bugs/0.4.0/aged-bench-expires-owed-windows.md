# The aged bench gave 410 for finals that should be kept

Area: expiry and clocks.

**Found** by an independent trial of a CDN's daily work. After `bench --age 30h`, a minute of the percentile query from 25 hours ago was open and then 410, although finals are kept for 62 days. That is a loss if the product does it.

**It was the lab,** by two faults in how it makes the past.

1. It gave each hub a turn every 30 s of wall time. A hub whose wall clock has jumped by over 5 s takes itself for paused, and drops its links. A percentile needs several rounds with the site, so those windows stayed owed. One run logged 3,789 such pauses.
2. Its site sealed with a hold of its own, and ignored the hubs' `needed_from`. So it deleted the records of windows that were still owed, which a real leader never does.

**How we knew that the product is sound.** `AgedClusterTest` got a percentile query, and failed with the same 410. With only the second fault mended, the site kept the owed records beyond their retention, and real nodes made every window final from them.
With both mended, the past ends with its finals made, and the records expire on time.

**Check.** After the original command, all 1,765 minutes of the past that were read were final, for each of three queries at both hubs.

**Cost.** None in the product.
