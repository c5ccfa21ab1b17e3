package skycube.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static skycube.wire.CatalogTest.definition;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import skycube.cube.CorruptException;
import skycube.cube.Now;
import skycube.cube.Schema;

/** Two sessions on a link of 2 Mbit/s with a round trip of 200 ms. */
final class SessionTest {
    private static final long BYTES_PER_MILLI = 250;
    private static final long DELAY_MILLIS = 100;

    private final SplittableRandom random = new SplittableRandom(1);
    private long time;

    @Test
    void aLargeCatalogCrossesWithoutHoldingUpOtherMessages() {
        var hub = new End(queries(0, 250, 48_000));
        var site = new End(Catalog.EMPTY);

        run(hub, site, 120_000);

        assertThat(site.catalog.digest()).isEqualTo(hub.catalog.digest());
        assertThat(site.session.hasTheirCatalog()).isTrue();
        assertThat(hub.longestWaitMillis).isLessThan(500);
        assertThat(site.bytesSent).isLessThan(2_000);
    }

    @Test
    void aNewerKindOfMessageWaitsUntilThePeerHasStoredTheFleet() {
        Fleet fleet = Fleet.draft(new ClusterLayout(Schema.CDN, List.of("east"), List.of()), 60_000)
                .founded(1);
        var hub = new End(Catalog.EMPTY.with(SignedEntry.unsigned(List.of(fleet))));
        var site = new End(Catalog.EMPTY);
        var watched = FlowMessage.Watched.between(IntSet.of(), IntSet.of(7));
        site.stores = false;
        hub.session.send(watched, new Now(time, time));
        run(hub, site, 2_000);
        assertThat(site.unhandled).isEmpty();

        site.stores = true;
        run(hub, site, 1_000);
        assertThat(site.unhandled).containsExactly(watched);
    }

    @Test
    void aPartOfTheCatalogDoesNotPassForAllOfIt() {
        var hub = new End(queries(0, 250, 48_000));
        var site = new End(Catalog.EMPTY);

        run(hub, site, 5_000);

        assertThat(site.catalog.live()).isNotEmpty();
        assertThat(site.session.hasTheirCatalog()).isFalse();
        assertThat(hub.catalog.live()).allMatch(one -> !hub.session.peerHasStored(one) || site.catalog.has(one));
    }

    @Test
    void aNewQueryOvertakesTheRestOfALargeCatalog() {
        var hub = new End(queries(0, 250, 48_000));
        var site = new End(Catalog.EMPTY);
        run(hub, site, 5_000);
        QueryDefinition added = definition(1_000, "sql");
        hub.catalog = hub.catalog.with(SignedEntry.unsigned(List.of(added)));

        run(hub, site, 1_500);

        assertThat(hub.session.peerHasStored(added)).isTrue();
    }

