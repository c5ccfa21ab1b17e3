package skycube.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;
import skycube.cube.Schema;

class FormatVersionsTest {
    private static final int NEWEST = FormatVersions.LINK.newest();

    @Test
    void aLaterReleaseThatStillSpeaksThisVersionIsGreeted() {
        var hello = (SessionMessage.Hello) MessageCodec.decode(helloOf(new FormatVersions(NEWEST, NEWEST + 1)));

        assertThat(FormatVersions.LINK.agreeWith(hello.versions())).isEqualTo(NEWEST);
        assertThat(hello.versions().agreeWith(FormatVersions.LINK)).isEqualTo(NEWEST);
    }

    @Test
    void aReleaseWithNoVersionInCommonIsRefusedWithBothRanges() {
        assertThatThrownBy(() -> MessageCodec.decode(helloOf(new FormatVersions(NEWEST + 1, NEWEST + 2))))
                .isInstanceOf(CorruptException.class)
                .hasMessageContaining("version " + FormatVersions.LINK)
                .hasMessageEndingWith("found " + (NEWEST + 1) + " to " + (NEWEST + 2));
    }

    @Test
    void aReleaseThatNamesOnlyOneOtherVersionIsRefused() {
        byte[] hello = new ByteWriter().oneByte(0).varint(18).text("fra").toArray();

        assertThatThrownBy(() -> MessageCodec.decode(hello)).hasMessageEndingWith("found 18");
    }

    @Test
    void aFleetKeepsItsConfirmedFormatThroughEditsAndItsBytes() {
        Fleet first = Fleet.draft(new ClusterLayout(Schema.CDN, List.of("east"), List.of()), 1_000)
                .founded(5);
        Fleet later =
                first.withFormat(12).succeeding(first, 2).withFinalsMillis(7).withFormat(9);
        var out = new ByteWriter();
        later.write(out);

        assertThat(FleetFormat.read(new ByteReader(out.toArray())))
                .isEqualTo(later)
                .returns(12, Fleet::format);
        assertThat(first.withFormat(12).hasTermsOf(first)).isFalse();
    }

    private static byte[] helloOf(FormatVersions versions) {
        return MessageCodec.encode(new SessionMessage.Hello("fra", 1, 2, 3, false, versions));
    }
}
