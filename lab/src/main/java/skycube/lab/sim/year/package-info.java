/**
 * Runs one cluster for a year of virtual time, and checks that its answers stay right and that nothing keeps growing.
 * {@link skycube.lab.sim.year.LongRun} says how the time passes.
 */
package skycube.lab.sim.year;
