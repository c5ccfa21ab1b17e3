package skycube.app.answers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import skycube.app.http.Json;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Span;
import skycube.hub.answers.revisions.CompactProvenanceCodec;
import skycube.hub.model.Answer;
import skycube.outer.OuterSqlRunner;
import skycube.sql.Row;

/**
 * What all pages of a revision have in common.
 *
 * @param query null for an answer to {@code /v1/sql}
 * @param before the members that come before the rows, as JSON without its braces
 * @param after likewise, those that come after the cursor
 */
record AnswerHeading(@Nullable String query, Span window, List<String> columns, String before, String after) {
    /** Answers that are in step share one list of sites, so its text is found by the list's identity. */
    private static final Cache<List<Answer.Coverage>, String> SITES_TEXTS = Caffeine.newBuilder()
            .executor(Runnable::run)
            .weakKeys()
            .maximumSize(256)
            .build();

    /** Lists that differ still share most entries. A text stays here until another takes its slot. */
    private static final AtomicReferenceArray<SiteText> SITE_TEXTS = new AtomicReferenceArray<>(1 << 15);

    private record SiteText(Answer.Coverage site, String text) {}

    private interface Members {
        void writeTo(JsonGenerator json) throws IOException;
    }

    static AnswerHeading of(@Nullable String query, Answer answer, HeadingDetailLevel form) {
        // The revision and the sites are tens of kilobytes that need no escaping, so they bypass the generator.
        boolean isFull = form == HeadingDetailLevel.FULL;
        String before = render(json -> writeWindow(query, answer, json))
                + ",\"revision\":\"" + (isFull ? answer.revision() : shortened(answer.revision())) + "\","
                + render(json -> writeState(answer, json)) + ","
                + (isFull
                        ? SITES_TEXTS.get(answer.sites(), AnswerHeading::sitesText)
                        : render(json -> writeSummary(answer.sites(), json)))
                + "," + render(json -> writeAbsences(answer, json));
        String after = render(json -> {
            writeUnlisted(answer, json);
            writeRollups(answer, json);
        });
        return new AnswerHeading(query, answer.window(), answer.columns(), before, after);
    }

    static AnswerHeading read(ByteReader in) {
        return new AnswerHeading(
                in.flag() ? in.text() : null,
                new Span(in.signed(), in.signed()),
                in.list(in::text),
                in.text(),
                in.text());
    }

    void write(ByteWriter out) {
        out.flag(query != null);
        if (query != null) {
            out.text(query);
        }
        out.signed(window.start()).signed(window.end());
        out.list(columns, out::text).text(before).text(after);
    }

