# A hub that was added again discarded the only copy of a final

Area: the hub.

**Found** by an independent test of the operator's procedures.

**How it showed.** West made a final while east was down, and then failed together with a site. East removed west and wrote the site off. When west was added again on its own folder, the window was 410 at both hubs.

**Cause.** A removed hub discarded its finals of every window that a change had touched meanwhile, in case the other hub had made them anew. That rule is older than claims.

**Fix.** It keeps them as far as the new version carries its own claims, since no hub makes a claimed window anew. Claims do not bind a query that was added later, so such a query
[inherits none of them](old-disk-changes-final.md).

**Tests.** `HubRemovalTest.itKeepsTheFinalsThatItHadClaimedSinceTheyMayBeTheOnlyCopies` and `aQueryThatWasAddedWhileItWasRemovedInheritsNoneOfThose`.
