/**
 * Measured runs, on one machine or many. Each machine does its {@link skycube.lab.bench.MachineBenchRunner} and leaves small files,
 * one {@link skycube.lab.bench.QueryObserver} follows the hubs, and {@link skycube.lab.bench.RunStatistics} reads it all.
 */
package skycube.lab.bench;
