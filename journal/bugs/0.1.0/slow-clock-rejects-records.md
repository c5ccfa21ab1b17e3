# A slow clock had good lines rejected for good

Area: the shipper and formats.

**How it showed.** One node of a site was down, and another's clock was 20 minutes slow. Both running nodes answered every
punctual line with 400, "ahead of the site's clock". A 400 is final, so the shipper went on, and 150 of 150 lines were gone.
The independent checks of the site's log and of the shipper each found it.

**Cause.** Of two clocks, the site's time is the earlier. That is the safe side for a seal, but lines were judged by it too.

**Fix.** `SiteClock.time` also gives the bounds of the true time, counting a clock that is out of reach as anything. A line
that is good but for its time, and that some time within those bounds would allow, makes its batch 503. So a line is rejected
only if two clocks reject it. That also covers a node that knows only its own clock, and a machine that has just woken from
suspension with old readings of the others. Lines are still accepted only by the earlier clock, on which the limit of 10
minutes ahead relies.

**Cost.** While a node is away and a clock is over 10 minutes slow, the site takes no punctual lines; they wait at their
producers. With a fast clock, a batch waits only if it has a line that is really too far ahead. No format changes. Speed was
not measured; a good line takes no further step.

**Test.** `WrongClockTest`.

**Not taken.** A trial refused by the text of the line's error, and only beyond a minute of disagreement. It missed the
single clock, and held up any batch with over 100 bad lines.
