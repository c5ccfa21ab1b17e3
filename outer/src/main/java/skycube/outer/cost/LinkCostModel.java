package skycube.outer.cost;

import skycube.cube.Column;
import skycube.cube.Filter;
import skycube.cube.View;
import skycube.hub.model.QueryRequest;
import skycube.sql.GroupSelection;
import skycube.sql.GroupSelection.Ranking;
import skycube.sql.Plan;
import skycube.wire.OrderMessage.Detail;

/**
 * The bytes a minute that one part of a standing query takes on a site's link, both ways, while somebody reads it and its first names have
 * crossed. The constants are fitted to {@code skycube trial --costs}; journal/decisions/query-costs.md has the figures.
 */
record LinkCostModel(Plan plan, QueryRequest query, KeySample sample) {
    private static final double REPORT_BYTES = 10;

    /** A minute's orders and caps, for a query whose sites withhold groups. */
    private static final double ORDER_BYTES = 450;

    /** With few groups, sites send only the buckets near each percentile. That takes so much a minute, and so much for each group. */
    private static final double BANDS_BYTES = 1_700;

    private static final double BAND_BYTES = 50;

    /** Of the bytes of all its groups, what a ranking by a ratio takes. */
    private static final double RATIO_RANKING_SHARE = 0.35;

    /** Of all groups' counts, what a HAVING on more than the count takes to rule out the doubtful ones. */
    private static final double DOUBTFUL_SHARE = 0.04;

    /** Each open window has groups of its own to watch. */
    private static final double MAX_SLIDING_FACTOR = 3;

    private static final double FILTERED_COUNT_BITS = 1;
    private static final double SUM_BITS = 18;
    private static final double EXTREME_BITS = 17;

    /** A measure with a FILTER is absent from most small groups. */
    private static final double FILTERED_SHARE = 0.3;

    private static final double BUCKET_BITS = 4;
    private static final double BUCKETS_PER_OCTAVE_OF_RECORDS = 12;
    private static final double RANK_SEARCH_BITS = 30;

    /** A window with more groups sends no histograms, and has its percentiles searched by rank. */
    private static final int GROUPS_WITH_HISTOGRAMS = 256;

    /** Names are compressed to about this share of their length. */
    private static final double NAME_SHARE = 0.18;

    /** Names are counted for the third minute of a query. */
    private static final double SETTLED_SECONDS = 120;

    /** Sites send this many groups for each row of a LIMIT or a HAVING, since they cannot know which will be the rows. */
    private static final double GROUPS_PER_ROW = 2;

    /** A site with no orders sends about so many groups of a {@code bounded} query. */
    private static final double BOUNDED_GROUPS = 1_500;

    /** @param passing how many of the sample's groups would pass its HAVING */
    double bytesPerMinute(double passing) {
        Ranking ranking = GroupSelection.rankingOf(plan);
        double rows =
                ranking == Ranking.BY_TOTAL ? Math.min(passing, plan.limit().orElseThrow()) : passing;
        KeySample sent = sample.largest(GROUPS_PER_ROW * rows);
        double bytes = totals(sent) + percentiles(sent);
        if (ranking == Ranking.BY_RATIO && sent.size() > GROUPS_WITH_HISTOGRAMS) {
            bytes *= RATIO_RANKING_SHARE;
        }
        if (GROUPS_PER_ROW * rows >= sample.size()) {
            return 60 / refresh() * REPORT_BYTES + bytes + names();
        }
        if (plan.hasHaving() && plan.view().measures().size() > 1) {
            bytes += DOUBTFUL_SHARE * 60 / refresh() * countBits(sample, refresh()) / 8;
        }
        return (ORDER_BYTES + bytes) * Math.min(MAX_SLIDING_FACTOR, Math.sqrt(query.windowMillis() / 1e3 / slide()));
    }

    private double slide() {
        return query.slideMillis() / 1e3;
    }

    private double refresh() {
        return query.options().onDemand() ? slide() : Math.min(slide(), query.refreshMillis() / 1e3);
    }

    /** The small groups of a bounded query, or of one with percentiles, wait for the window's end. */
    private double totals(KeySample sent) {
        double live = !plan.percentiles().isEmpty()
                ? GROUPS_WITH_HISTOGRAMS
                : query.bounded() ? BOUNDED_GROUPS : Double.MAX_VALUE;
        return sent.size() > live
                ? totals(sent.largest(live), refresh()) + totals(sent, slide())
                : totals(sent, refresh());
    }

    /** For reports of those groups at that interval. */
    private double totals(KeySample sent, double interval) {
        double span = Math.min(interval, shortestStepSeconds());
        double others = plan.view().measures().stream()
                .skip(1)
                .mapToDouble(LinkCostModel::bitsOf)
                .sum();
        return 60 / span * (countBits(sent, span) + sent.groupsWithin(span) * others) / 8;
    }

    /** For one report: which groups have records, and the entropy of Poisson counts. */
    private static double countBits(KeySample sent, double span) {
        double cells = sent.groupsWithin(span);
        double whichKeys = cells == 0 ? 0 : cells * log2(sent.groupsWithin(Math.max(span, SETTLED_SECONDS)) / cells);
        return whichKeys
                + sent.sum(records -> sent.chanceWithin(span, records)
                        * log2(2 * Math.PI * Math.E * Math.max(1, records * span / sent.seconds()))
                        / 2);
    }

    private static double bitsOf(View.Measure measure) {
        double share = measure.filter().equals(Filter.all()) ? 1 : FILTERED_SHARE;
        return switch (measure.fold()) {
            case COUNT -> FILTERED_COUNT_BITS;
            case NULLS -> 0;
            case SUM -> share * SUM_BITS;
            case MIN, MAX -> share * EXTREME_BITS;
        };
    }

    private double percentiles(KeySample sent) {
        if (sample.size() <= Detail.MAX_GROUPS) {
            return plan.view().distributions().size() * (BANDS_BYTES + BAND_BYTES * sample.size());
        }
        KeySample withHistograms = sent.largest(GROUPS_WITH_HISTOGRAMS);
        double buckets = withHistograms.sum(records -> {
            double mean = records * refresh() / sent.seconds();
            return Math.min(mean, BUCKETS_PER_OCTAVE_OF_RECORDS * log2(1 + mean));
        });
        double live = plan.view().distributions().size() * 60 / refresh() * buckets * BUCKET_BITS;
        double slots = plan.percentiles().size() * sent.groupsWithin(query.windowMillis() / 1e3);
        return (live + 60 / slide() * slots * RANK_SEARCH_BITS) / 8;
    }

    private double names() {
        double fresh = sample.groupsWithin(SETTLED_SECONDS + 60) - sample.groupsWithin(SETTLED_SECONDS);
        return fresh * (1 + NAME_SHARE * sample.keyBytes());
    }

    /** A group of a query by time has a row for each step. */
    private double shortestStepSeconds() {
        return plan.view().keys().stream()
                .filter(Column.Time.class::isInstance)
                .mapToDouble(key -> ((Column.Time) key).step() / 1e3)
                .min()
                .orElse(Double.MAX_VALUE);
    }

    private static double log2(double value) {
        return Math.log(value) / Math.log(2);
    }
}
