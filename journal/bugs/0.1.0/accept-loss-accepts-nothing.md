# `accept-loss` succeeded and had done nothing

Area: the hub.

**How it showed.** Run before a rebuilt site had reported, it exited with 0 and printed an earlier loss. The site was then refused.
The independent check of the remaining leads found it.

**Cause.** A hub that saw no new loss replied with the accepted ones, so that a repeated request succeeds.

**Fix.** It does that only while it is connected to the site. Otherwise it replies 409.

A first attempt tested that in every turn until the change was stored. It refused a loss that it had just accepted, if the site's
connection was not up at that moment.

**Cost.** A request that is repeated after its success is refused if the site is out of reach just then.

**Test.** The end of `SiteAnswersTest.itMarksAnAcceptedLossAndGivesNoMoreReceiptsOnceItIsWrittenOff`.
