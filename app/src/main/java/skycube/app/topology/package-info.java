/** The topology file: who is in the cluster and where. It is checked whole when loaded, and an error names its key. */
package skycube.app.topology;
