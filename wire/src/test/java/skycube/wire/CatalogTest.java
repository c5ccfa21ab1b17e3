package skycube.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.WindowSeries;

final class CatalogTest {
    @ParameterizedTest
    @ValueSource(longs = {Long.MIN_VALUE, -1_500, Long.MAX_VALUE - 2_999})
    void copiesAgreeWhateverTheOrderAndDeletionsDoNotPileUp(long firstId) {
        var news = new ArrayList<Catalog.Entry>();
        for (int i = 0; i < 3_000; i++) {
            QueryDefinition definition = definition(firstId + i, "sql");
            news.add(definition);
            if (i % 200 != 0) {
                news.add(definition.tombstone(definition.name(), i));
            }
            if (i % 100 != 0) {
                news.add(DeletedIds.of(definition));
            }
        }
        Catalog atOnce = joined(Catalog.EMPTY.with(SignedEntry.unsigned(news)));
        Collections.shuffle(news, new SplittableRandom(1));
        Catalog piecemeal = Catalog.EMPTY;
        for (int from = 0; from < news.size(); from += 50) {
            piecemeal =
                    joined(piecemeal.with(SignedEntry.unsigned(news.subList(from, Math.min(news.size(), from + 50)))));
        }

        assertThat(piecemeal.entries()).isEqualTo(atOnce.entries()).hasSize(15 + 15 + 30);
        assertThat(piecemeal.digest()).isEqualTo(atOnce.digest());
        assertThat(atOnce.live()).hasSize(15);
        assertThat(atOnce.with(SignedEntry.unsigned(news))).isSameAs(atOnce);
    }

    @Test
    void theChangesSinceAnEarlierCatalogAreJustTheDifferenceHoweverLongAgoThatWas() {
        var random = new SplittableRandom(2);
        var versions = new ArrayList<>(List.of(Catalog.EMPTY));
        for (int id = 0; id < 6_000; id++) {
            QueryDefinition old = definition(random.nextInt(id + 1), "sql");
            Catalog.Entry deletion =
                    random.nextBoolean() ? old.tombstone(old.name(), id) : new DeletedIds(old.id(), old.id() + 1);
            versions.add(versions.getLast().with(SignedEntry.unsigned(List.of(definition(id, "sql"), deletion))));
        }
        Catalog last = versions.getLast();
        for (int back : List.of(0, 1, 7, 300, 5_000)) {
            Catalog earlier = versions.reversed().get(back);
            assertThat(last.addedSince(earlier).toList())
                    .isEqualTo(last.withoutFleet()
                            .filter(one -> !earlier.lists(one))
                            .toList());
            assertThat(last.removedSince(earlier).toList())
                    .isEqualTo(earlier.withoutFleet()
                            .filter(one -> !last.lists(one))
                            .toList());
        }
        assertThat(last.digest())
                .isEqualTo(last.withoutFleet().mapToLong(SignedEntry::digest).sum());
    }

    @Test
    void aSiteKeepsEachRangeWithItsProofUntilAHubHasSignedTheJoinedOne() {
        List<SignedEntry> parts = List.of(
                signed(new DeletedIds(1, 4), 7), signed(new DeletedIds(3, 6), 7), signed(new DeletedIds(7, 7), 7));
        Catalog atSite = Catalog.EMPTY.with(parts);
        SignedEntry whole = signed(new DeletedIds(1, 7), 7);

        assertThat(atSite.signedEntries()).isEqualTo(parts);
        assertThat(atSite.joinedRanges()).containsExactly(new DeletedIds(1, 7));
        assertThat(atSite.with(List.of(whole)).with(parts).signedEntries()).containsExactly(whole);
    }

