/**
 * The hub as a process: {@link skycube.hub.Hub} on the link loop, its store on RocksDB, and the operators' HTTP
 * interface, which reaches the hub only through the {@link skycube.app.hub.HubCaller}.
 */
package skycube.app.hub;
