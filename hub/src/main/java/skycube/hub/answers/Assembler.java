package skycube.hub.answers;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.cube.Cells;
import skycube.cube.Span;
import skycube.hub.Answer.Coverage;
import skycube.hub.Crew;
import skycube.hub.ledger.Board;
import skycube.hub.ledger.Ledger;
import skycube.hub.ledger.SortedGroups;
import skycube.hub.ledger.Witness;
import skycube.sql.Groups;
import skycube.sql.LargeSums;
import skycube.sql.Result;

/**
 * Makes the final answers of listings that are too large for memory: one at a time, in the background, from disk to
 * disk. Until then their readers have the board's answer, with its bounds.
 */
final class Assembler {
    private static final int ROWS_AT_ONCE = 32 * Finals.ROWS_IN_PART;

    private record Job(Question question, Evaluation.Roll roll, List<Coverage> sites, SortedGroups groups) {}

    private record Lot(int rows, List<byte[]> parts) {}

    private final Ledger ledger;
    private final Crew crew;
    private final Finals finals;
    private final Consumer<Question> onFinal;
    private final Set<Question> waiting = new LinkedHashSet<>();
    private @Nullable Job job;
    private boolean isAbandoned;

    Assembler(Ledger ledger, Crew crew, Finals finals, Consumer<Question> onFinal) {
        this.ledger = ledger;
        this.crew = crew;
        this.finals = finals;
        this.onFinal = onFinal;
    }

    /** Begins on the question if all its facts have come, and some of them lie in tails. */
    void consider(Question question, Board board, Evaluation.Roll roll) {
        List<Witness> witnesses = roll.witnesses();
        if (!question.topic().takesTails()
                || witnesses.stream().noneMatch(witness -> witness.tail().exists())
                || !roll.unheard().isEmpty()
                || !witnesses.stream().allMatch(Assembler::hasSaidAll)) {
            return;
        }
        if (job == null) {
            List<Coverage> sites = witnesses.stream()
                    .map(witness -> coverageOf(witness, question))
                    .toList();
            job = new Job(question, roll, sites, ledger.sorted(board, witnesses));
            isAbandoned = false;
            goOn(job, 0);
        } else if (isAbandoned || job.question != question) {
            waiting.add(question);
        }
    }

    /** Gives up the answer in hand if its window ends after that time, since it may no longer be about the right sites. */
    void abandonAfter(long time) {
        if (job != null && job.question.window().end() > time) {
            isAbandoned = true;
            waiting.add(job.question);
        }
    }

    /** Only the hub's thread writes, so a job that was overtaken cannot spoil the answer that took its place. */
    private void goOn(Job job, int done) {
        crew.later(
                () -> crew.attempt(job.question.window(), () -> nextLot(job, done))
                        .flatMap(lot -> lot),
                (lot, _) -> {
                    if (lot.isEmpty() || isAbandoned || !job.question.isOpen()) {
                        end();
                    } else {
                        put(job, done, lot.get());
                    }
                });
    }

    private void put(Job job, int done, Lot lot) {
        long plan = job.question.topic().plan().fingerprint();
        Span window = job.question.window();
        for (int part = 0; part < lot.parts.size(); part++) {
            finals.putPart(plan, window, 1 + done / Finals.ROWS_IN_PART + part, lot.parts.get(part));
        }
        if (lot.rows == ROWS_AT_ONCE) {
            goOn(job, done + ROWS_AT_ONCE);
        } else {
            finals.putLastingHeading(plan, window, Finals.heading(done + lot.rows, job.roll.fleetVersion(), job.sites));
            onFinal.accept(job.question);
            end();
        }
    }

    /** Empty if there can be no final answer. */
    private static Optional<Lot> nextLot(Job job, int done) {
        try {
            Result rows = job.question.topic().plan().evaluate(exactly(job.groups.next(ROWS_AT_ONCE)));
            if (!rows.exact() || done > Integer.MAX_VALUE - 2 * ROWS_AT_ONCE) {
                return Optional.empty();
            }
            List<byte[]> parts = IntStream.range(0, Math.ceilDiv(rows.count(), Finals.ROWS_IN_PART))
                    .mapToObj(part -> Finals.partFrom(rows, part * Finals.ROWS_IN_PART))
                    .toList();
            return Optional.of(new Lot(rows.count(), parts));
        } catch (NoSuchElementException boardIsGone) {
            return Optional.empty();
        }
    }

    private void end() {
        job = null;
        waiting.forEach(Question::touch);
        waiting.clear();
    }

    private static boolean hasSaidAll(Witness witness) {
        return witness.isComplete() && (witness.caps() == null || witness.tail().isWhole());
    }

    private static Coverage coverageOf(Witness witness, Question question) {
        return new Coverage(
                witness.site(),
                witness.through(),
                true,
                requireNonNull(witness.sheet()).late(),
                Set.of(),
                question.topic().hasLoss(witness.site(), question.window()));
    }

    private static Groups exactly(Cells cells) {
        long[][] totals = new long[cells.width()][cells.size()];
        for (int row = 0; row < cells.size(); row++) {
            for (int measure = 0; measure < totals.length; measure++) {
                totals[measure][row] = cells.get(row, measure);
            }
        }
        return new Groups(cells.keys(), totals, totals, LargeSums.between(cells, cells), null);
    }
}
