# `--site` was ignored when a URL was set

Area: clients and tests.

**How it showed.** With `SKYCUBE_URL` at the hubs, `sql --site s1` printed the total of all sites as final. With the URL at another
site, `export --site s1` printed that site's records. The independent check of the clients found it.

**Cause.** A URL replaced the site's addresses, and nothing checked who answered.

**Fix.** The command sends `Skycube-Site`, as producers may, and hubs and other sites reply 421 (`SiteHeader`). That costs nothing.

**Test.** `CommandChecks.aQuestionForOneSiteIsRefusedWhereItsUrlLeadsElsewhere`.
