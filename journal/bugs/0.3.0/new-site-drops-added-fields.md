# A new site dropped the added fields of its first batch

Area: the shipper and formats.

Found by [an independent check](../../runs/check-of-sorted-files-and-growth.md), in `lab/check/run growth --seed 93207`.

**How it showed.** A site joined with a file that lacked the columns which the cluster had gained. A batch that came 0.1 s after it was healthy
got a receipt, and had null for them. Its `kept_from` said so.

**Cause.** The node served as soon as its log had a leader. The fleet, which has the columns, reached the log a moment later.

**Fix.** A new node asks a hub for the schema anyway. `AddedFieldsWait` keeps it at 503 until its log has as many fields, for 15 s at most.

A site that no hub answers at its start does not wait, since it must save while it is cut off. Its `kept_from` then tells from when it has the fields.

**Tests.** `AddedFieldsWaitTest`, and `GrowingFleetTest.aNewSiteWhoseFileLacksTheAddedColumnsKeepsThemFromItsFirstBatch`.
