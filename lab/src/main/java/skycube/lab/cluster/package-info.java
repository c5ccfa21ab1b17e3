/** Real clusters for tests, benchmarks and the demo: a process for each node, and shaped links between them. */
package skycube.lab.cluster;
