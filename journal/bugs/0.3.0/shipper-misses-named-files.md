# Files with unusual names were never sent

Area: the shipper and formats.

**Found** by an independent test of the shipper. A link to `DD-MM-YYYY` files lost one over a month's end. So did names that end in `-size` or `-time`, and a file that moved while its log was left out of the arguments.

**Cause.** Numbers were ordered from the left, names could differ only in numbers, and the search was made only once.

**Fix.** Dates are tried in each order, and numbers that start over make the shipper ask. The reason in a name is ignored, and the search waits for its log.

**Test.** `EasilyMissedLinesTest`.
