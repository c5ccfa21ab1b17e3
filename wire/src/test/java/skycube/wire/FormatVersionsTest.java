package skycube.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import skycube.cube.ByteWriter;
import skycube.cube.CorruptException;

class FormatVersionsTest {
    private static final int NEWEST = FormatVersions.LINK.newest();

    @Test
    void aLaterReleaseThatStillSpeaksThisVersionIsGreeted() {
        var hello = (SessionMessage.Hello) Messages.decode(helloOf(new FormatVersions(NEWEST, NEWEST + 1)));

        assertThat(FormatVersions.LINK.agreeWith(hello.versions())).isEqualTo(NEWEST);
        assertThat(hello.versions().agreeWith(FormatVersions.LINK)).isEqualTo(NEWEST);
    }

    @Test
    void aReleaseWithNoVersionInCommonIsRefusedWithBothRanges() {
        assertThatThrownBy(() -> Messages.decode(helloOf(new FormatVersions(NEWEST + 1, NEWEST + 2))))
                .isInstanceOf(CorruptException.class)
                .hasMessageContaining("version " + FormatVersions.LINK)
                .hasMessageEndingWith("found " + (NEWEST + 1) + " to " + (NEWEST + 2));
    }

    @Test
    void soIsOneThatNamesOnlyOneVersion() {
        byte[] hello = new ByteWriter().oneByte(0).varint(18).text("fra").toArray();

        assertThatThrownBy(() -> Messages.decode(hello)).hasMessageEndingWith("found 18");
    }

    private static byte[] helloOf(FormatVersions versions) {
        return Messages.encode(new SessionMessage.Hello("fra", 1, 2, 3, false, versions));
    }
}
