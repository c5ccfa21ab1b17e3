package skycube.formats.pattern;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.formats.pattern.Step.Kind;
import skycube.formats.pattern.Term.Appetite;

/** Turns a {@link Term} into {@link Step}s, from its end backwards. */
final class StepCompiler {
    /** A group is copied for each repetition that its quantifier counts. A match that needs more copies is declined. */
    private static final int MAX_COPIES = 8;

    private static final int MAX_STEPS = 2_000;

    private final List<Step> steps = new ArrayList<>();

    private StepCompiler() {}

    static Step compile(Term term, Kind last) {
        var compiler = new StepCompiler();
        Step first = compiler.compile(term, compiler.add(last, null));
        compiler.steps.forEach(Step::findBeginnings);
        compiler.steps.forEach(Step::prepareRun);
        return first;
    }

    private Step compile(Term term, Step next) {
        return switch (steps.size() > MAX_STEPS ? new Term.Unsupported() : term) {
            case Term.Literal(String text) -> literal(text, next);
            case Term.OneOf(boolean[] accepts) -> run(accepts, new Term.Repeat(term, 1, 1, Appetite.POSSESSIVE), next);
            case Term.Sequence(List<Term> terms) -> {
                Step first = next;
                for (Term each : terms.reversed()) {
                    first = compile(each, first);
                }
                yield first;
            }
            case Term.Choice(Term first, Term otherwise) ->
                withBody(Kind.CHOICE, compile(first, next), compile(otherwise, next));
            case Term.Capture(int group, Term body) -> mark(2 * group, compile(body, mark(2 * group + 1, next)));
            case Term.Repeat repeat -> repeat(repeat, next);
            case Term.Lookahead(Term body, boolean mustMatch) ->
                withBody(mustMatch ? Kind.LOOKAHEAD : Kind.NEGATIVE_LOOKAHEAD, alone(body), next);
            case Term.LineEnd() -> add(Kind.LINE_END, next);
            case Term.Unsupported() -> add(Kind.DECLINE, null);
        };
    }

    private Step literal(String text, Step next) {
        Step step = add(ISO_8859_1.newEncoder().canEncode(text) ? Kind.LITERAL : Kind.DECLINE, next);
        step.literal = text.getBytes(ISO_8859_1);
        return step;
    }

    private Step repeat(Term.Repeat repeat, Step next) {
        if (repeat.body() instanceof Term.OneOf(boolean[] accepts)) {
            return run(accepts, repeat, next);
        }
        if (repeat.body() instanceof Term.Literal(String character)) {
            return run(Step.only(character.charAt(0)), repeat, next);
        }
        if (repeat.min() > MAX_COPIES || (repeat.max() > 1 && !isRepeatable(repeat.body()))) {
            return add(Kind.DECLINE, null);
        }
        if (repeat.appetite() == Appetite.POSSESSIVE) {
            return counted(withBody(Kind.POSSESSIVE_LOOP, alone(repeat.body()), next), repeat);
        }
        int optional = repeat.max() - repeat.min();
        Step first = optional > MAX_COPIES ? add(Kind.DECLINE, null) : next;
        for (int copy = 0; copy < Math.min(optional, MAX_COPIES); copy++) {
            Step again = compile(repeat.body(), first);
            first = repeat.appetite() == Appetite.LAZY
                    ? withBody(Kind.CHOICE, next, again)
                    : withBody(Kind.CHOICE, again, next);
        }
        for (int copy = 0; copy < repeat.min(); copy++) {
            first = compile(repeat.body(), first);
        }
        return first;
    }

    /** {@link java.util.regex.Pattern} has rules of its own for a repeated group that captures, or that can be empty. */
    private static boolean isRepeatable(Term term) {
        return !captures(term) && !mayBeEmpty(term);
    }

    private static boolean captures(Term term) {
        return switch (term) {
            case Term.Sequence(List<Term> terms) -> terms.stream().anyMatch(StepCompiler::captures);
            case Term.Choice(Term first, Term otherwise) -> captures(first) || captures(otherwise);
            case Term.Repeat repeat -> captures(repeat.body());
            case Term.Lookahead lookahead -> captures(lookahead.body());
            default -> term instanceof Term.Capture;
        };
    }

    private static boolean mayBeEmpty(Term term) {
        return switch (term) {
            case Term.Literal _, Term.OneOf _ -> false;
            case Term.Sequence(List<Term> terms) -> terms.stream().allMatch(StepCompiler::mayBeEmpty);
            case Term.Choice(Term first, Term otherwise) -> mayBeEmpty(first) || mayBeEmpty(otherwise);
            case Term.Repeat repeat -> repeat.min() == 0 || mayBeEmpty(repeat.body());
            default -> true;
        };
    }

    private Step run(boolean[] accepts, Term.Repeat repeat, Step next) {
        Kind kind = switch (repeat.appetite()) {
            case GREEDY -> Kind.GREEDY_RUN;
            case LAZY -> Kind.LAZY_RUN;
            case POSSESSIVE -> Kind.RUN;
        };
        Step step = counted(add(kind, next), repeat);
        step.accepts = accepts;
        return step;
    }

    private static Step counted(Step step, Term.Repeat repeat) {
        step.min = repeat.min();
        step.max = repeat.max();
        return step;
    }

    /** A body that is matched by itself, whatever follows it. */
    private Step alone(Term body) {
        return compile(body, add(Kind.ACCEPT, null));
    }

    private Step mark(int slot, Step next) {
        Step step = add(Kind.MARK, next);
        step.slot = slot;
        return step;
    }

    private Step withBody(Kind kind, Step body, Step next) {
        Step step = add(kind, next);
        step.body = body;
        return step;
    }

    private Step add(Kind kind, @Nullable Step next) {
        steps.add(new Step(kind, next));
        return steps.getLast();
    }
}
