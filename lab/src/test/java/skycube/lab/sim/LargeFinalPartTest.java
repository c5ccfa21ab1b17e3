package skycube.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import skycube.cube.ByteWriter;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.Store;
import skycube.lab.sim.world.SimulatedHubStore;
import skycube.lab.sim.world.TestHooks;
import skycube.sql.Row;
import skycube.wire.StatelessValueCodec;

/** East has a final answer as an earlier version stored it: with all rows in one part, however long they are. */
class LargeFinalPartTest implements TestHooks {
    private static final int LINK_LIMIT_BYTES = 32 << 20;
    private static final int SECOND = 20;
    private static final byte[] WINDOW_AND_PART = new ByteWriter()
            .fixed(TwoHubs.at(SECOND))
            .fixed(TwoHubs.at(SECOND + 5))
            .fixed(1)
            .toArray();

    private final String longName = randomText(LINK_LIMIT_BYTES + 100_000);
    private final byte[] part = StatelessValueCodec.compress(
            new ByteWriter().varint(1).oneByte(1).text(longName).toArray());
    private int longestMessage;

    @Test
    void aHubThatHasLostItsDiskCopiesItInMessagesThatTheLinkTakes() {
        var hubs = new TwoHubs(this);
        hubs.put(EAST, "q", "SELECT domain FROM requests GROUP BY domain LIMIT 1");
        hubs.run(30);
        IntStream.range(0, 3).forEach(hubs::stopSite);

        hubs.restartOn(WEST, new SimulatedHubStore());
        hubs.run(90);

        Row row = hubs.answer(WEST, "q", SECOND).rows().page(0, 1).getFirst();
        assertThat(row.values().getFirst().equals(new Row.Exact(longName)))
                .as("the copy is the same")
                .isTrue();
        assertThat(part.length).isGreaterThan(LINK_LIMIT_BYTES);
        assertThat(longestMessage).isLessThan(LINK_LIMIT_BYTES);
    }

    @Override
    public HubDependencies hub(HubDependencies parts) {
        Store store = Tampering.around(
                Store.class,
                parts.store(),
                "get",
                (arguments, get) ->
                        parts.name().equals("east") && isKeyOfPart((byte[]) arguments[0]) ? part : get.get());
        return Tampering.replace(parts, Store.class, store);
    }

    @Override
    public void onSend(String from, String to, byte[] message, long now) {
        longestMessage = Math.max(longestMessage, message.length);
    }

    private static boolean isKeyOfPart(byte[] key) {
        int length = WINDOW_AND_PART.length;
        return key.length > length
                && key[0] == 'f'
                && ByteBuffer.wrap(key, key.length - length, length).equals(ByteBuffer.wrap(WINDOW_AND_PART));
    }

    private static String randomText(int randomBytes) {
        byte[] bytes = new byte[randomBytes];
        new SplittableRandom(1).nextBytes(bytes);
        return Base64.getEncoder().encodeToString(bytes);
    }
}
