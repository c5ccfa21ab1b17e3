# A DELETE was 404, and the query then came back

**How it showed.** A query was stored at one hub and one site. That hub lost its disk while the site was cut off. A `DELETE` was 404, so the
client stopped trying, and the query returned with the site. The independent check of the operator's tools found it.

**Cause.** The other hub's reply counted as proof that there is no such query. [The same mistake](deletion-at-absent-site.md) had been mended for `PUT` only.

**Fix.** After a hub may have lost its disk, the `DELETE` of an unknown query is 503 until every site in service has replied. A repeat of a
deletion that was made since then does not wait.

**Not chosen.** Storing the id as deleted would never refuse. But it would skip the check of the owner, and let any request grow the catalog.

**Cost.** That 503, also in a new cluster until each site has been heard once.

**Test.** `QueryNamesTest.aQueryThatOnlyAnAbsentSiteRemembersIsNotCalledUnknownByADeletion`.
