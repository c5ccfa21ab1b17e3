package skycube.formats;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A format that splits a line by a {@link LineLayout}, and makes a record of its fields by a {@link FieldMapping}.
 *
 * @param skip matches the lines that a server writes beside its requests
 */
record MappedFormat(
        String description,
        LineLayout layout,
        boolean hasUsersLayout,
        Optional<LinePattern> skip,
        boolean hasUsersSkip,
        FieldMapping mapping,
        Duration delay)
        implements LineFormat {
    private static final Pattern WORD = Pattern.compile("\\w{2,}");

    @Override
    public Set<String> fields() {
        return mapping.fields();
    }

    @Override
    public List<String> headers() {
        return layout.headers();
    }

    @Override
    public Set<String> fieldsOfMessages() {
        return skip.filter(_ -> layout instanceof JsonLayout).stream()
                .flatMap(pattern -> WORD.matcher(pattern.regex()).results())
                .map(MatchResult::group)
                .collect(Collectors.toSet());
    }

    @Override
    public boolean contradictsOwnNames() {
        return layout.contradictsOwnNames();
    }

    @Override
    public LineFormat fresh() {
        return new MappedFormat(description, layout.fresh(), hasUsersLayout, skip, hasUsersSkip, mapping, delay);
    }

    @Override
    public LineFormat withDefaults(byte[] object) {
        try {
            return new MappedFormat(
                    description, layout, hasUsersLayout, skip, hasUsersSkip, mapping.withDefaults(object), delay);
        } catch (BadValue e) {
            return _ -> ParsedLine.Misfit.ofValue(String.valueOf(e.getMessage()));
        }
    }

    @Override
    public ParsedLine parseText(byte[] line) {
        try {
            if (skip.isPresent() && skip.get().matchesBeginningOf(line)) {
                layout.onSkipped(line);
                return new ParsedLine.NoRequest(new byte[0], hasUsersSkip);
            }
            return layout.split(line, mapping::apply);
        } catch (BadValue e) {
            return ParsedLine.Misfit.ofValue(String.valueOf(e.getMessage()));
        } catch (RegexReadLimiter.TooManyReads _) {
            return ParsedLine.Misfit.ofValue(
                    "the line can be split in too many ways. Have the server put the values that can hold spaces between quotes");
        }
    }
}
