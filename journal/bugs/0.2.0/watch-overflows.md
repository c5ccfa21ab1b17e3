# A flooded listing stayed wide, and was held until it was 13.5 s stale

Area: floods and overload.

**How it showed.** Five flooded sites under 400 queries on an idle machine: the stalest answer was 13.3 to 13.5 s in each of six runs, of this release and the last. In four, listed counts were 3 to 23% wide at p99.

**Cause.** We logged, for each wide evaluation, how many watched groups each site had not made exact. That leapt from 3 of 822 to 569 of 666, at all sites at once, and then fell by about a hundred with each refresh.
A rule with a low floor shared the listing's view, and watched up to 4,000 changing candidates. A name stays watched for a window's length, so the list passed 20,000. The site then forgot it all, and the hub did not know.
It only reminded the site of a hundred groups at a time.

**Fix.** `StandingOrders` keeps the list within that limit. It drops the names that no plan watches now, and gives the rest anew. Test: `StandingOrdersTest.aSiteNeverHasToForgetItsWatch…`.

| four flooded sites, one squeezed; one run each on a busy machine | before | after |
| --- | ---: | ---: |
| freshness p99, max | 10.3, 13.5 s | 6.9, 9.3 s |
| width of listed counts, p99 | 24% | 0 |
