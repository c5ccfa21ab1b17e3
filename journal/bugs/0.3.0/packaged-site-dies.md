# A packaged site stopped at its first query that needs DuckDB

Area: clients and tests.

**Found** by an independent test of the packages. `GROUP BY lower(domain)` stopped leader after leader. The package of 0.2.0 does so too. And once another release was installed, running nodes could start no child.

**Cause.** A child's jars were found by their classes' code source, which a class from the package's ahead-of-time cache lacks. No test asked a packaged site such a query. An installation deletes those jars.

**Fix.** `ChildClassPath` finds them by the class's file, and keeps them open from the node's start. A child gets copies if they have been replaced. Running nodes of 0.2.0 cannot be helped.

**Tests.** `ChildClassPathTest`, and a question in `bin/check-release`.
