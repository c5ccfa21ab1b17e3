# A time that went back made a hub take open windows for final

Area: expiry and clocks.

**How it showed.** In the simulator, seed 30399 with `--operators`. A hub's clock and a site leader's were both five minutes behind for two seconds. The hub then called a site retired that
an open window still needed. A stream never got the finals of the windows that had been open, and the sites were told that they need not keep them.

**Cause.** When its time goes back, a hub closes the windows that begin later, and each query begins anew from its oldest unfinished window. It looked for that window after the closing, and so found none.

**Fix.** It looks first.

**Cost.** None.

**Tests.** `WrongClocksTest.windowsThatWereOpenWhenTheTimeWentBackStillBecomeFinal`, and that seed in `RandomOperatorsTest`.
