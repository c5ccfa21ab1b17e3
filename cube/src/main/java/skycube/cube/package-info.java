/**
 * The vocabulary that sites and hubs share: the {@link skycube.cube.Schema}, {@link skycube.cube.Batch}es of records,
 * {@link skycube.cube.View}s over them, and the mergeable totals ({@link skycube.cube.PartialTotals}) that a view keeps.
 * Also the few ways in which everyone writes bytes and files. Nothing here knows of sockets, threads or clocks.
 */
package skycube.cube;
