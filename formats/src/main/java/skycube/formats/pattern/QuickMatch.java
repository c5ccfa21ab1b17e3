package skycube.formats.pattern;

import java.util.Arrays;

/**
 * One attempt to match a text. It tries the same ways in the same order as {@link java.util.regex.Pattern}, but leaves out those that
 * fail at their first character.
 */
public final class QuickMatch {
    public enum Outcome {
        MATCHED,
        FAILED,
        /** Ask {@link java.util.regex.Pattern}. */
        DECLINED
    }

    private static final int FAILED = -1;
    private static final int DECLINED = -2;

    /** How many ways it tries and characters it reads. A format's own limit is twenty times that. */
    private static final int MAX_WORK = 50_000;

    private final byte[] text;
    private final boolean mustBeOnly;

    /** Where each group begins and ends, plus one. Zero stands for a group that took no part. */
    private int[] marks;

    /** The slots that have been set, in order. No way through the steps sets one twice. */
    private final int[] setSlots;

    private int setCount;

    /** {@link java.util.regex.Pattern} keeps what a lookahead or a possessive group captured, also after a failure. */
    private int keptCount;

    private int workLeft = MAX_WORK;
    private int[] onlyMarks = {};
    private Outcome outcome = Outcome.DECLINED;

    QuickMatch(byte[] text, int groups, boolean mustBeOnly) {
        this.text = text;
        this.mustBeOnly = mustBeOnly;
        marks = new int[2 * groups + 2];
        setSlots = new int[marks.length];
    }

    public Outcome outcome() {
        return outcome;
    }

    /** With a character for each byte. It is empty for a group that took no part in the match. */
    @SuppressWarnings("deprecation") // The constructor that takes a charset is too large to be inlined.
    public String group(int number) {
        int start = marks[2 * number] - 1;
        return start < 0 ? "" : new String(text, 0, start, marks[2 * number + 1] - 1 - start);
    }

    QuickMatch run(Step first) {
        int end = walk(first, 0);
        if (end == FAILED && onlyMarks.length > 0) {
            marks = onlyMarks;
            outcome = Outcome.MATCHED;
        } else if (end != DECLINED) {
            outcome = end == FAILED ? Outcome.FAILED : Outcome.MATCHED;
        }
        return this;
    }

    /** Returns where the match ends, or {@link #FAILED} or {@link #DECLINED}. */
    private int walk(Step first, int from) {
        int at = from;
        for (Step step = first; at >= 0; step = step.next) {
            switch (step.kind) {
                case LITERAL -> at = skipLiteral(step.literal, at);
                case RUN -> {
                    int end = endOfRun(step, at);
                    at = end - at >= step.min ? end : FAILED;
                }
                case MARK -> {
                    marks[step.slot] = at + 1;
                    setSlots[setCount++] = step.slot;
                }
                case CHOICE -> {
                    int end = attempt(step.body, at);
                    if (end != FAILED) {
                        return end;
                    }
                }
                case POSSESSIVE_LOOP -> at = skipLoop(step, at);
                case LOOKAHEAD, NEGATIVE_LOOKAHEAD -> at = lookAhead(step, at);
                case LINE_END -> at = at == text.length ? at : mayEndLine(text[at]) ? DECLINED : FAILED;
                case GREEDY_RUN -> {
                    return giveBack(step, at);
                }
                case LAZY_RUN -> {
                    return takeMore(step, at);
                }
                case ACCEPT -> {
                    return at;
                }
                case ACCEPT_AT_END -> {
                    return at < text.length ? FAILED : mustBeOnly ? lookForAnother() : at;
                }
                case DECLINE -> at = DECLINED;
            }
        }
        return at;
    }

    private int lookForAnother() {
        boolean isFirst = onlyMarks.length == 0;
        onlyMarks = Arrays.copyOf(marks, marks.length);
        return isFirst ? FAILED : DECLINED;
    }

    /** Walks on from a place where there is a choice. If that fails, the groups are as before. */
    private int attempt(Step step, int at) {
        if (--workLeft < 0) {
            return DECLINED;
        }
        if (!step.mayBegin[at < text.length ? text[at] & 0xff : Step.END]) {
            return FAILED;
        }
        if (step.kind == Step.Kind.LITERAL && skipLiteral(step.literal, at) == FAILED) {
            return FAILED;
        }
        int before = setCount;
        int end = walk(step, at);
        while (end == FAILED && setCount > before) {
            marks[setSlots[--setCount]] = 0;
        }
        return setCount < keptCount ? DECLINED : end;
    }

    private int attemptAlone(Step body, int at) {
        int before = setCount;
        int end = attempt(body, at);
        keptCount = setCount > before ? setCount : keptCount;
        return end;
    }

    private int giveBack(Step run, int from) {
        int end = FAILED;
        for (int at = endOfRun(run, from); end == FAILED && at - from >= run.min; at--) {
            end = attempt(run.next, at);
        }
        return end;
    }

    private int takeMore(Step run, int from) {
        int last = from + Math.min(run.max, text.length - from);
        for (int at = from; ; at++) {
            at = run.stopsWhenLazy.skip(text, at, last);
            int end = at - from >= run.min ? attempt(run.next, at) : FAILED;
            if (end != FAILED || at == last || !run.accepts[text[at] & 0xff]) {
                return end;
            }
        }
    }

    private int skipLoop(Step loop, int from) {
        int at = from;
        for (int count = 0; count < loop.max; count++) {
            int end = attemptAlone(loop.body, at);
            if (end < 0) {
                return end == FAILED && count >= loop.min ? at : end;
            }
            at = end;
        }
        return at;
    }

    private int lookAhead(Step step, int at) {
        int end = attemptAlone(step.body, at);
        return end == DECLINED ? end : (end >= 0) == (step.kind == Step.Kind.LOOKAHEAD) ? at : FAILED;
    }

    private int endOfRun(Step run, int from) {
        boolean[] accepts = run.accepts;
        int last = from + Math.min(run.max, text.length - from);
        int at = run.stops.skip(text, from, last);
        while (at < last && accepts[text[at] & 0xff]) {
            at++;
        }
        workLeft -= at - from;
        return at;
    }

    private int skipLiteral(byte[] literal, int at) {
        if (literal.length > text.length - at) {
            return FAILED;
        }
        for (int i = 0; i < literal.length; i++) {
            if (text[at + i] != literal[i]) {
                return FAILED;
            }
        }
        return at + literal.length;
    }

    private static boolean mayEndLine(byte character) {
        return character == '\n' || character == '\r' || character == (byte) 0x85;
    }
}
