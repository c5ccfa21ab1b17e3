# A test of the console never got its click through

Area: clients and tests.

**Found** by CI, on a machine that took twice the usual time: `theTableAndTheChartGoByAllRowsAndNotByTheFirstPage` waited 90 s for a column's heading to take a click.

**Cause.** Each revision replaces the table, once a second in that test. WebDriver finds an element in one request, and scrolls, aims and clicks in later ones.
A slow browser is busy with the 1,000 rows nearly all the time, so a redraw comes between every two requests. With Chromium's CPU slowed sixfold, all 23 tries
failed with a stale element. A user clicks a place and not an element, and the heading acts on the press, so the console is not at fault.

**Fix.** Elements that answers replace are pressed by one script, which no redraw can interrupt. So that this is as strict as a click, the script now refuses an element
that is disabled, or that something else covers. [An earlier fix](click-meets-moved-button.md) had retried the click, which only helps while redraws are rare.

**Test.** The same one, unchanged otherwise. With the sixfold slowdown it failed before the fix. After it, all tests in a browser passed under that slowdown.

That slow run showed a second test that fails by chance. `renewedCertificatesAndARollingRestartLoseNothing` compared all saved records with a count of the last ten minutes,
and the cluster had run for twelve. It now counts from before the load began.

An independent reading of the tests found more of this kind, none of which was seen to fail: real clicks on buttons that a reply of the hub moves, assertions on a node's health that gave it
one second to reply, a batch whose 503 was ignored, and sends to a new Kafka topic with several requests in flight. Each now waits or presses, and asserts the same.

**Tried and dropped:** one scripted click for everything. It cannot choose from a list or answer a dialog, and real clicks on the other buttons are worth keeping.
