package skycube.formats.pattern;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A node of the graph that a {@link QuickMatch} walks. It does not change once {@link StepCompiler} has returned the graph. */
final class Step {
    /** In a table by character, the place of the text's end. */
    static final int END = 256;

    enum Kind {
        LITERAL,
        /** A run of {@code min} to {@code max} characters that {@code accepts} has, which gives back none. */
        RUN,
        GREEDY_RUN,
        LAZY_RUN,
        /** Notes the place in {@code slot}. */
        MARK,
        /** Tries {@code body}, and then {@code next}. */
        CHOICE,
        /** Matches {@code body} {@code min} to {@code max} times, and gives back none. */
        POSSESSIVE_LOOP,
        LOOKAHEAD,
        NEGATIVE_LOOKAHEAD,
        LINE_END,
        DECLINE,
        /** Ends a body, or a match that need not reach the text's end. */
        ACCEPT,
        ACCEPT_AT_END
    }

    private static final boolean[] ANYTHING = new boolean[END + 1];

    static {
        Arrays.fill(ANYTHING, true);
    }

    Kind kind;
    Step next = this;
    Step body = this;
    byte[] literal = {};
    boolean[] accepts = ANYTHING;
    int min;
    int max;
    int slot;

    /** By character, or {@link #END}: false only if this step surely fails there. */
    boolean[] mayBegin = ANYTHING;

    /** The characters that end a run, and those at which a lazy one may end too. */
    StopCharacters stops = StopCharacters.ANY;

    StopCharacters stopsWhenLazy = StopCharacters.ANY;

    private boolean knowsBeginnings;

    Step(Kind kind, @Nullable Step next) {
        this.kind = kind;
        if (next != null) {
            this.next = next;
        }
    }

    /** Works out {@link #mayBegin}. */
    boolean[] findBeginnings() {
        if (!knowsBeginnings) {
            knowsBeginnings = true;
            mayBegin = switch (kind) {
                case LITERAL -> only(literal[0] & 0xff);
                case RUN, GREEDY_RUN, LAZY_RUN -> min > 0 ? accepts : union(accepts, next.findBeginnings());
                case MARK -> next.findBeginnings();
                case CHOICE, POSSESSIVE_LOOP -> union(body.findBeginnings(), next.findBeginnings());
                case ACCEPT_AT_END -> only(END);
                default -> ANYTHING;
            };
        }
        return mayBegin;
    }

    /** A run has no choice of where to end if the next step fails at every character that the run accepts. */
    void prepareRun() {
        boolean mayEndEarly = false;
        for (int each = 0; each < END; each++) {
            mayEndEarly |= accepts[each] && next.mayBegin[each];
        }
        if ((kind == Kind.GREEDY_RUN || kind == Kind.LAZY_RUN) && (min == max || !mayEndEarly)) {
            kind = Kind.RUN;
        }
        stops = StopCharacters.of(each -> !accepts[each]);
        stopsWhenLazy = StopCharacters.of(each -> !accepts[each] || next.mayBegin[each]);
    }

    static boolean[] only(int character) {
        var table = new boolean[END + 1];
        table[character] = true;
        return table;
    }

    private static boolean[] union(boolean[] one, boolean[] other) {
        boolean[] both = one.clone();
        for (int each = 0; each <= END; each++) {
            both[each] |= other[each];
        }
        return both;
    }
}
