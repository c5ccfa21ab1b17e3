/** The hub's ends of its links: a {@code SiteReceiver} for each site, and the {@code PeerHub} for the other hub. */
package skycube.hub.links;
