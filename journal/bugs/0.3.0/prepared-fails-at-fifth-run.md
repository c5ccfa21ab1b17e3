# A prepared statement failed or lost digits at its fifth run

Area: SQL.

**Found** by an independent test of the SQL clients. With pgJDBC, `date_trunc(?, ts)` worked four times and then failed, and `sum(bytes) * ?` turned into a double.

**Cause.** The driver has the statement described at that run, and reads all later results by that. The port described it with the examples '1', 0.5 and NULL, whose errors and types then counted.
Where the driver had only a portal described, the port did not keep its types at all, and the driver read later values as another type.

**Fix.** The port reads the next message before it describes, since the values nearly always follow. Without them it tries four texts in turn.
A column whose type follows a `numeric` parameter is `numeric`. A run that is not described is sent in the types last told, and a value that does not fit them is an error.

**Cost.** See [what a parameter means](../../decisions/parameters.md).

**Tests.** `ParametersTest`, from `aStatementThatIsDescribedWorksAsItDidBefore` on.
