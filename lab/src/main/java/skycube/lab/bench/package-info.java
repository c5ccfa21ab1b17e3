/**
 * Measured runs, on one machine or many. Each machine does its {@link skycube.lab.bench.Share} and leaves small files,
 * one {@link skycube.lab.bench.Observer} follows the hubs, and {@link skycube.lab.bench.Figures} reads it all.
 */
package skycube.lab.bench;
