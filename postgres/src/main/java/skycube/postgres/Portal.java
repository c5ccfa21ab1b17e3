package skycube.postgres;

import java.io.IOException;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import skycube.postgres.protocol.Field;
import skycube.postgres.protocol.PostgresError;
import skycube.postgres.protocol.ReplyWriter;
import skycube.postgres.protocol.ReplyWriter.Signal;
import skycube.postgres.protocol.Request.Formats;
import skycube.postgres.protocol.SqlState;
import skycube.postgres.text.Statement;

/** A statement with its parameters. It is run when its columns or rows are first wanted, and keeps the rows until they are sent. */
final class Portal implements AutoCloseable {
    /** About what a token takes of the heap. */
    private static final long TOKEN_BYTES = 128;

    /** Every value of a parameter is spelled with one of these. */
    private static final Pattern CONSTANT = Pattern.compile("'|\\b\\d|\\bNULL\\b|\\[]|list_value\\(\\)");

    private final Statement statement;
    private final Formats formats;
    private final StatementRunner runner;
    private final ResultBudget.Share memory;
    private final PreparedStatements.@Nullable Prepared prepared;
    /** The columns that the client expects, if it was told of any. */
    private @Nullable List<Field> fields;
    /** The columns whose described type can show nothing of this run but nulls. */
    private final BitSet misfits = new BitSet();

    private @Nullable StatementResult outcome;

    /** @param prepared null in a simple query */
    Portal(
            Statement statement,
            Formats formats,
            PreparedStatements.@Nullable Prepared prepared,
            StatementRunner runner,
            ResultBudget budget) {
        this.statement = statement;
        this.formats = formats;
        this.prepared = prepared;
        this.fields = prepared == null ? null : prepared.described;
        this.runner = runner;
        this.memory = budget.reserve(
                TOKEN_BYTES * statement.tokens().size() + statement.text().length());
    }

    void describe(ReplyWriter out) throws IOException, InterruptedException {
        if (StatementRunner.givesRows(statement) && outcome() instanceof StatementResult.Rows rows) {
            out.rowDescription(rows.fields(), formats);
            if (prepared != null) {
                prepared.lastShown = rows.fields();
            }
        } else {
            out.signal(Signal.NO_DATA);
        }
    }

    /** @param maxRows 0 for all that are left */
    void execute(int maxRows, ReplyWriter out) throws IOException, InterruptedException {
        if (fields == null && prepared != null) {
            fields = prepared.lastShown;
        }
        switch (outcome()) {
            case StatementResult.Done(String tag) when tag.isEmpty() -> out.signal(Signal.EMPTY_QUERY);
            case StatementResult.Done(String tag) -> out.complete(tag);
            case StatementResult.Rows rows -> send(rows, maxRows == 0 ? Long.MAX_VALUE : maxRows, out);
        }
    }

    @Override
    public void close() {
        memory.close();
    }

    private void send(StatementResult.Rows result, long maxRows, ReplyWriter out) throws IOException {
        if (result.notice().isPresent()) {
            out.notice(result.notice().get());
            outcome = result.withoutNotice();
        }
        long sent = 0;
        for (; sent < maxRows && result.rows().hasNext(); sent++) {
            runner.connection().requireNoCancel();
            out.row(fitting(result.rows().next()), result.fields(), formats);
        }
        if (result.rows().hasNext()) {
            out.signal(Signal.PORTAL_SUSPENDED);
        } else {
            out.complete("SELECT " + sent);
            outcome = new StatementResult.Rows(result.fields(), Collections.emptyIterator(), 0, Optional.empty());
            memory.remove(result.memoryBytes());
        }
    }

    private StatementResult outcome() throws InterruptedException {
        if (outcome == null) {
            StatementResult given = runner.run(statement);
            outcome = given instanceof StatementResult.Rows rows ? kept(rows) : given;
        }
        return outcome;
    }

    private StatementResult.Rows kept(StatementResult.Rows rows) {
        if (fields != null && !areSameColumns(fields, rows.fields())) {
            throw PostgresError.ofChangedColumns();
        }
        formats.requireFit(rows.fields().size());
        memory.add(rows.memoryBytes());
        if (fields == null) {
            return rows;
        }
        for (int place = 0; place < fields.size(); place++) {
            misfits.set(
                    place,
                    !fields.get(place).type().canShow(rows.fields().get(place).type()));
        }
        return new StatementResult.Rows(fields, rows.rows(), rows.memoryBytes(), rows.notice());
    }

    /** A column without an alias is named by its text, and so changes its name with a parameter in it. */
    private boolean areSameColumns(List<Field> described, List<Field> given) {
        boolean hasParameters = prepared != null && !prepared.types().isEmpty();
        return described.size() == given.size()
                && IntStream.range(0, given.size()).allMatch(place -> {
                    List<String> names = List.of(
                            described.get(place).name(), given.get(place).name());
                    return names.getFirst().equals(names.getLast())
                            || (hasParameters && names.stream().allMatch(CONSTANT.asPredicate()));
                });
    }

    private List<?> fitting(List<?> row) {
        if (misfits.stream().anyMatch(place -> row.get(place) != null)) {
            throw SqlState.DATATYPE_MISMATCH.error(
                    "with these parameters a column has another type than the statement was described with; cast the parameters that it is made of");
        }
        return row;
    }
}
