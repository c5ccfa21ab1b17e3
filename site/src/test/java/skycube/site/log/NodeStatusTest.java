package skycube.site.log;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import skycube.cube.ByteWriter;
import skycube.cube.Schema;

class NodeStatusTest {
    @Test
    void theReplyOfAVersionThatBeganWithTheFieldsIsNamedAsSuch() {
        byte[] old = new ByteWriter()
                .fixed(SchemaFieldsCheck.digest(Schema.CDN))
                .signed(1_000)
                .toArray();

        assertThatThrownBy(() -> NodeStatus.decode(old)).hasMessageContaining("another version of Skycube");
    }
}
