/**
 * The hub's ends of its links. It has a {@code SiteReceiver} for each site, and a {@code PeerHub} for the other hub.
 */
package skycube.hub.links;
