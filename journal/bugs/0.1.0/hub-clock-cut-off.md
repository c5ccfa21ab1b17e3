# A hub with a wrong clock died when it was cut off

Area: expiry and clocks.

**How it showed.** A hub's clock was a year ahead, which did no harm while sites spoke. After 15 s without them it opened a
year of windows and ran out of memory. A day ahead it lived, called its finals expired, and kept tomorrow's windows open for
good. The independent check of the hub found it.

**Cause.** `ClusterTime` fell back on the machine's clock once no site spoke, though all had just contradicted it.

**Fix.** While no site speaks, the hub goes on from what they last said, by elapsed time. When its time is corrected by over
30 s all the same, it closes the windows that have not begun, and sorts each query's windows anew, as at a start.

**Cost.** A hub whose machine was suspended lags until a site speaks.

**Test.** `WrongClocksTest.aHubThatIsCutOffGoesOnByTheSitesTime`.