    private static String render(Members members) {
        var text = new ByteArrayOutputStream(512);
        try (JsonGenerator json = Json.MAPPER.createGenerator(text)) {
            json.writeStartObject();
            members.writeTo(json);
            json.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new String(text.toByteArray(), 1, text.size() - 2, UTF_8);
    }

    private static String shortened(String revision) {
        return Stream.of(revision.split(Pattern.quote(OuterSqlRunner.BETWEEN_REVISIONS), -1))
                .map(CompactProvenanceCodec::of)
                .collect(Collectors.joining(OuterSqlRunner.BETWEEN_REVISIONS));
    }

    private static String sitesText(List<Answer.Coverage> sites) {
        var text = new StringJoiner(",", "\"sites\":{", "}");
        sites.forEach(site -> text.add(siteText(site)));
        return text.toString();
    }

    @SuppressWarnings("ReferenceEquality")
    private static String siteText(Answer.Coverage site) {
        int slot = System.identityHashCode(site) % SITE_TEXTS.length();
        if (SITE_TEXTS.getPlain(slot) instanceof SiteText known && known.site == site) {
            return known.text;
        }
        String text = render(json -> writeSite(site, json));
        SITE_TEXTS.setPlain(slot, new SiteText(site, text));
        return text;
    }

    private static void writeWindow(@Nullable String query, Answer answer, JsonGenerator json) throws IOException {
        json.writeStringField("query", query);
        json.writeObjectFieldStart("window");
        json.writeNumberField("start", answer.window().start());
        json.writeNumberField("end", answer.window().end());
        json.writeEndObject();
    }

    private static void writeState(Answer answer, JsonGenerator json) throws IOException {
        json.writeBooleanField("final", answer.isFinal());
        json.writeBooleanField("exact", answer.exact());
        writeNames("columns", answer.columns(), json);
    }

    private static void writeSite(Answer.Coverage site, JsonGenerator json) throws IOException {
        json.writeObjectFieldStart(site.site());
        json.writeNumberField("through", site.through());
        json.writeBooleanField("complete", site.complete());
        if (site.late() > 0) {
            json.writeNumberField("late", site.late());
        }
        if (site.silentProducers() > 0) {
            json.writeNumberField("silent_producers", site.silentProducers());
        }
        writeKeptFrom(site.keptFrom().millisByField(), json);
        if (site.dataLoss()) {
            json.writeBooleanField("data_loss", true);
        }
        if (!site.degradedBy().isEmpty()) {
            writeNames("degraded_by", AnswerPages.words(site.degradedBy()), json);
        }
        json.writeEndObject();
    }

    private static void writeSummary(List<Answer.Coverage> sites, JsonGenerator json) throws IOException {
        var degradations = EnumSet.noneOf(Answer.Degradation.class);
        sites.forEach(site -> degradations.addAll(site.degradedBy()));
        json.writeObjectFieldStart("coverage");
        json.writeNumberField("sites", sites.size());
        json.writeNumberField(
                "complete", sites.stream().filter(Answer.Coverage::complete).count());
        json.writeNumberField(
                "late", sites.stream().mapToLong(Answer.Coverage::late).sum());
        writeNames("degraded_by", AnswerPages.words(degradations), json);
        writeNames("data_loss", namesOf(sites, Answer.Coverage::dataLoss), json);
        writeNames("silent_producers", namesOf(sites, site -> site.silentProducers() > 0), json);
        var keptByAll = new TreeMap<String, Long>();
        sites.forEach(site ->
                site.keptFrom().millisByField().forEach((field, from) -> keptByAll.merge(field, from, Math::max)));
        writeKeptFrom(keptByAll, json);
        json.writeEndObject();
    }

    private static void writeKeptFrom(Map<String, Long> millisByField, JsonGenerator json) throws IOException {
        if (!millisByField.isEmpty()) {
            json.writePOJOField("kept_from", millisByField);
        }
    }

    private static List<String> namesOf(List<Answer.Coverage> sites, Predicate<Answer.Coverage> kind) {
        return sites.stream().filter(kind).map(Answer.Coverage::site).toList();
    }

    private static void writeAbsences(Answer answer, JsonGenerator json) throws IOException {
        writeNames("missing", answer.missing(), json);
        if (!answer.missingBecause().isEmpty()) {
            json.writeObjectFieldStart("missing_because");
            for (var site : new TreeMap<>(answer.missingBecause()).entrySet()) {
                json.writeStringField(site.getKey(), site.getValue().name().toLowerCase(Locale.ROOT));
            }
            json.writeEndObject();
        }
        if (!answer.writtenOff().isEmpty()) {
            writeNames("written_off", answer.writtenOff(), json);
        }
        if (!answer.drained().isEmpty()) {
            writeNames("drained", answer.drained(), json);
        }
    }

    private static void writeUnlisted(Answer answer, JsonGenerator json) throws IOException {
        Map<String, Row.Bounded> unlisted = answer.unlisted();
        if (unlisted == null) {
            json.writeNullField("unlisted");
            return;
        }
        json.writeObjectFieldStart("unlisted");
        for (String column : answer.columns()) {
            Row.Bounded bounded = unlisted.get(column);
            if (bounded != null) {
                json.writeFieldName(column);
                RowJson.ends(bounded, json);
            }
        }
        json.writeEndObject();
    }

    private static void writeRollups(Answer answer, JsonGenerator json) throws IOException {
        if (!answer.rollups().isEmpty()) {
            var writer = new RowJson(answer.rollupColumns());
            json.writeArrayFieldStart("rollups");
            for (Row row : answer.rollups()) {
                writer.write(row, json);
            }
            json.writeEndArray();
        }
    }

    private static void writeNames(String field, List<String> names, JsonGenerator json) throws IOException {
        json.writeArrayFieldStart(field);
        for (String name : names) {
            json.writeString(name);
        }
        json.writeEndArray();
    }
}
