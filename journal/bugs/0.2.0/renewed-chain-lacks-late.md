# Open answers lacked their late counts after a chain was renewed

Area: the hub.

[A check from outside](../../runs/check-of-sorted-files-and-growth.md#what-it-found) saw 27 open answers without a site's `late`, on a starved link and after both hubs had been emptied.

A refresh loads the windows that it lacks, and then notes each one's late count. When a chain was renewed, `ViewReporter.startOver` noted the counts first, and loaded afterwards. A window that it had not kept could then
be reported by a top-up, with a count of zero, until the next refresh. On a starved link that can take a while.

It now notes the counts after loading too. `ViewReporterTest` has the case, and fails without the change. The cause was found by reading; the run that showed the bug depends on timing.
