/**
 * The connections between a site's three nodes: messages over blocking sockets with mutual TLS. Each connection has one {@link
 * skycube.site.log.port.ConnectionPurpose}, and a thread of its own at the node that accepted it. It knows nothing of what they mean.
 */
package skycube.site.log.port;
