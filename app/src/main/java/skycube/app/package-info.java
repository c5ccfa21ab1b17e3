/**
 * The processes. Everything that the logic is kept from lives here: clocks, threads, sockets, files of settings and
 * the command line. {@link skycube.app.Main} is the way in, and {@link skycube.app.NodeSetup} is what both roles start from.
 */
package skycube.app;
