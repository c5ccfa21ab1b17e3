# A cast to `pg_catalog.numeric` found no table

Area: clients and tests.

**Found by** an independent test of the PostgreSQL port.

**How it showed.** A question with such a cast got the error that `requests` does not exist. So did one with any other type after `pg_catalog`.

**Cause.** `CatalogQuery` took each statement with that word for one about the catalog, and those run without the records.

**Fix.** In a cast to an ordinary type, the word no longer counts, and is left out of the question.

**Cost.** None is known. A function such as `pg_catalog.lower` still makes a statement one about the catalog.

**Test.** `ParametersTest.aCastMayNameTheCatalogBeforeItsType`.
