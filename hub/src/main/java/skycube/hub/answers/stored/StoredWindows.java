package skycube.hub.answers.stored;

import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import skycube.cube.Span;
import skycube.cube.columns.ColumnBlock;
import skycube.hub.model.Answer;

/**
 * Some final windows that lie together on the disk, as one reader wants them. It holds none of their rows, and its methods throw an {@link
 * ExpiredFinalException} if they have been deleted since.
 */
public interface StoredWindows {
    /** Where the {@link #blocks} have each row's window's start, and the first of the plan's outputs. */
    int START_COLUMN = Archive.START_COLUMN;

    int FIRST_OUTPUT = Archive.FIRST_OUTPUT;

    Span firstWindow();

    /** Oldest first. */
    List<Span> windows();

    /** How many rows must be looked at. */
    long rowsToRead();

    /** About how many of them pass the reader's filter. */
    long rowsExpected();

    /** An answer for the first window whose sites, and sites that are written off, are those of all windows together. */
    Answer sum();

    Answer answerOf(Span window);

    /** The stored blocks that may have rows which pass, in no useful order. It is empty unless they have only these windows' rows. */
    Optional<Iterator<ColumnBlock>> blocks();

    /** Gives a window's rows that pass, in their order, each with the plan's outputs. The function may hold an archive's rows. */
    Function<Span, Iterator<@Nullable Object[]>> rows();
}
