package skycube.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.commonmark.Extension;
import org.commonmark.ext.gfm.tables.TablesExtension;
import org.commonmark.ext.heading.anchor.HeadingAnchorExtension;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.html.HtmlRenderer;
import org.junit.jupiter.api.Test;

class DocumentLinksTest {
    private static final Path CHECKOUT = Path.of("..");
    private static final List<Extension> EXTENSIONS =
            List.of(TablesExtension.create(), HeadingAnchorExtension.create());

    /** In a page's HTML: the path of a link or an image that stays within the checkout, and its anchor. */
    private static final Pattern LINK = Pattern.compile("<(?:a href|img src)=\"([^\"#:]*)(?:#([^\"]*))?\"");

    private static final Pattern JOURNAL_ENTRY = Pattern.compile("journal/[\\w./-]+\\.md");

    @Test
    void everyLinkOfTheManualLeadsToAFileAndItsHeading() throws IOException {
        List<Path> pages = filesEndingIn(".md").stream()
                .filter(page -> !page.startsWith(CHECKOUT.resolve("journal")))
                .toList();

        assertThat(pages).contains(CHECKOUT.resolve("README.md"));
        assertThat(pages.stream().flatMap(page -> brokenLinksIn(page, _ -> true)))
                .isEmpty();
    }

    /** An entry is not rewritten when the code or the manual that it cites has changed. */
    @Test
    void everyLinkWithinTheJournalLeadsToAnEntryAndItsHeading() throws IOException {
        Path journal = CHECKOUT.resolve("journal");

        assertThat(filesEndingIn(".md").stream()
                        .filter(page -> page.startsWith(journal))
                        .flatMap(page -> brokenLinksIn(page, target -> target.startsWith(journal))))
                .isEmpty();
    }

    @Test
    void everyJournalEntryThatACommentNamesExists() throws IOException {
        assertThat(filesEndingIn(".java").stream()
                        .flatMap(source -> JOURNAL_ENTRY.matcher(read(source)).results())
                        .map(MatchResult::group))
                .isNotEmpty()
                .allSatisfy(entry -> assertThat(CHECKOUT.resolve(entry)).exists());
    }

    private static Stream<String> brokenLinksIn(Path page, Predicate<Path> isChecked) {
        return LINK.matcher(htmlOf(page))
                .results()
                .filter(link -> {
                    Path target = link.group(1).isEmpty()
                            ? page
                            : page.resolveSibling(link.group(1)).normalize();
                    return isChecked.test(target) && !leadsSomewhere(target, link.group(2));
                })
                .map(link -> page + ": " + link.group());
    }

    private static boolean leadsSomewhere(Path target, String anchor) {
        return Files.exists(target) && (anchor == null || htmlOf(target).contains(" id=\"" + anchor + "\""));
    }

    private static String htmlOf(Path page) {
        return HtmlRenderer.builder()
                .extensions(EXTENSIONS)
                .build()
                .render(Parser.builder().extensions(EXTENSIONS).build().parse(read(page)));
    }

    private static String read(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<Path> filesEndingIn(String suffix) throws IOException {
        var found = new ArrayList<Path>();
        collect(CHECKOUT, suffix, found);
        return found;
    }

    /** It stays out of the build's folders, in which other tests make and delete files meanwhile. */
    private static void collect(Path folder, String suffix, List<Path> found) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            for (Path entry : entries.toList()) {
                String name = entry.getFileName().toString();
                if (name.endsWith(suffix)) {
                    found.add(entry);
                } else if (Files.isDirectory(entry) && !name.matches("target|node_modules|\\..*")) {
                    collect(entry, suffix, found);
                }
            }
        }
    }
}
