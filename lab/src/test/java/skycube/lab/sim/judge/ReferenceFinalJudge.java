package skycube.lab.sim.judge;

import static skycube.lab.sim.judge.Promise.FINALS_ARE_THE_REPORTED_TOTALS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import skycube.cube.Column;
import skycube.cube.Fold;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.Span;
import skycube.cube.View;
import skycube.hub.model.Answer;
import skycube.sql.Plan;

/**
 * Compares one query's finals with a {@link ReferenceLedger}. It passes over percentiles and averages, and over groups
 * that some site has not sent whole in its reports, as when they crossed in a flood's tail.
 */
public final class ReferenceFinalJudge {
    /** One site's reports of a window, or of one of its panes. */
    private record Share(SiteLocation place, List<ReportedWindow> reports) {}

    private record Sum(Map<List<Object>, long[]> groups, boolean hasAllGroups) {}

    private final ReferenceLedger ledger;
    private final QueryModel question;
    private final long slideMillis;
    private final List<SiteLocation> places;
    private final View view;
    private final Map<SelectedValue, Integer> measures = new HashMap<>();

    public ReferenceFinalJudge(
            ReferenceLedger ledger, QueryModel question, long slideMillis, List<SiteLocation> places) {
        this.ledger = ledger;
        this.question = question;
        this.slideMillis = slideMillis;
        this.places = places.stream().filter(question.where().covers()).toList();
        view = Plan.compile(Schema.CDN, question.sql()).view();
    }

    /** Returns how many values it has compared. */
    public int check(Answer answer) {
        Sum sum = addUp(sharesOf(answer.window()));
        List<BoundedRow> rows = new FullyReadAnswer(question, answer, 0).lines();
        int compared = 0;
        for (BoundedRow row : rows) {
            if (sum.groups().get(row.key()) instanceof long[] totals) {
                compared += compare(row, totals);
            }
        }
        if (sum.hasAllGroups() && !question.keys().isEmpty()) {
            requireSameGroups(rows, sum.groups());
        }
        return compared;
    }

    private int compare(BoundedRow row, long[] totals) {
        int compared = 0;
        for (int i = 0; i < question.values().size(); i++) {
            OptionalDouble reported = valueOf(question.values().get(i), totals);
            FINALS_ARE_THE_REPORTED_TOTALS.require(
                    reported.isEmpty() || Double.compare(reported.getAsDouble(), row.estimate()[i]) == 0,
                    "%s of %s was reported as %s",
                    question.values().get(i),
                    row,
                    reported);
            compared += reported.isPresent() ? 1 : 0;
        }
        return compared;
    }

    private void requireSameGroups(List<BoundedRow> rows, Map<List<Object>, long[]> groups) {
        var candidates = new ArrayList<BoundedRow>();
        for (var group : groups.entrySet()) {
            OptionalDouble first = valueOf(question.values().getFirst(), group.getValue());
            if (first.isEmpty() && !question.listsAll()) {
                return;
            }
            candidates.add(BoundedRow.exact(group.getKey(), new double[] {first.orElse(0)}));
        }
        var expected = new HashSet<>(
                question.rows(candidates).stream().map(BoundedRow::key).toList());
        var shown = new HashSet<>(rows.stream().map(BoundedRow::key).toList());
        FINALS_ARE_THE_REPORTED_TOTALS.require(
                shown.equals(expected), "it has the groups %s, but the reports give %s", shown, expected);
    }

    /** A site that has never named a sliding window has reported its panes, or has no record in it. */
    private List<Share> sharesOf(Span window) {
        var shares = new ArrayList<Share>();
        long viewId = view.id();
        for (SiteLocation place : places) {
            long step = ledger.reportsOf(place.site(), viewId, window).isEmpty() ? slideMillis : window.length();
            for (long start = window.start(); start < window.end(); start += step) {
                shares.add(new Share(place, ledger.reportsOf(place.site(), viewId, new Span(start, start + step))));
            }
        }
        shares.removeIf(share -> share.reports().isEmpty());
        return shares;
    }

    /** Takes each group of a share from one report that has all of it. A group for which there is none is left out. */
    private Sum addUp(List<Share> shares) {
        Set<List<Object>> keys = new HashSet<>();
        shares.forEach(share ->
                share.reports().forEach(report -> keys.addAll(report.groups().keySet())));
        var groups = new HashMap<List<Object>, long[]>();
        var incomplete = new HashSet<List<Object>>();
        for (Share share : shares) {
            for (List<Object> key : keys) {
                ReportedWindow whole = share.reports().stream()
                        .filter(report -> report.hasAllRecordsOf(key))
                        .findFirst()
                        .orElse(null);
                if (whole == null) {
                    incomplete.add(rowKey(share.place(), key));
                } else if (whole.groups().get(key) instanceof long[] totals && totals[0] > 0) {
                    groups.merge(
                            rowKey(share.place(), key),
                            totals,
                            (one, other) -> ReportedWindow.merged(view.shape(), one, other));
                }
            }
        }
        groups.keySet().removeAll(incomplete);
        return new Sum(
                groups,
                shares.stream().allMatch(share -> share.reports().stream().anyMatch(ReportedWindow::hasAllRecords)));
    }

    private List<Object> rowKey(SiteLocation place, List<Object> reportedKey) {
        List<String> reported = view.keys().stream().map(Column::name).toList();
        return question.keys().stream()
                .map(name -> switch (name) {
                    case "site" -> place.site();
                    case "region" -> place.region();
                    default -> reportedKey.get(reported.indexOf(name));
                })
                .toList();
    }

    /** NaN stands for null. */
    private OptionalDouble valueOf(SelectedValue value, long[] totals) {
        return switch (value) {
            case HITS, ERRORS, TOTAL_BYTES, SLOWEST, FASTEST -> OptionalDouble.of(totals[measureOf(value)]);
            case ERROR_RATE -> OptionalDouble.of((double) totals[measureOf(SelectedValue.ERRORS)] / totals[0]);
            case MARGIN -> OptionalDouble.of(totals[0] - 3 * totals[measureOf(SelectedValue.ERRORS)]);
            case FASTEST_ERROR -> {
                long least = totals[measureOf(value)];
                yield OptionalDouble.of(least == Fold.MIN.identity() ? Double.NaN : least);
            }
            default -> OptionalDouble.empty();
        };
    }

    /** Finds the value's measure by the view of a query that selects nothing else. */
    private int measureOf(SelectedValue value) {
        return measures.computeIfAbsent(value, _ -> {
            String alone = QueryModel.by("", value).where(question.where()).sql();
            return view.measures()
                    .indexOf(Plan.compile(Schema.CDN, alone).view().measures().stream()
                            .filter(measure -> measure.fold() != Fold.NULLS)
                            .toList()
                            .getLast());
        });
    }
}
