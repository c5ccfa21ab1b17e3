/** Has the sites record which windows a hub may make final, before it does. */
@NullMarked
package skycube.hub.claims;

import org.jspecify.annotations.NullMarked;
