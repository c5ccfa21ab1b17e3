/**
 * The processes. This module has all that the logic must not touch: clocks, threads, sockets, files of settings and the
 * command line. {@link skycube.app.Main} is the way in, and {@link skycube.app.NodeSetup} is what both roles start
 * from.
 */
package skycube.app;
