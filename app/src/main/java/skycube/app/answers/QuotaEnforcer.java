package skycube.app.answers;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import skycube.app.http.Problem;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.QueryHistory;
import skycube.outer.PartAnswerSource;
import skycube.outer.Quota;
import skycube.outer.ReaderScope;
import skycube.sql.Plan;
import skycube.wire.QueryDefinition;

/**
 * Holds each owner to its {@link Quota} at one node. It only refuses what is new, so a query that was acknowledged goes on being answered.
 * Safe for any thread.
 */
public final class QuotaEnforcer {
    private static final long MINUTE_MILLIS = 60_000;
    /** For an owner with a limit on its questions. */
    private static final int MAX_UNDER_WAY = 8;

    /** Each edit has both hubs go through all of the query's definitions on their own thread, so one query gets only so many in that time. */
    private static final int MAX_EDITS = 100;

    private static final int EDIT_MINUTES = 10;

    /** For an owner with a limit on its queries. A sliding query's earlier definitions cost as much as queries until their windows end. */
    private static final int MAX_OPEN_DEFINITIONS = 4;

    public interface LinkMeter {
        /** What the owner's standing queries and those other views have lately cost on all links. Each view counts once. */
        long bytesPerMinute(String owner, Set<Long> otherViews);
    }

    /** A question counts from when it is asked until a minute after its answer. */
    private static final class Asked {
        final Set<Long> views = ConcurrentHashMap.newKeySet();
        volatile long answeredAt = Long.MAX_VALUE;
    }

    private final LinkMeter meter;
    private final LongSupplier elapsedMillis;
    private final Map<String, List<Asked>> askedByOwner = new HashMap<>();

    public QuotaEnforcer(LinkMeter meter, LongSupplier elapsedMillis) {
        this.meter = meter;
        this.elapsedMillis = elapsedMillis;
    }

    /** That source for one question, which counts once however often it asks the sites. It is 429 beyond the scope's quota. */
    public PartAnswerSource limiting(PartAnswerSource source, ReaderScope scope) {
        if (scope.quota().equals(Quota.UNLIMITED)) {
            return source;
        }
        return new PartAnswerSource() {
            private @Nullable Asked admitted;

            @Override
            public long newestSealed() {
                return source.newestSealed();
            }

            @Override
            public List<Answer> answer(List<Plan> plans, Span span, long timeoutMillis, BooleanSupplier isAbandoned)
                    throws InterruptedException {
                if (admitted == null) {
                    requireLinkBytes(scope);
                    admitted = admit(scope, new Asked());
                }
                Asked question = admitted;
                plans.forEach(part -> question.views.add(part.view().id()));
                question.answeredAt = Long.MAX_VALUE;
                try {
                    return source.answer(plans, span, timeoutMillis, isAbandoned);
                } finally {
                    question.answeredAt = elapsedMillis.getAsLong();
                }
            }
        };
    }

    /** It is 429 while the owner costs more on the links than its quota allows. */
    public void requireLinkBytes(ReaderScope scope) {
        long limit = scope.quota().linkBytesPerMinute();
        if (limit == Quota.NO_LIMIT) {
            return;
        }
        long used = meter.bytesPerMinute(scope.owner(), viewsAskedBy(scope.owner()));
        if (used > limit) {
            throw new Problem(
                    429,
                    "this token's queries and questions cost %d bytes a minute on the links, and its quota is %d. Delete a query, or wait"
                            .formatted(used, limit));
        }
    }

    /** It is 422 if the owner has as many of those standing queries as its quota allows. */
    public static void requireRoomForQuery(ReaderScope scope, Collection<QueryDefinition> queries) {
        long limit = scope.quota().queries();
        if (limit != Quota.NO_LIMIT
                && queries.stream()
                                .filter(query -> query.owner().equals(scope.owner()))
                                .count()
                        >= limit) {
            throw new Problem(422, "this token's quota is " + limit + " standing queries; delete one first");
        }
    }

    /** It is 429 if that query has lately been edited too often. */
    public static void requireRoomForEdit(ReaderScope scope, QueryHistory query, long time) {
        if (query.editsSince(time - EDIT_MINUTES * MINUTE_MILLIS) >= MAX_EDITS) {
            throw new Problem(
                    429,
                    "a query may be edited %d times in %d minutes; ask again later".formatted(MAX_EDITS, EDIT_MINUTES));
        }
        if (scope.quota().queries() != Quota.NO_LIMIT && query.openAt(time) >= MAX_OPEN_DEFINITIONS) {
            throw new Problem(
                    429,
                    "%d definitions of this query have open windows, and this token's quota allows no more; ask again once some have ended"
                            .formatted(MAX_OPEN_DEFINITIONS));
        }
    }

    private synchronized Asked admit(ReaderScope scope, Asked question) {
        List<Asked> recent = recentOf(scope.owner());
        long limit = scope.quota().questionsPerMinute();
        if (recent.size() >= limit) {
            throw new Problem(429, "this token's quota is " + limit + " questions a minute; ask again later");
        }
        if (limit != Quota.NO_LIMIT
                && recent.stream()
                                .filter(one -> one.answeredAt == Long.MAX_VALUE)
                                .count()
                        >= MAX_UNDER_WAY) {
            throw new Problem(429, "this token has " + MAX_UNDER_WAY + " questions under way; wait for their answers");
        }
        recent.add(question);
        return question;
    }

    private synchronized Set<Long> viewsAskedBy(String owner) {
        return recentOf(owner).stream()
                .flatMap(question -> question.views.stream())
                .collect(Collectors.toSet());
    }

    private List<Asked> recentOf(String owner) {
        long minuteAgo = elapsedMillis.getAsLong() - MINUTE_MILLIS;
        List<Asked> recent = askedByOwner.computeIfAbsent(owner, _ -> new ArrayList<>());
        recent.removeIf(question -> question.answeredAt <= minuteAgo);
        return recent;
    }
}
