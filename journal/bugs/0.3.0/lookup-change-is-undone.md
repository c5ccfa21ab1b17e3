# An absent site undid an acknowledged change of a lookup

Area: the hub.

**Found** by an independent test of the hubs.

**How it showed.** East stored changes of three lookups on one site, and lost its disk while that site was away. The operator then repeated older uploads and deleted a lookup, with 200, 200 and 404.
When the site returned, its older changes won.

**Cause.** A hub wrote nothing if the content was what it had. Queries first ask whether an absent site may hold a change that a lost disk had. Lookups did not.

**Fix.** `CatalogWriter.putLookup` asks the same question. In doubt it writes the upload or the deletion anew, dated no earlier than the loss, so that it comes after whatever the site brings back.
Such a deletion is not cleared away until the site has been heard. A 503 would also have been safe, but would have refused every upload of equal content while any site is away after a reboot.

**Cost.** One upload crosses the links that may not have been needed.

**Test.** `CatalogChangesTest.aChangeOfALookupIsNotUndoneByAnEarlierOneThatOnlyAnAbsentSiteHas`.
