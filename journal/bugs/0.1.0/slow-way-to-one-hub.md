# A slow way to the home hub made the other hub late

Area: the hub.

**How it showed.** A site's way to its home hub carried 3 kB/s, and all else was perfect. At the other hub a batch took 23 s, and
the site was called missing. With that way cut it took 5 s. The independent check of the hub found it.

**Cause.** The home hub's pulses still arrived, so it stayed the lead, and the other hub waited for its relay.

**Fix.** A frame that has waited 3 s gives a rate that its way does not reach. If that is under 125 kB/s, `SpeedTest` times padding
on the way to the other hub: none first, then 500 bytes, and four times as much while it crosses quickly. If that way is twice as fast, the two are
not one starved link, and the site passes the lead over for a minute, [as it does a slow hub](slow-hub-disk.md).

**Cost.** Two messages, in version 16 of the link protocol. A link that is starved as a whole loses under a sixth of its bytes to padding,
and only while a frame has waited 3 s. Each minute the slow way is tried again, which delays the other hub by some 3 s.

**Tests.** `NoWaitingTest.aSlowWayToTheHomeHubDoesNotMakeTheOtherLate`: 35 s without the fix. With it, 7.6 s at most, at each of
eight rates from 50 B/s to 40 kB/s, with an earlier form of the padding. On real processes it is now 8.1 s. `SpeedTestTest`.

**Failed at first.** The site passed the lead over without a test. On a link that was starved as a whole the frame then crossed
twice, the site learnt its rate too late, and two tests of `DegradationsTest` failed. One of them also failed
while the padding began at 1 kB and was repeated more often, which took a second of a link of 5 kB/s.
