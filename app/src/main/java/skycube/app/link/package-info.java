/**
 * The wide-area links under real sockets. One thread, the {@link skycube.app.link.LinkLoop}, runs the protocol and
 * never touches a socket; each connection has a reader and a writer of its own, so a stalled one harms no other.
 */
package skycube.app.link;
