# A slow way to the home hub makes the other hub late (open)

**How it shows.** A site's way to its home hub carries 3 kB/s, and all else is perfect. At the other hub a batch takes 23 s, and
the site is called missing. With that way cut it takes 5 s. The independent check of the hub found it.

**Cause.** The home hub's pulses still arrive, so it stays the lead, and the other hub waits for its relay.

**Tried, and undone.** The site passed the lead over, [as it does a slow hub](slow-hub-disk.md), once a frame had waited for 3 s
plus its bytes at 125 kB/s, and went back for five minutes if the other way proved as slow. Both hubs then kept the 15 s. But a
site cannot tell this from a link that is starved as a whole. There the frame crossed twice, the site learnt its rate too late,
and two tests of `DegradationsTest` failed. A starved link is the likelier fault.

**Left to try.** Measuring the other way first, with a padded probe of a few kilobytes. It needs a new message.

**Test.** `NoWaitingTest.aSlowWayToTheHomeHubDoesNotMakeTheOtherLate`, expected to fail: 35 s. The simulator can now give a site
a link of its own to one hub.
