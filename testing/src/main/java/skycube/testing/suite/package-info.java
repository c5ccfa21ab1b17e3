/**
 * Runs the compiled tests of all modules side by side, for {@code bin/test}. Maven would test a module only after those that it depends on,
 * and cannot keep simulations away from real clusters. {@link skycube.testing.suite.SuiteRunner} packs the test classes into jobs and starts
 * a JVM for each, in which {@link skycube.testing.suite.JobMain} hands them to JUnit.
 */
package skycube.testing.suite;
