/** The operator's commands. Those that talk to a cluster use the same HTTP interface as any other client. */
package skycube.app.cli;
