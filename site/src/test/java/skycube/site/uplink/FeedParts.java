package skycube.site.uplink;

import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import skycube.cube.Schema;
import skycube.cube.SiteLocation;
import skycube.cube.ViewDemand;
import skycube.site.CatalogAndVoteLog;
import skycube.site.Cube;
import skycube.wire.Catalog;
import skycube.wire.ClusterLayout;
import skycube.wire.FrameCodec;
import skycube.wire.LinkCongestionController;
import skycube.wire.LogHistory;
import skycube.wire.SignedEntry;
import skycube.wire.VoteReply;
import skycube.wire.VoteRequest;
import skycube.wire.vote.SealDigest;

/** The parts of an uplink that a {@link FrameScheduler} uses. */
final class FeedParts {
    private FeedParts() {}

    static Uplink.Parts of(Cube cube, FrameCodec codec, long memoryBytes, OutboxBudget budget, LongSupplier clock) {
        return of(cube, codec, memoryBytes, budget, clock, () -> 0);
    }

    static Uplink.Parts of(
            Cube cube,
            FrameCodec codec,
            long memoryBytes,
            OutboxBudget budget,
            LongSupplier clock,
            Uplink.LeadDoubt doubt) {
        return of(cube, codec, memoryBytes, budget, clock, doubt, List::of, () -> LogHistory.EMPTY);
    }

    static Uplink.Parts of(Cube cube, Supplier<List<ViewDemand>> demands, Supplier<LogHistory> history) {
        return of(
                cube, FrameCodec.STANDARD, Long.MAX_VALUE, OutboxBudget.UNLIMITED, () -> 0, () -> 0, demands, history);
    }

    private static Uplink.Parts of(
            Cube cube,
            FrameCodec codec,
            long memoryBytes,
            OutboxBudget budget,
            LongSupplier clock,
            Uplink.LeadDoubt doubt,
            Supplier<List<ViewDemand>> demands,
            Supplier<LogHistory> history) {
        var site = new ClusterLayout.Site(new SiteLocation("fra", "europe"), "east");
        return new Uplink.Parts(
                new ClusterLayout(Schema.CDN, List.of("east"), List.of(site)),
                site,
                cube,
                new NoCatalog(),
                demands,
                OptionalLong::empty,
                history,
                _ -> {
                    throw new AssertionError("a feed does not dial");
                },
                new TreeMap<>(),
                codec,
                new LinkCongestionController(),
                new SplittableRandom(1),
                memoryBytes,
                budget,
                clock,
                doubt);
    }

    private record NoCatalog() implements CatalogAndVoteLog {
        @Override
        public Catalog catalog() {
            return Catalog.EMPTY;
        }

        @Override
        public void remember(List<SignedEntry> entries) {
            throw new AssertionError("a feed stores no query");
        }

        @Override
        public CompletableFuture<VoteReply> vote(VoteRequest request) {
            throw new AssertionError("a feed does not vote");
        }

        @Override
        public SealDigest newestMark() {
            return SealDigest.NONE;
        }

        @Override
        public void forget(List<Long> digests) {
            throw new AssertionError("a feed drops no query");
        }
    }
}
