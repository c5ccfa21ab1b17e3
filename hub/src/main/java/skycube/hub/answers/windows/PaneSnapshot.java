package skycube.hub.answers.windows;

import java.util.List;
import java.util.Map;
import skycube.hub.evidence.PaneGroups;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.ledger.SiteTotals;
import skycube.hub.ledger.SourceFrames;
import skycube.hub.ledger.WindowId;

/**
 * What some sites had delivered of one pane at one moment. Immutable.
 *
 * @param parts by site, for those that have said anything of it
 */
public record PaneSnapshot(WindowId id, Map<String, Part> parts, PaneGroups groups) {
    /** As much of a {@link SiteContribution} as a window needs. It does not keep the site's totals in memory. */
    public record Part(
            long through,
            long cutAt,
            boolean isComplete,
            boolean isSlowed,
            boolean withholds,
            long records,
            long late,
            int silentProducers,
            List<SourceFrames> sources) {
        static Part of(SiteContribution site) {
            SiteTotals totals = site.siteTotals();
            return new Part(
                    site.through(),
                    site.cutAt(),
                    site.isComplete(),
                    site.slowed(),
                    site.withholds(),
                    site.records(),
                    site.late(),
                    site.silentProducers(),
                    totals == null ? List.of() : totals.sources());
        }
    }

    /** Whether it has groups, and some site may add more. */
    public boolean isGrowing() {
        return groups.rows().length > 0
                && parts.values().stream()
                        .anyMatch(part -> !part.isComplete() && !part.sources().isEmpty());
    }
}
