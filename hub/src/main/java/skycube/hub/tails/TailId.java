package skycube.hub.tails;

import skycube.hub.ledger.WindowId;

/** One site's tail of one window. */
public record TailId(String site, WindowId window) {}
