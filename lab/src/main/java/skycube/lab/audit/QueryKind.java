package skycube.lab.audit;

import java.util.Locale;

/** Tells queries apart by the kind of work that they give a hub. */
public enum QueryKind {
    LARGE_LISTING,
    TOP_LIST,
    RULE,
    PERCENTILES,
    SMALL;

    static QueryKind of(String sql) {
        SelectClauses select = SelectClauses.parse(sql);
        if (select.aggregates().stream().anyMatch(TwoStepAggregate::isPercentile)) {
            return PERCENTILES;
        }
        if (!select.listsEveryGroup()) {
            return select.having().isEmpty() ? TOP_LIST : RULE;
        }
        boolean hasManyGroups = select.keys().stream().anyMatch(key -> key.endsWith("domain"));
        return hasManyGroups && !select.where().contains("domain") ? LARGE_LISTING : SMALL;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
