package skycube.hub.answers.stored;

import java.util.List;
import java.util.stream.Stream;
import skycube.cube.Span;
import skycube.hub.answers.revisions.AnswerProvenance;
import skycube.hub.model.Answer;
import skycube.hub.model.Answer.Coverage;
import skycube.sql.Row;
import skycube.sql.Rows;

/**
 * How an archive of a query over answers names the sites that are written off. Such a final may cover a site in some windows and lack it in
 * others, so the fleet cannot tell. Each has an entry like a drained site's, under its name with a prefix that no site's name has.
 */
final class ReaderArchiveHeadings {
    private static final String WRITTEN_OFF = "!";

    private record NoRows() implements Rows {
        @Override
        public int count() {
            return 0;
        }

        @Override
        public long memoryBytes() {
            return 0;
        }

        @Override
        public List<Row> page(int offset, int limit) {
            return List.of();
        }
    }

    private ReaderArchiveHeadings() {}

    static List<Coverage> entriesOf(Answer answer) {
        return DrainedSiteEntries.addTo(
                answer.sites(),
                Stream.concat(
                                answer.drained().stream(),
                                answer.writtenOff().stream().map(site -> WRITTEN_OFF + site))
                        .toList());
    }

    /** It has no rows. */
    static Answer answerOf(Span window, byte[] heading) {
        List<Coverage> entries = FinalStorageFormat.Heading.read(heading).sites();
        return DerivedResultStore.finalOf(
                window,
                AnswerProvenance.ofFinal(window).text(),
                entries.stream()
                        .filter(entry -> !entry.site().startsWith(WRITTEN_OFF))
                        .toList(),
                entries.stream()
                        .map(Coverage::site)
                        .filter(name -> name.startsWith(WRITTEN_OFF))
                        .map(name -> name.substring(WRITTEN_OFF.length()))
                        .sorted()
                        .toList(),
                List.of(),
                new NoRows());
    }
}
