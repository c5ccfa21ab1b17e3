# Incidents that no hub paged for

Area: alerts.

**Found by** an independent test of alerts against a real Alertmanager. Each showed three times of three.

| how it showed | cause | fix |
| --- | --- | --- |
| Both hubs were down through six incidents. One came back, made the finals and was killed. None of 18 pages came | A rule did not store how far it had judged, so it went on from the newest final | `RuleProgress` is stored each second in which it has risen, and the replay begins there |
| With that fix alone, 11 of the 18 were still lost | The rule had fired and resolved them, and stored that. The pages were neither sent nor stored yet, and a restored page was only ever renewed | Pages are stored with the rule's state. A restored page that reached no Alertmanager is sent, unless the other hub was there |
| A site came back with an incident, just as one hub hung. The other had restarted meanwhile, and never paged | It left every window from before its start to the other hub, which had been present but never got the window | A hub remembers what it has left to the other until that one has been heard for 10 s more, and takes it back if that one goes first |

**Passed over.**

- The hubs could tell each other how far each has judged. That is proof for finals, but says nothing of the open windows that page while a site is away, and needs a new message.
- A hub could page for every window to which a returning site adds. It would then repeat the other sites' old incidents after one outage and one restart, which is the commoner case.

**A second independent test** found repeated pages. The first version took back all that was left in the 35 s before the other hub was seen gone, so a plain rolling restart repeated 8 of 74 pages.
It now counts from when that hub was last heard, and the same restart, with 16 s between the hubs, repeated 2 of 78. And a hub that was stopped within a second of a page had stored the alert but not the page, and sent it as news at its return. That is now
only renewed, if the other hub was there. Tests: `UnjudgedFinalsTest.aRollingRestartRepeatsNoPageThatTheOtherHubHasSent` and `AlertingTest.anAlertThatWasStoredWithoutItsPageIsNoNewsIfTheOtherHubWasThere`.

**Cost.** A hub with rules syncs once more in each second in which one of them passes a window. If the other hub goes within 10 s of this one's catching up, an incident
that came and went during this one's absence can page twice. A page that is taken back comes once the other hub's silence is noticed, so over 15 s late.
Progress and deliveries are stored only once the release is confirmed.

**Tests.** `UnjudgedFinalsTest`, and `AlertingTest.aPageThatWasResolvedButNotYetSentOutlastsAKillUnlessTheOtherHubWasThere`.
