/**
 * The hub's ends of its links. It has a {@code SiteReceiver} for each site's chain of frames, and a {@code PeerHub} for
 * the other hub. Answers know a site only by its immutable {@code SiteStanding}.
 */
package skycube.hub.links;
