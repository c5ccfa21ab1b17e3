package skycube.lab.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static skycube.lab.sim.TwoHubs.COUNT;
import static skycube.lab.sim.TwoHubs.EAST;
import static skycube.lab.sim.TwoHubs.WEST;

import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.hub.model.DeletionResult;
import skycube.hub.model.LookupChangeResult;
import skycube.hub.model.RegistrationResult.Registered;
import skycube.hub.model.RegistrationResult.Unconfirmed;
import skycube.wire.QueryDefinition;

/** A change that got 503 never undoes a later request that was acknowledged. */
class FailedChangesTest {
    private final TwoHubs hubs = TwoHubs.countingAll();

    @Test
    void aQueryIsNotAcknowledgedWhileItsDeletionMayBeOnAnAbsentHub() {
        hubs.put(EAST, "other", COUNT);
        hubs.interruptDeletion("all", "s0", "s1", "s2");

        assertThat(hubs.put(WEST, "all", COUNT)).isInstanceOf(Unconfirmed.class);
        assertThat(hubs.put(WEST, "other", COUNT)).isInstanceOf(Registered.class);

        hubs.reconnect(EAST);
        assertThat(hubs.put(WEST, "all", COUNT)).isInstanceOf(Registered.class);
        hubs.run(700);
        assertThat(hubs.hub(EAST).definitions()).containsOnlyKeys("all", "other");
        assertThat(hubs.world().sites().getFirst().catalog().all())
                .extracting(QueryDefinition::name)
                .containsOnly("all", "other");
    }

    @Test
    void repeatingTheDeletionAtTheOtherHubEndsTheWait() {
        var id = OptionalLong.of(hubs.hub(EAST).definition("all").orElseThrow().id());
        hubs.interruptDeletion("all", "s0", "s1", "s2");

        DeletionResult repeated = hubs.call(WEST, (hub, now) -> hub.delete("all", id, now));

        assertThat(repeated).isEqualTo(DeletionResult.DELETED);
        assertThat(hubs.put(WEST, "all", COUNT)).isInstanceOf(Registered.class);
        hubs.reconnect(EAST);
        assertThat(hubs.hub(EAST).definitions()).containsOnlyKeys("all");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "failed"})
    void aLookupThatIsUploadedAgainOutranksAChangeThatFailed(String failed) {
        upload(EAST, "kept");
        var isCut = new AtomicBoolean();
        hubs.world().network().addTap((_, _, _, _) -> {
            if (!contentAt(EAST).equals("kept") && !isCut.getAndSet(true)) {
                hubs.cutOff(EAST);
            }
        });
        assertThat(upload(EAST, failed)).isInstanceOf(LookupChangeResult.Unconfirmed.class);

        assertThat(upload(WEST, "kept")).isInstanceOf(LookupChangeResult.Stored.class);
        hubs.reconnect(EAST);

        assertThat(contentAt(EAST)).isEqualTo("kept");
        assertThat(contentAt(WEST)).isEqualTo("kept");
    }

    private LookupChangeResult upload(int at, String content) {
        return hubs.call(at, (hub, now) -> hub.putLookup("owners", content.getBytes(UTF_8), "test", 8_000, now));
    }

    private String contentAt(int hub) {
        return hubs.hub(hub)
                .lookups()
                .current("owners")
                .map(upload -> new String(upload.content(), UTF_8))
                .orElse("");
    }
}
