package skycube.hub.links;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.cube.ByteWriter;
import skycube.cube.Now;
import skycube.hub.model.CatalogSigner;
import skycube.hub.model.Store;
import skycube.hub.model.StoreTable;
import skycube.hub.model.WorkerPool;
import skycube.wire.Catalog;
import skycube.wire.CatalogMessage;
import skycube.wire.DeletedIds;
import skycube.wire.Fleet;
import skycube.wire.LogThrottle;
import skycube.wire.QueryDefinition;
import skycube.wire.Session;
import skycube.wire.SignedEntry;

/**
 * Decides which of the catalog entries that sites hand back a hub may believe. Only news needs checking.
 *
 * <p>A site is <em>vetted</em> once this hub has had all of its catalog, under the present secrets. All that the site gets
 * afterwards is signed under those, so any other entry is forged, and the site is told to drop it. Until then, proofs under
 * earlier secrets count too. An entry without a valid proof may then be genuine and the only copy, as when an earlier release
 * stored it. So it is neither believed nor dropped: the site's catalog counts as not yet arrived, until the other hub has
 * sent that entry or an operator has decided.
 *
 * <p>A site that is written off is told to drop every query and deletion that this hub lacks, even a genuine one.
 *
 * <pre>
 * 'V' site     signersVersion:8 under which the site was vetted
 * </pre>
 */
