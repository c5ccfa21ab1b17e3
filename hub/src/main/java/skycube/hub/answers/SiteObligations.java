package skycube.hub.answers;

import skycube.hub.links.BacklogForecast;
import skycube.hub.model.RetentionHold;

/**
 * What the windows that are not final still need of one site.
 *
 * @param isRetired whether they need nothing: it has yet to begin, or has left and is in none of them
 */
public record SiteObligations(BacklogForecast.Debt debt, RetentionHold keeping, boolean isRetired) {}
