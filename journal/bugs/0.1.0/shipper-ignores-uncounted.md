# The shipper said nothing of lines that no query counts

Area: the shipper and formats.

**How it showed.** A shipper that went on sending to a retired site got receipts with `uncounted`, and logged nothing. It was found by
reading [the change that added that field](written-off-site-takes-records.md).

**Cause.** The shipper read only `rejected_count`.

**Fix.** It warns with the total so far. It does not stop: the lines are saved, and the site's own `/v1/sql` and export have them.

**Cost.** None.

**Test.** `CourierTest.itWarnsOfLinesThatAreSavedButNotCounted`.
