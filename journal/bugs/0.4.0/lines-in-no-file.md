# Lines that are in no file cannot be saved, and now raise an alert

Area: the shipper and formats.

**The argument stands.** A file that comes and goes while the shipper is stopped leaves none of its bytes, and the files that remain can equal those of an idle server.
A hard link would keep only a file that the shipper has seen. The lines between the two steps of `copytruncate` are destroyed by the rotation itself. No such line had a receipt.

**What was missing.** The shipper only logged its signs: a truncation, a vanished file, a gap in the times, a torn gzip write. Each now sets `skycube_shipper_missing_lines_timestamp_seconds`, on which `SkycubeLinesMayBeLost` fires for an hour.

**Why a time.** Most signs are found at a start, before the first scrape, and Prometheus sees no increase in a counter that begins at 1.

**Cost.** An idle server's gap, and each `copytruncate`, raise the alert too, so it is only a warning. It needs `--metrics`.

**Tests.** `EasilyMissedLinesTest.filesThatCameAndWentWhileTheShipperWasStoppedRaiseItsMetricAndTheOthersAreSaved`, which replaces an expected failure, `MissingLinesTest`, and the rule's test in `alerts.test.yaml`.
