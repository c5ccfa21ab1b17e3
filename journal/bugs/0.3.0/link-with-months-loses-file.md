# A link to files with the names of months lost one

Area: clients and tests.

**Found** by an independent test of the shipper: of `30-Jan`, `31-Jan` and `01-Feb`, the middle one was never sent.

**Cause.** Names counted as one log's only if they differed in their digits alone. The same silence met weekdays, other languages, `DD-MM-YY` dates that rise as written, rotated files with months, and numbers that start over once the last known target is compressed or gone.

**Fix.** English months are numbers. Where names tell no order, the shipper asks about each file that has what both targets' names share, and that lived between them. Taking those without asking could send another log twice.

**Cost.** A link that is pointed at a quite different file during a stop can bring one question about a neighbour.

**Tests.** Ten cases of `EasilyMissedLinesTest`, which all fail without the fix.

A second independent test found three more silent cases: another language's month as a folder, AM and PM, and a last known target that is gone and had another word. The shipper now asks in each, and each is among those tests.
A third showed that this went too far. `shop.am-DATE.log` took in `shop.pm-DATE.log`, and a link from `blue.log` to `green.log` asked about an old `error.log`. So AM and PM count only behind an hour, and a target that is gone brings a question only among names with numbers.