    @Test
    void aReconnectionAfterOneChangeCostsLittle() {
        Catalog before = queries(0, 4_000, 100);
        var hub = new End(before.with(SignedEntry.unsigned(List.of(definition(5_000, "sql")))));
        var site = new End(before);

        run(hub, site, 2_000);

        assertThat(site.catalog.digest()).isEqualTo(hub.catalog.digest());
        assertThat(hub.bytesSent + site.bytesSent).isLessThan(2_500);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 10, 300, 12_000})
    void endsThatEachHaveChangesOfTheirOwnMerge(int size) {
        Catalog common = queries(0, size, 10);
        var east = new End(changed(common, 100_000));
        var west = new End(changed(common, 200_000));
        Catalog merged = east.catalog.with(west.catalog.signedEntries());

        run(east, west, 20_000);

        assertThat(east.catalog.entries()).isEqualTo(merged.entries());
        assertThat(west.catalog.entries()).isEqualTo(merged.entries());
        assertThat(merged.entries()).allMatch(east.session::peerHasStored).allMatch(west.session::peerHasStored);
    }

    @ParameterizedTest
    @CsvSource({"9, 500, 700", "10, 0, 50"})
    void aQueryLikeOneBeforeItCostsLittleOnceTheFleetHasConfirmedThisRelease(
            int format, int leastBytes, int mostBytes) {
        Fleet fleet = Fleet.draft(new ClusterLayout(Schema.CDN, List.of(), List.of()), 1)
                .withFormat(format);
        var hub = new End(Catalog.EMPTY.with(SignedEntry.unsigned(List.of(fleet))));
        var site = new End(hub.catalog);
        byte[] certificate = new byte[500];
        random.nextBytes(certificate);
        for (int id = 0; id < 200; id++) {
            QueryDefinition query =
                    definition(id, "SELECT count(*) FROM requests WHERE domain = 'd" + id + ".example'");
            hub.catalog =
                    hub.catalog.with(List.of(new SignedEntry(query, new EntryProof(1, certificate, new byte[0]))));
            run(hub, site, 300);
        }

        assertThat(site.catalog.signedEntries()).isEqualTo(hub.catalog.signedEntries());
        assertThat((int) hub.bytesSent / 200).isBetween(leastBytes, mostBytes);
    }

    @Test
    void differencesThatAreDamagedOrExpandTooFarAreCorrupt() {
        byte[] tooLong = RecentPieces.NONE.compress(new byte[RecentPieces.MAX_PIECE_BYTES + 1]);

        for (byte[] packed : List.of(new byte[0], new byte[] {-1, -1, -1}, tooLong)) {
            assertThatThrownBy(() -> new End(Catalog.EMPTY).session.handle(new CatalogMessage.Differences(packed)))
                    .isInstanceOf(CorruptException.class);
        }
    }

    @Test
    void aPeerThatStoresNothingIsSentNoMoreThanOneWindow() {
        var hub = new End(Catalog.EMPTY);
        var site = new End(Catalog.EMPTY);
        site.stores = false;
        for (int id = 0; id < 100; id++) {
            hub.catalog = hub.catalog.with(SignedEntry.unsigned(List.of(definition(id, "sql"))));
            run(hub, site, 300);
        }
        assertThat(site.session.unstored()).hasSize(CatalogSender.WINDOW_PIECES);
        assertThatThrownBy(() -> site.session.handle(new CatalogMessage.Definitions(List.of(), true)))
                .isInstanceOf(CorruptException.class);

        site.stores = true;
        run(hub, site, 1_000);
        assertThat(site.catalog.live()).hasSize(100);
    }

    /** As at a hub that waits for an operator's word on an entry which it cannot check. */
    @Test
    void aNewQueryReachesAPeerWhoseLargeCatalogIsNotBeingStored() {
        var hub = new End(Catalog.EMPTY);
        var site = new End(queries(0, 200, 1_000));
        hub.stores = false;
        run(hub, site, 5_000);
        QueryDefinition added = definition(1_000, "sql");
        hub.catalog = hub.catalog.with(SignedEntry.unsigned(List.of(added)));

        run(hub, site, 1_000);

        assertThat(site.catalog.has(added)).isTrue();
    }

    @Test
    void aPieceThatWouldTakeLongToLookThroughIsRefused() {
        Session session = new End(Catalog.EMPTY).session;
        var crowded = new CatalogMessage.Definitions(queries(0, 2_000, 1).signedEntries(), false);
        Fleet fleet = Fleet.draft(new ClusterLayout(Schema.CDN, List.of(), List.of()), 1);
        var fleets = new CatalogMessage.Definitions(SignedEntry.unsigned(List.of(fleet, fleet)), false);

        assertThatThrownBy(() -> session.handle(crowded)).isInstanceOf(CorruptException.class);
        assertThatThrownBy(() -> session.handle(fleets)).isInstanceOf(CorruptException.class);
    }

    private Catalog changed(Catalog common, long firstId) {
        var changes = new ArrayList<Catalog.Entry>(
                queries(firstId, 1 + common.live().size() / 10, 10).entries());
        for (QueryDefinition one : common.live()) {
            switch (random.nextInt(10)) {
                case 0 -> changes.add(one.tombstone(one.name(), firstId));
                case 1 -> changes.add(DeletedIds.of(one));
                default -> {}
            }
        }
        return common.with(SignedEntry.unsigned(changes));
    }

    private Catalog queries(long firstId, int count, int randomBytes) {
        return Catalog.EMPTY.with(SignedEntry.unsigned(LongStream.range(firstId, firstId + count)
                .mapToObj(id -> {
                    var bytes = new byte[randomBytes];
                    random.nextBytes(bytes);
                    return definition(id, Base64.getEncoder().encodeToString(bytes));
                })
                .toList()));
    }

    @Test
    void aSitesRequestsAtItsSealsAndTheHubsTimeGoInPlaceOfPulses() {
        var hub = new End(Catalog.EMPTY);
        var site = new End(Catalog.EMPTY, 1);

        for (; time < 60_000; time += 20) {
            var now = new Now(time, time);
            site.turn(hub);
            site.session.requestChanges(1 + time / 5_000, now);
            site.session.keepAlive(4_000, now);
            hub.turn(site);
            hub.session.tellElapsedTime(now);
            hub.session.keepAlive(1_500, now);
            assertThat(site.session.answeredRequest()).isGreaterThanOrEqualTo(time < 300 ? 0 : (time - 1_000) / 5_000);
        }

        assertThat(site.turnsWithWrites).hasSizeLessThanOrEqualTo(2 + 60_000 / 4_000);
        assertThat(hub.turnsWithWrites).hasSizeLessThanOrEqualTo(2 + 60_000 / 1_500);
    }

    private void run(End one, End other, long millis) {
        for (long until = time + millis; time < until; time += 20) {
            one.turn(other);
            other.turn(one);
        }
    }

    private record Travelling(long arrivesAt, byte[] message) {}

    private final class End implements Connection {
        final Deque<Travelling> sent = new ArrayDeque<>();
        final Set<Long> turnsWithWrites = new HashSet<>();
        final List<Message> unhandled = new ArrayList<>();
        final Session session;
        Catalog catalog;
        boolean stores = true;
        long bytesSent;
        long linkFreeAt;
        long longestWaitMillis;

        End(Catalog catalog) {
            this(catalog, 0);
        }

        End(Catalog catalog, long term) {
            this.catalog = catalog;
            session = new Session(this, "end", term, catalog, false, new Now(time, time));
        }

        void turn(End other) {
            while (!other.sent.isEmpty() && other.sent.element().arrivesAt() <= time) {
                Message message = MessageCodec.decode(other.sent.remove().message());
                if (!session.handle(message)) {
                    unhandled.add(message);
                }
            }
            catalog = stores ? catalog.with(session.unstored()) : catalog;
            session.confirm(catalog, new Now(time, time));
            session.offer(catalog, true, new Now(time, time));
        }

        @Override
        public void send(byte[] message) {
            bytesSent += message.length;
            turnsWithWrites.add(time);
            linkFreeAt = Math.max(linkFreeAt, time) + message.length / BYTES_PER_MILLI;
            longestWaitMillis = Math.max(longestWaitMillis, linkFreeAt - time);
            sent.add(new Travelling(linkFreeAt + DELAY_MILLIS, message));
        }

        @Override
        public String peer() {
            return "end";
        }

        @Override
        public void close() {}

        @Override
        public long heardAt() {
            return time;
        }
    }
}
