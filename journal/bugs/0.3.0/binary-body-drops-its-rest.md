# A binary body's second batch was passed over

Area: the shipper and formats.

Found by an independent test of the clients.

**How it showed.** A body of two binary batches got 200, and the second was neither saved nor rejected.

**Cause.** `BinaryBody.read` did not look beyond the first.

**Fix.** Such a body is 415. So is one whose texts, counted for each record, exceed the 16 MiB that lines may have. A body of a few
kilobytes could stand for gigabytes in an export.

**Tests.** The last two of `BinaryBodyTest`.
