# The package could not log in to Kafka with Kerberos

Area: clients and tests.

**Found** by an independent test of the packages, from the list of the runtime's modules.

**Cause.** The runtime had Kerberos's login module, but not `jdk.security.jgss`, which has the SASL mechanism. Java finds that by its name, so `jdeps` does not see it.

**Fix.** `bin/release` adds the module.

**Test.** `bin/check-release` asks the packaged runtime for that mechanism. No broker with Kerberos was tried.

A later reading found that `jdk.naming.dns`, by which Kerberos looks up a KDC, was missing for the same reason. It is added and checked likewise.
