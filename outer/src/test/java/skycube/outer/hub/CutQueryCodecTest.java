package skycube.outer.hub;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.outer.cut.CutQuery;
import skycube.outer.cut.OutputMergeRule;
import skycube.outer.cut.TableName;
import skycube.wire.FormatVersions;
import skycube.wire.StoredQueryDecomposition;

/** The descriptions here are stored data. Never change that of a released version. */
class CutQueryCodecTest {
    private static final List<String> PARTS = List.of("SELECT count(*) AS n FROM requests");
    private static final String OF_RELEASE_0_2 = """
            {"outer":"FROM a","boundedOuter":"FROM b","merges":[["KEY","SUM"]],\
            "columns":[{"name":"n","type":"BIGINT","bounds":"OF_PART","partColumn":1,"endsColumn":2}],\
            "membership":{"part":1,"hasRowColumn":true,"followsPart":true,"hasUpperLimit":true},\
            "tables":[{"schema":"s","name":"t"}]}""";
    private static final String OF_RELEASE_0_3 = """
            {"outer":"FROM a","boundedOuter":"FROM b","merges":[["KEY","SUM"]],\
            "columns":[{"name":"n","type":"BIGINT","bounds":"OF_PART","partColumn":1,"endsColumn":2}],\
            "membership":{"part":1,"hasRowColumn":true,"followsPart":true,"sureColumn":4,"hasUpperLimit":true,"hidesGroup":true},\
            "tables":[{"schema":"s","name":"t"}]}""";

    @Test
    void aCutOfRelease02IsReadWithoutASureColumn() {
        StoredQueryDecomposition stored = stored(OF_RELEASE_0_2);

        assertThat(CutQueryCodec.load(stored)).isEqualTo(cut(0, false));
        assertThat(CutQueryCodec.versionOf(stored)).isEqualTo(CutQueryCodec.VERSION_OF_RELEASE_0_2);
    }

    @Test
    void aCutOfRelease03IsReadWhole() {
        StoredQueryDecomposition stored = stored(OF_RELEASE_0_3);

        assertThat(CutQueryCodec.load(stored)).isEqualTo(cut(4, true));
        assertThat(CutQueryCodec.versionOf(stored)).isEqualTo(CutQueryCodec.VERSION_OF_RELEASE_0_3);
    }

    @Test
    void aNewCutHasAVersionAndEveryMemberThatRelease03Reads() {
        StoredQueryDecomposition stored = CutQueryCodec.store(cut(4, true), List.of());

        assertThat(stored)
                .isEqualTo(stored(OF_RELEASE_0_3.replaceFirst(
                        "}$", ",\"version\":3,\"release\":" + FormatVersions.FOLDER.newest() + "}")));
        assertThat(CutQueryCodec.isOfEarlierRelease(stored)).isFalse();
        assertThat(CutQueryCodec.isOfEarlierRelease(stored(OF_RELEASE_0_3))).isTrue();
        assertThat(CutQueryCodec.versionOf(stored)).isEqualTo(CutQueryCodec.VERSION);
    }

    private static StoredQueryDecomposition stored(String description) {
        return new StoredQueryDecomposition(PARTS, true, description, List.of());
    }

    private static CutQuery cut(int sureColumn, boolean hidesGroup) {
        return new CutQuery(
                PARTS,
                "FROM a",
                "FROM b",
                List.of(List.of(OutputMergeRule.KEY, OutputMergeRule.SUM)),
                List.of(new CutQuery.Output("n", "BIGINT", CutQuery.Bounds.OF_PART, 1, 2)),
                new CutQuery.Membership(1, true, true, sureColumn, true, hidesGroup),
                List.of(new TableName("s", "t")),
                List.of());
    }
}