public final class CatalogEntryVerifier {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogEntryVerifier.class);
    private static final StoreTable VETTED = StoreTable.VETTED_SITES;

    /** A signature takes up to a millisecond to check. */
    private static final int CHECKS_IN_A_TURN = 512;

    /** A site that fails one of these gets no more until its pause is over. */
    private static final int CHECKS_AT_ONCE = 64;

    /** A site waits this long after a failed check, so that one with a stolen key cannot keep the hub busy. */
    private static final long PAUSE_MILLIS = 1_000;

    private static final int MAX_NAME_CHARS = 100;

    private final CatalogSigner signer;
    private final Store store;
    private final WorkerPool workerPool;

    private final LogThrottle complaints = new LogThrottle();
    private final Set<String> vetted = new HashSet<>();
    private final Set<String> trusted = new HashSet<>();
    private final Map<String, Long> failedAt = new HashMap<>();
    /** For each site that is not vetted and has sent an unproved entry, what to tell an operator. */
    private final SortedMap<String, String> doubts = new TreeMap<>();

    private long signersVersion;

    CatalogEntryVerifier(CatalogSigner signer, Store store, WorkerPool workerPool) {
        this.signer = signer;
        this.store = store;
        this.workerPool = workerPool;
        signersVersion = signer.signersVersion();
        store.scan(VETTED.prefix(), (key, value) -> {
            if (Arrays.equals(value, vettingMark())) {
                vetted.add(new String(key, 1, key.length - 1, UTF_8));
            }
        });
    }

    /** Believes all that the site sends until it is vetted. It does nothing for a site that already is. */
    public void trust(String site) {
        trusted.add(site);
    }

    /** Takes the site's unproved entries for forged. */
    public void distrust(String site) {
        vetted.add(site);
    }

    /** A sentence for each site whose catalog waits for an operator's decision. */
    public List<String> doubts() {
        return List.copyOf(doubts.values());
    }

    /** Whether the site has lately sent an unproved entry, so that waiting for its entries to be stored is of no use. */
    boolean isHeldUp(String site, Now now) {
        return now.since(failedAt.getOrDefault(site, Now.LONG_AGO)) < 2 * PAUSE_MILLIS;
    }

    /**
     * Returns some of the news that has come on those sessions and is to be believed. Later calls return the rest.
     *
     * @param isGivenUp whether nothing but a newer fleet is taken from that site
     */
    List<SignedEntry> provedNews(List<Session> sessions, Catalog catalog, Predicate<String> isGivenUp, Now now) {
        followSigners();
        var proved = new LinkedHashMap<Catalog.Entry, SignedEntry>();
        for (Session session : sessions) {
            String site = session.connection().peer();
            if (!session.unstored().isEmpty() && !isPaused(site, now)) {
                Predicate<SignedEntry> isNews = one -> !catalog.has(one.entry()) && !proved.containsKey(one.entry());
                giveUp(
                        session.unstored().stream()
                                .filter(one -> !(one.entry() instanceof Fleet) && isGivenUp.test(site))
                                .filter(isNews)
                                .toList(),
                        session,
                        now);
                session.unstored().stream()
                        .filter(isNews)
                        .limit(CHECKS_IN_A_TURN - proved.size())
                        .gather(Gatherers.windowFixed(CHECKS_AT_ONCE))
                        .takeWhile(_ -> !isPaused(site, now))
                        .forEach(news -> check(news, session, now).forEach(one -> proved.put(one.entry(), one)));
            }
        }
        return List.copyOf(proved.values());
    }

    /** Tells a site which of its entries that catalog has, which must be on disk. */
    void confirm(Session session, Catalog catalog, Now now) {
        String site = session.connection().peer();
        if (!isPaused(site, now)) {
            session.confirmWithAnyProof(catalog, now);
        }
        if (session.hasTheirCatalog() && vetted.add(site)) {
            byte[] name = site.getBytes(UTF_8);
            store.write(
                    List.of(new Store.Put(VETTED.key().raw(name, 0, name.length).toArray(), vettingMark())));
            doubts.remove(site);
        }
    }

    /** A site may hold genuine entries from before a hub's certificate was revoked, or its authority retired. */
    private void followSigners() {
        if (signersVersion != signer.signersVersion()) {
            signersVersion = signer.signersVersion();
            vetted.clear();
        }
    }

    private byte[] vettingMark() {
        return new ByteWriter().fixed(signersVersion).toArray();
    }

    private boolean isPaused(String site, Now now) {
        return now.since(failedAt.getOrDefault(site, Now.LONG_AGO)) < PAUSE_MILLIS;
    }

    /** Returns those that pass. One that is only trusted loses its proof, so that this hub gives it a valid one. */
    private List<SignedEntry> check(List<SignedEntry> news, Session session, Now now) {
        String site = session.connection().peer();
        boolean isVetted = vetted.contains(site);
        if (!isVetted && trusted.contains(site)) {
            return SignedEntry.unsigned(news.stream().map(SignedEntry::entry).toList());
        }
        List<Boolean> verdicts = workerPool.map(
                news, one -> (!isVetted || signer.hasPresentSigner(one.proof())) && signer.verifies(one));
        var passed = new ArrayList<SignedEntry>();
        var failed = new ArrayList<SignedEntry>();
        for (int i = 0; i < news.size(); i++) {
            (verdicts.get(i) ? passed : failed).add(news.get(i));
        }
        if (!failed.isEmpty()) {
            failedAt.put(site, now.elapsed());
            if (isVetted) {
                reject(failed, session, now);
            } else {
                doubt(failed.getFirst().entry(), site, now);
            }
        }
        return passed;
    }

    /** The site's other news waits, as after a failed check, until it has dropped these. */
    private void giveUp(List<SignedEntry> entries, Session session, Now now) {
        if (entries.isEmpty()) {
            return;
        }
        String site = session.connection().peer();
        failedAt.put(site, now.elapsed());
        session.send(
                new CatalogMessage.Unproved(
                        entries.stream().map(SignedEntry::digest).toList()),
                now);
        if (complaints.admits(site, now)) {
            LOG.warn(
                    "The site {} is written off, and has catalog entries that this hub lacks, such as {}. Nothing is taken"
                            + " from such a site, so it is told to drop them",
                    site,
                    describe(entries.getFirst().entry()));
        }
    }

    private void reject(List<SignedEntry> forged, Session session, Now now) {
        String site = session.connection().peer();
        session.send(
                new CatalogMessage.Unproved(
                        forged.stream().map(SignedEntry::digest).toList()),
                now);
        if (complaints.admits(site, now)) {
            LOG.error(
                    "The site {} has sent catalog entries that no hub has signed, such as {}. They are ignored, and it is"
                            + " told to drop them. The key of one of its nodes may be stolen: revoke it",
                    site,
                    describe(forged.getFirst().entry()));
        }
    }

    private void doubt(Catalog.Entry entry, String site, Now now) {
        String doubt =
                ("the site %1$s has catalog entries that this hub lacks and cannot prove a hub to have made, such as"
                                + " %2$s. They may be from before an upgrade or a change of secrets, or be forged. Start the other"
                                + " hub, if it still has its folder. Otherwise restart this hub once with `--trust-entries-of %1$s`"
                                + " to take them, or, if a key of that site was stolen, with `--drop-entries-of %1$s`")
                        .formatted(site, describe(entry));
        doubts.put(site, doubt);
        if (complaints.admits(site, now)) {
            LOG.warn("Note that {}", doubt);
        }
    }

    private static String describe(Catalog.Entry entry) {
        return switch (entry) {
            case Fleet fleet -> "version " + fleet.version() + " of the fleet";
            case DeletedIds(long first, long last) -> "the deletion of the ids %016x to %016x".formatted(first, last);
            case QueryDefinition one ->
                (one.deleted() ? "the deletion of the query " : "the query ") + printable(one.name());
        };
    }

    /** The name may be forged, so it is not printed as it is. */
    private static String printable(String name) {
        return name.substring(0, Math.min(name.length(), MAX_NAME_CHARS)).replaceAll("[^\\w.~-]", "?");
    }
}
