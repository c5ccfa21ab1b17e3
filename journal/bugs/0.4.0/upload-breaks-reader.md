# A lookup's upload stopped a rule over answers

Area: alerts.

**Found by** an independent test of queries over answers, in `lookup-upload-stops-rule`.

**How it showed.** A `latest` lookup gained the customer `T-17`, which made a column text. The source was replaced, and its rule was suspended for good.

**Cause.** A renewal passed by the check of readers that each other replacement has. And the rule's own text kept its stored cut, so putting it again was 409.

**Fix.** `QueryDependencies.renew` checks the readers in the turn that replaces the source. The source keeps its old version, and shows `has_outdated_lookup`, until the lookup or its readers change. A reader that no longer fits is cut again when it is replaced by its own text.

**Cost.** None.

**Tests.** `LookupRenewalTest.aVersionThatRetypesAColumnOfAReaderReplacesNothing`.
