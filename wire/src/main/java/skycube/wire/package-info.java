/**
 * What crosses a wide-area link, and how it is coded. A site's facts travel in {@link skycube.wire.Frame}s, each
 * building on the one before it in a <em>chain</em>. Everything else is a small {@code Message}.
 */
package skycube.wire;
