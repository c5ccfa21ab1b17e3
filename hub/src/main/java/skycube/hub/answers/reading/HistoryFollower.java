package skycube.hub.answers.reading;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import skycube.cube.Span;
import skycube.hub.model.Answer;
import skycube.hub.model.AnswerFollower;
import skycube.hub.model.DefinitionPeriod;
import skycube.hub.model.QueryHistory;
import skycube.wire.QueryDefinition;

/** Follows each definition of a query that has windows for one follower, and each that comes later, so that it gets one stream. */
public final class HistoryFollower {
    /** Has a follower follow one definition, or returns false. Only the hub's thread calls it. The answers may come on another. */
    public interface DefinitionStreams {
        boolean follow(QueryDefinition definition, OptionalLong from, AnswerFollower follower);
    }

    private final Supplier<QueryHistory> history;
    private final DefinitionStreams streams;
    private final OptionalLong from;
    private final AnswerFollower follower;

    /** By the id of the definition. This object's monitor guards it, and what is settled. */
    private final Map<Long, OneDefinition> followed = new LinkedHashMap<>();

    private Set<Long> known = Set.of();
    private long reportedSettled = Long.MIN_VALUE;
    private volatile boolean isOver;

    public HistoryFollower(
            Supplier<QueryHistory> history, DefinitionStreams streams, OptionalLong from, AnswerFollower follower) {
        this.history = history;
        this.streams = streams;
        this.from = from;
        this.follower = follower;
    }

    /** @param neededFrom see {@code SharedPlans.neededFrom} */
    public boolean begin(ToLongFunction<QueryDefinition> neededFrom) {
        List<DefinitionPeriod> periods = history.get().periods();
        long unfinishedFrom = Long.MAX_VALUE;
        var wanted = new LinkedHashMap<DefinitionPeriod, OptionalLong>();
        boolean hasLaterFinal = false;
        for (DefinitionPeriod period : periods.reversed()) {
            long needed = neededFrom.applyAsLong(period.definition());
            boolean isUnfinished = needed < period.until();
            unfinishedFrom = isUnfinished ? Math.min(unfinishedFrom, needed) : unfinishedFrom;
            if (from.isPresent() ? from.getAsLong() < period.until() : isUnfinished || !hasLaterFinal) {
                wanted.putFirst(period, from);
            }
            hasLaterFinal |= period.from() < Math.min(needed, period.until());
        }
        follower.onBegin(unfinishedFrom);
        return follow(periods, wanted);
    }

    private void followLaterDefinitions() {
        List<DefinitionPeriod> periods = history.get().periods();
        var wanted = new LinkedHashMap<DefinitionPeriod, OptionalLong>();
        periods.stream()
                .filter(period -> !known.contains(period.definition().id()))
                .forEach(period -> wanted.put(period, OptionalLong.of(from.orElse(period.from()))));
        if (!isOver && !follow(periods, wanted)) {
            follower.onDisconnect();
        }
    }

    private boolean follow(List<DefinitionPeriod> periods, Map<DefinitionPeriod, OptionalLong> wanted) {
        known = periods.stream().map(period -> period.definition().id()).collect(Collectors.toSet());
        var added = new LinkedHashMap<DefinitionPeriod, OneDefinition>();
        synchronized (this) {
            wanted.keySet().forEach(period -> added.put(period, new OneDefinition()));
            added.forEach((period, one) -> followed.put(period.definition().id(), one));
            for (DefinitionPeriod period : periods) {
                if (followed.get(period.definition().id()) instanceof OneDefinition one) {
                    one.until = period.until();
                }
            }
        }
        isOver = !added.entrySet().stream()
                .allMatch(one -> streams.follow(
                        one.getKey().definition(), wanted.getOrDefault(one.getKey(), from), one.getValue()));
        return !isOver;
    }

    private synchronized void reportSettled() {
        long before = followed.values().stream()
                .filter(one -> one.settledBefore < one.until)
                .mapToLong(one -> one.settledBefore)
                .min()
                .orElse(reportedSettled);
        if (before > reportedSettled) {
            reportedSettled = before;
            follower.onSettled(before);
        }
    }

    private final class OneDefinition implements AnswerFollower {
        volatile long until;
        long settledBefore = Long.MIN_VALUE;

        @Override
        public void onSettled(long before) {
            synchronized (HistoryFollower.this) {
                settledBefore = before;
                reportSettled();
            }
        }

        @Override
        public void onCopied(Span window) {
            follower.onCopied(window);
        }

        @Override
        public void onAnswer(Answer answer) {
            if (answer.window().start() < until) {
                follower.onAnswer(answer);
            }
        }

        @Override
        public boolean needsEveryPosition() {
            return follower.needsEveryPosition();
        }

        @Override
        public void onReplaced() {
            followLaterDefinitions();
        }

        /** An earlier definition also ends when it is cleared away, since all its windows have expired. */
        @Override
        public void onEnd() {
            if (until != DefinitionPeriod.ENDLESS) {
                onSettled(until);
            } else if (!isOver) {
                isOver = true;
                follower.onEnd();
            }
        }

        @Override
        public void onDisconnect() {
            follower.onDisconnect();
        }

        @Override
        public void onFailure() {
            follower.onFailure();
        }

        @Override
        public boolean isOpen() {
            return !isOver && follower.isOpen();
        }
    }
}
