package skycube.wire.vote;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;

class FinalWindowClaimsTest {
    @Test
    void aWindowIsCoveredOnlyIfEachOfItsSitesIs() {
        var frontier = new FinalsFrontier(60_000, new TreeMap<>(Map.of("syd", 20_000L, "gru", FinalsFrontier.NEVER)));

        assertThat(frontier.covers(List.of("fra"), 60_000)).isTrue();
        assertThat(frontier.covers(List.of("fra", "syd"), 20_000)).isTrue();
        assertThat(frontier.covers(List.of("fra", "syd"), 25_000)).isFalse();
        assertThat(frontier.covers(List.of("gru"), 5_000)).isFalse();
        assertThat(frontier.covers(List.of(), 65_000)).isFalse();
    }

    /** There are more claimants, and more sites that are behind, than are kept apart. */
    @Test
    void neitherMergingNorStoringLosesAClaim() {
        var random = new SplittableRandom(1);
        var made = new ArrayList<FinalWindowClaims>();
        FinalWindowClaims all = FinalWindowClaims.NONE;
        for (int claim = 0; claim < 200; claim++) {
            var behind = new TreeMap<String, Long>();
            for (int site = 0; site < 90; site++) {
                behind.put("s" + random.nextInt(100), 5_000L * random.nextInt(claim + 1));
            }
            made.add(FinalWindowClaims.of(1 + random.nextInt(20), new FinalsFrontier(5_000L * claim, behind)));
            var out = new ByteWriter();
            all.with(made.getLast()).write(out);
            all = FinalWindowClaims.read(new ByteReader(out.toArray()));
        }

        FinalWindowClaims merged = all;
        FinalsFrontier unknown = merged.madeBy(FinalWindowClaims.UNKNOWN_CLAIMANT);
        made.forEach(claims -> claims.byClaimant().forEach((claimant, frontier) -> {
            FinalsFrontier kept = merged.madeBy(claimant).with(unknown);
            assertThat(kept.with(frontier)).isEqualTo(kept);
        }));
        assertThat(merged.byClaimant()).hasSize(8);
    }

    @Test
    void aLimitCutsTheFutureAndEachNamedSite() {
        FinalsFrontier limited = FinalsFrontier.everythingBy(Long.MAX_VALUE).limitedTo(62_000, Map.of("syd", 10_000L));

        assertThat(limited).isEqualTo(new FinalsFrontier(60_000, new TreeMap<>(Map.of("syd", 10_000L))));
    }
}