    @Test
    void aProofUnderOtherSecretsReplacesTheStoredOneButUndoesNoDeletion() {
        QueryDefinition kept = definition(1, "sql");
        QueryDefinition deleted = definition(2, "sql");
        SignedEntry tombstone = signed(deleted.tombstone("q2", 5), 7);
        Catalog before = Catalog.EMPTY.with(List.of(signed(kept, 7), tombstone));

        Catalog after = before.with(List.of(signed(kept, 8), signed(deleted, 8)));

        assertThat(after.signedEntries()).containsExactly(signed(kept, 8), tombstone);
        assertThat(after.digest()).isNotEqualTo(before.digest());
    }

    @Test
    void proofsSurviveTheLinkAndASignerIsWrittenOnceForARunOfEntries() {
        var entries = new ArrayList<>(SignedEntry.unsigned(List.of(definition(0, "sql"))));
        for (int id = 1; id < 100; id++) {
            entries.add(signed(definition(id, "sql"), id / 50 + 1));
        }
        byte[] bytes = SignedEntry.write(entries, new ByteWriter()).toArray();

        assertThat(SignedEntry.read(new ByteReader(bytes))).isEqualTo(entries);
        assertThat(bytes.length).isLessThan(100 * 50);
    }

    @Test
    void setsOfConsecutiveIdsWithEqualSumsHaveDifferentDigests() {
        Catalog outer = Catalog.EMPTY.with(SignedEntry.unsigned(List.of(definition(1, "sql"), definition(4, "sql"))));
        Catalog inner = Catalog.EMPTY.with(SignedEntry.unsigned(List.of(definition(2, "sql"), definition(3, "sql"))));

        assertThat(outer.digest()).isNotEqualTo(inner.digest());
    }

    @Test
    void aDefinitionWhoseTimesCouldStopANodeIsNotRead() {
        var neverRests = new QueryDefinition(1, "q", "sql", new WindowSeries(5_000, 5_000, 0), 0, false, "", 0, false);
        var endless = new QueryDefinition(
                1, "q", "sql", new WindowSeries(5_000L << 30, 5_000, 0), 5_000, false, "", 0, false);

        for (QueryDefinition definition : List.of(neverRests, endless)) {
            byte[] bytes = MessageCodec.encode(
                    new CatalogMessage.Definitions(SignedEntry.unsigned(List.of(definition)), true));
            assertThatThrownBy(() -> MessageCodec.decode(bytes)).isInstanceOf(CorruptException.class);
        }
    }

    @Test
    void anAlertRuleTravelsWithItsDefinition() {
        var rule = new AlertRule(120_000, new TreeMap<>(Map.of("severity", "page", "team", "édge")));
        var definition = new QueryDefinition(
                1,
                "q",
                "sql",
                new WindowSeries(5_000, 5_000, 0),
                5_000,
                false,
                "",
                0,
                0,
                QueryDefinition.NEVER,
                Optional.of(rule));
        var message = new CatalogMessage.Definitions(SignedEntry.unsigned(List.of(definition)), true);

        assertThat(MessageCodec.decode(MessageCodec.encode(message))).isEqualTo(message);
    }

    @Test
    void aDefinitionWithoutAnAlertHasTheBytesThatTheFirstReleaseSigned() {
        var out = new ByteWriter();
        definition(1, "sql").write(out);
        definition(1, "sql").tombstone("q1", 7).write(out);

        assertThat(HexFormat.of().formatHex(out.toArray()))
                .isEqualTo(
                        "00000000000000010271310373716c000100882700000000000000000000000001027131000001008827000000000107");
    }

    private static SignedEntry signed(Catalog.Entry entry, long authority) {
        return new SignedEntry(entry, new EntryProof(authority, new byte[300], new byte[] {(byte) entry.hashCode()}));
    }

    /** As at a hub. */
    private static Catalog joined(Catalog catalog) {
        return catalog.with(SignedEntry.unsigned(catalog.joinedRanges()));
    }

    static QueryDefinition definition(long id, String sql) {
        return new QueryDefinition(id, "q" + id, sql, new WindowSeries(5_000, 5_000, 0), 5_000, false, "", 0, false);
    }
}
