package skycube.hub.answers;

import skycube.hub.links.Backlog;
import skycube.hub.model.Keeping;

/**
 * What the windows that are not final still need of one site.
 *
 * @param isRetired whether they need nothing: it has yet to begin, or has left and is in none of them
 */
public record SiteNeed(Backlog.Debt debt, Keeping keeping, boolean isRetired) {}
