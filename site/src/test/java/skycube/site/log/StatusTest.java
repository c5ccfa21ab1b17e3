package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import skycube.cube.ByteWriter;
import skycube.cube.Schema;

class StatusTest {
    @Test
    void theReplyOfAVersionThatBeganWithTheFieldsIsNamedAsSuch() {
        byte[] old = new ByteWriter()
                .fixed(FieldAgreement.digest(Schema.CDN))
                .signed(1_000)
                .toArray();

        assertThatThrownBy(() -> Status.decode(old)).hasMessageContaining("another version of Skycube");
    }
}
