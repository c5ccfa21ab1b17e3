package skycube.lab.sim;

import static skycube.lab.sim.Tampering.around;
import static skycube.lab.sim.Tampering.changing;
import static skycube.lab.sim.Tampering.decoding;
import static skycube.lab.sim.Tampering.replace;
import static skycube.lab.sim.judge.Promise.ANSWERS_ARE_FRESH;
import static skycube.lab.sim.judge.Promise.BACKFILL_ENDS;
import static skycube.lab.sim.judge.Promise.BOUNDS_HOLD;
import static skycube.lab.sim.judge.Promise.COVERAGE_IS_HONEST;
import static skycube.lab.sim.judge.Promise.EXACT_IS_THE_TRUTH;
import static skycube.lab.sim.judge.Promise.PUNCTUAL_RECORDS_ARE_NOT_LATE;
import static skycube.lab.sim.judge.Promise.QUERIES_ARE_KEPT;
import static skycube.lab.sim.judge.Promise.RECORDS_COUNT_ONCE;
import static skycube.lab.sim.judge.Promise.REVISIONS_NEVER_REGRESS;
import static skycube.lab.sim.judge.Promise.WINDOWS_ARE_FINAL_SOON;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.model.HubDependencies;
import skycube.hub.model.Store;
import skycube.lab.sim.Fault.Kind;
import skycube.lab.sim.judge.Promise;
import skycube.lab.sim.world.TestHooks;
import skycube.site.CatalogAndVoteLog;
import skycube.site.Cube;
import skycube.site.SiteLog;
import skycube.site.log.state.Command;
import skycube.site.log.state.SealPolicy;
import skycube.site.uplink.Uplink;
import skycube.wire.Catalog;
import skycube.wire.Connection;
import skycube.wire.QueryDefinition;
import skycube.wire.Report;
import skycube.wire.SignedEntry;

