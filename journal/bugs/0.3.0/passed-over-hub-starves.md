# A hub that was passed over got no frames for a minute

Area: clients and tests.

**Found** by the simulator's seed 9102430, on 3513fab6.

**How it showed.** A hub restarted, and the hubs' link was cut a second later. A healthy site was then missing at that hub.

**Cause.** The site took that hub for [slow](../0.1.0/slow-way-to-one-hub.md), and passed it over. Without a relay, such a hub is tried again once it has acknowledged what it was sent. That included frames which the relay had lost.

**Fix.** Only frames that went directly are waited for. A gap ends the wait too.

**Test.** `FrameDeliveryTest`. A sweep over 120 timings of the restart and the cut did not show it again.
