# A hub whose machine was suspended did not know that it had been away

Area: the hub.

**How it showed.** A hub was stopped for 40 s with its monotonic clock, as a suspend or a hypervisor does it. For 15 s after waking
it gave answers that were 38 to 53 s stale, with no site missing. The independent check of the promises found it.

**Cause.** A hub noticed a pause, and measured the age of each report, by elapsed time alone.

**Fix.** A gap between two turns also counts if only the time of day shows it. The hub then catches up as after any pause. It also
stops believing the times of all earlier cuts, so a site is named as missing until it has reported anew.

**Cost.** A hub whose clock is set forward by over 5 s catches up too: a round trip and a frame, or 8 s if a node is away. A suspend
that stops both clocks is noticed only when the time of day is put right.

**Test.** `ReturningHubTest.afterItsMachineWasSuspendedItHasWhatWasSavedMeanwhileOrNamesTheSite`.