/** Bugs that such a system could well have, planted between the product's parts. */
enum Bug implements TestHooks {
    A_RETRY_LOSES_ITS_SENDER(RECORDS_COUNT_ONCE) {
        @Override
        public Command command(Command command) {
            return command instanceof Command.Save(var submission, byte[] encoded)
                    ? new Command.Save(new SiteLog.Submission(null, submission.batch(), List.of(), 0), encoded)
                    : command;
        }
    },
    A_NEW_LEADER_SEALS_AT_ONCE(PUNCTUAL_RECORDS_ARE_NOT_LATE, Kind.KILL_SITE) {
        @Override
        public SealPolicy sealing(SealPolicy policy, Now now) {
            return new SealPolicy(2_000, true, now);
        }
    },
    A_SITE_FORGETS_DELETIONS(QUERIES_ARE_KEPT, Kind.WIPE_HUB) {
        /** The log keeps the tombstone, so the judge holds it to be safe, but no hub is told of it again. */
        @Override
        public Uplink.Parts uplink(Uplink.Parts parts) {
            var everLive = new ArrayList<SignedEntry>();
            var shown = new IdentityHashMap<Catalog, Catalog>();
            return replace(
                    parts,
                    CatalogAndVoteLog.class,
                    changing(
                            CatalogAndVoteLog.class,
                            parts.catalog(),
                            "catalog",
                            (Catalog real) -> shown.computeIfAbsent(real, _ -> {
                                real.withoutFleet()
                                        .filter(one -> one.entry() instanceof QueryDefinition query && !query.deleted())
                                        .forEach(everLive::add);
                                return Catalog.EMPTY
                                        .with(everLive)
                                        .with(real.signedFleet().stream().toList());
                            })));
        }
    },
    A_BLOCK_IS_APPLIED_TWICE(EXACT_IS_THE_TRUTH) {
        @Override
        public HubDependencies hub(HubDependencies parts) {
            return decoding(
                    parts,
                    report -> report.position() % 50 != 0
                            ? report
                            : with(
                                    report,
                                    Stream.concat(
                                                    report.blocks().stream(),
                                                    report.blocks().stream().limit(1))
                                            .toList(),
                                    report.statuses()));
        }
    },
    A_CAP_IS_ONE_TOO_LOW(BOUNDS_HOLD, Kind.STARVE) {
        @Override
        public HubDependencies hub(HubDependencies parts) {
            return decoding(
                    parts,
                    report -> with(
                            report,
                            report.blocks(),
                            report.statuses().stream().map(Bug::withLowerCap).toList()));
        }
    },
    LATE_RECORDS_GO_UNREPORTED(COVERAGE_IS_HONEST) {
        @Override
        public Uplink.Parts uplink(Uplink.Parts parts) {
            return replace(parts, Cube.class, changing(Cube.class, parts.cube(), "late", (Long _) -> 0L));
        }
    },
    A_HUB_NEVER_SYNCS(REVISIONS_NEVER_REGRESS, Kind.KILL_HUB) {
        @Override
        public HubDependencies hub(HubDependencies parts) {
            return replace(parts, Store.class, around(Store.class, parts.store(), "sync", (_, _) -> null));
        }
    },
    A_HUB_IGNORES_AFTER(REVISIONS_NEVER_REGRESS) {
        @Override
        public String after(String revision) {
            return null;
        }
    },
    A_SITE_DIALS_ONLY_ITS_HOME(ANSWERS_ARE_FRESH, Kind.CUT_FROM_HOME) {
        @Override
        public Uplink.Parts uplink(Uplink.Parts parts) {
            String home = parts.site().home();
            var tunnels = new TreeMap<>(parts.tunnels());
            tunnels.replaceAll((_, tunnel) -> onlyTo(home, tunnel));
            return replace(
                    replace(parts, SortedMap.class, tunnels), Connection.Dialer.class, onlyTo(home, parts.dialer()));
        }

        private static Connection.Dialer onlyTo(String home, Connection.Dialer real) {
            return hub -> hub.equals(home)
                    ? real.dial(hub)
                    : around(Connection.class, real.dial(hub), "send", (_, _) -> null);
        }
    },
    A_BUCKET_IS_NEVER_SPLIT(WINDOWS_ARE_FINAL_SOON) {
        @Override
        boolean canShowIn(Scenario scenario) {
            return scenario.faults().isEmpty();
        }

        @Override
        public Uplink.Parts uplink(Uplink.Parts parts) {
            return replace(
                    parts, Cube.class, changing(Cube.class, parts.cube(), "split", _ -> new CompletableFuture<>()));
        }
    },
    A_PAST_WINDOW_IS_NEVER_LOADED(BACKFILL_ENDS, Kind.OUTAGE) {
        @Override
        public Uplink.Parts uplink(Uplink.Parts parts) {
            var sealedBefore = new long[1];
            Cube watched = changing(Cube.class, parts.cube(), "cut", (Cube.Cut cut) -> {
                sealedBefore[0] = cut.sealedBefore();
                return cut;
            });
            return replace(
                    parts,
                    Cube.class,
                    around(
                            Cube.class,
                            watched,
                            "load",
                            (arguments, real) -> ((Span) arguments[1]).end() < sealedBefore[0] - 15_000
                                    ? CompletableFuture.failedFuture(new IllegalStateException("too old"))
                                    : real.get()));
        }
    };

    private final Promise breaks;
    private final List<Kind> needs;

    /** @param needs faults without which it does no harm, so that seeds that lack them can be passed over */
    Bug(Promise breaks, Kind... needs) {
        this.breaks = breaks;
        this.needs = List.of(needs);
    }

    Promise breaks() {
        return breaks;
    }

    boolean canShowIn(Scenario scenario) {
        return scenario.faults().stream().map(Fault::kind).toList().containsAll(needs);
    }

    private static Report.Status withLowerCap(Report.Status status) {
        if (status.withheld() == null || status.withheld().caps()[0] == 1) {
            return status;
        }
        long[] caps = status.withheld().caps().clone();
        caps[0]--;
        return replace(status, Report.Withheld.class, replace(status.withheld(), long[].class, caps));
    }

    private static Report with(Report report, List<Report.Block> blocks, List<Report.Status> statuses) {
        return new Report(
                report.view(), report.shape(), report.position(), report.series(), report.slowed(), blocks, statuses);
    }
}
