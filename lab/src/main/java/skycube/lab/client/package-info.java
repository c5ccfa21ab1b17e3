/** What the lab's clients share. They know a node only by its public HTTP interface. */
package skycube.lab.client;
