package skycube.site.log.state;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import skycube.cube.ByteReader;
import skycube.cube.ByteWriter;
import skycube.cube.Schema;
import skycube.wire.AddedFieldStartTimes;
import skycube.wire.Catalog;
import skycube.wire.Feature;
import skycube.wire.FrameMessage.StartWitnessed;
import skycube.wire.LogHistory;
import skycube.wire.LogHistory.Epoch;

/**
 * What the site's leaders have learnt from the hubs that the fleet itself does not say. It is kept in the log, so that every
 * node knows it, also after an election or a restart.
 *
 * <pre>
 * regionsKnownThrough flags [schemaConflict] [checkedEpoch:8] [epoch:8 rejectsBefore] [keptFrom] [epoch:8 finalsEndBy sealedBefore]
 *     [refusedFrom refusedTo] [drainedUntil] [drainedFrom closing]
 * flags: 1, 2, 4, 8, 16, 32, 64 and 128 say which follow
 * </pre>
 *
 * @param regionsKnownThrough the site's catalog has every change of region that holds from this time or an earlier one
 * @param schemaConflict why no hub could count the site's records, if a hub has shown another schema
 * @param checkedEpoch see {@link skycube.wire.FrameMessage.Origin#checkedEpoch}
 * @param refused the newest loss for which a hub has refused the log.
 */
public record HubCheckResults(
        long regionsKnownThrough,
        Optional<String> schemaConflict,
        long checkedEpoch,
        RestoredLogVerdict copyCheck,
        AddedFieldStartTimes keptFrom,
        Optional<RefusedSpan> refused,
        SiteDrain drain) {
    public static final HubCheckResults NONE = new HubCheckResults(0, Optional.empty(), 0, RestoredLogVerdict.NONE);

    /** For what the uplink has learnt. The log itself notes from when it keeps a field. */
    public HubCheckResults(
            long regionsKnownThrough,
            Optional<String> schemaConflict,
            long checkedEpoch,
            RestoredLogVerdict copyCheck) {
        this(
                regionsKnownThrough,
                schemaConflict,
                checkedEpoch,
                copyCheck,
                AddedFieldStartTimes.NONE,
                Optional.empty(),
                SiteDrain.NONE);
    }

    /** Whether a hub has ever followed or refused this log. The uplink confirms no region before that. */
    public boolean hasHeardAHub() {
        return regionsKnownThrough > 0;
    }

    /**
     * The epochs at whose start the log may have gone back, and that the hubs have yet to check, the oldest first. Before format 9 the
     * log waits only after a start on known copies. So does one that has never heard a hub, since a new site must save while cut off.
     */
    public List<Epoch> uncheckedStarts(LogHistory history, Catalog catalog) {
        if (catalog.fleet().filter(Feature.LOG_RULES_OF_FORMAT_9::isOnIn).isPresent()) {
            return allUncheckedStarts(history);
        }
        return newestFirstSinceVerdict(history)
                .takeWhile(epoch -> !epoch.lossAccepted())
                .filter(epoch -> epoch.folders() == LogHistory.Folders.COPIED)
                .limit(1)
                .toList();
    }

    /**
     * Earlier records would have to wait if the log's fleet had format 9. It is 0 if it has, or if there is no fleet.
     *
     * @param followedStart the id of a start that needs no such wait, or 0
     */
    public long wouldPutOffBefore(LogHistory history, Catalog catalog, long followedStart) {
        if (catalog.fleet()
                .filter(fleet -> !Feature.LOG_RULES_OF_FORMAT_9.isOnIn(fleet))
                .isEmpty()) {
            return 0;
        }
        List<Epoch> unchecked = allUncheckedStarts(history);
        return unchecked.isEmpty() || unchecked.getLast().id() == followedStart
                ? 0
                : copyCheck.putsOffBefore(unchecked);
    }

    private List<Epoch> allUncheckedStarts(LogHistory history) {
        return newestFirstSinceVerdict(history)
                .takeWhile(epoch -> epoch.id() != checkedEpoch)
                .filter(Epoch::mayFollowLoss)
                .toList()
                .reversed();
    }

    private Stream<Epoch> newestFirstSinceVerdict(LogHistory history) {
        return history.epochs().reversed().stream().takeWhile(epoch -> epoch.id() != copyCheck.epoch());
    }

    /** Notes that time for each added field that has none yet. */
    HubCheckResults keeping(Schema schema, long fromMillis) {
        return new HubCheckResults(
                regionsKnownThrough,
                schemaConflict,
                checkedEpoch,
                copyCheck,
                keptFrom.withFieldsOf(schema, fromMillis),
                refused,
                drain);
    }

    /** All that either of the two says. */
    public HubCheckResults with(HubCheckResults later) {
        return new HubCheckResults(
                Math.max(regionsKnownThrough, later.regionsKnownThrough),
                later.schemaConflict.or(() -> schemaConflict),
                later.checkedEpoch == 0 ? checkedEpoch : later.checkedEpoch,
                copyCheck.with(later.copyCheck),
                keptFrom.with(later.keptFrom),
                later.refused.or(() -> refused),
                drain.with(later.drain));
    }

    public HubCheckResults with(RefusedSpan later) {
        return new HubCheckResults(
                regionsKnownThrough, schemaConflict, checkedEpoch, copyCheck, keptFrom, Optional.of(later), drain);
    }

    /** Nothing ends a drain early. */
    public HubCheckResults with(SiteDrain later) {
        return replacing(drain.with(later));
    }

    HubCheckResults replacing(SiteDrain next) {
        return new HubCheckResults(
                regionsKnownThrough, schemaConflict, checkedEpoch, copyCheck, keptFrom, refused, next);
    }

    public HubCheckResults with(RestoredLogVerdict later) {
        return with(new HubCheckResults(0, Optional.empty(), 0, later));
    }

    void write(ByteWriter out) {
        boolean hasCopyCheck = copyCheck.epoch() != 0 || copyCheck.rejectsBefore() != 0;
        StartWitnessed witnessed = copyCheck.witnessed();
        boolean isWitnessed = !witnessed.equals(StartWitnessed.NONE);
        out.varint(regionsKnownThrough)
                .varint((schemaConflict.isPresent() ? 1 : 0)
                        | (checkedEpoch == 0 ? 0 : 2)
                        | (hasCopyCheck ? 4 : 0)
                        | (keptFrom.isEmpty() ? 0 : 8)
                        | (isWitnessed ? 16 : 0)
                        | (refused.isPresent() ? 32 : 0)
                        | (drain.until() == 0 ? 0 : 64)
                        | (drain.from() == 0 ? 0 : 128));
        schemaConflict.ifPresent(out::text);
        if (checkedEpoch != 0) {
            out.fixed(checkedEpoch);
        }
        if (hasCopyCheck) {
            out.fixed(copyCheck.epoch()).varint(copyCheck.rejectsBefore());
        }
        if (!keptFrom.isEmpty()) {
            keptFrom.write(out);
        }
        if (isWitnessed) {
            witnessed.write(out);
        }
        refused.ifPresent(span -> span.write(out));
        if (drain.until() != 0) {
            out.varint(drain.until());
        }
        if (drain.from() != 0) {
            out.varint(drain.from()).varint(drain.closing().ordinal());
        }
    }

    static HubCheckResults read(ByteReader in) {
        long regionsKnownThrough = in.varint();
        int flags = in.below(256);
        var read = new HubCheckResults(
                regionsKnownThrough,
                (flags & 1) == 0 ? Optional.empty() : Optional.of(in.text()),
                (flags & 2) == 0 ? 0 : in.fixed(),
                (flags & 4) == 0 ? RestoredLogVerdict.NONE : new RestoredLogVerdict(in.fixed(), in.varint()),
                (flags & 8) == 0 ? AddedFieldStartTimes.NONE : AddedFieldStartTimes.read(in),
                Optional.empty(),
                SiteDrain.NONE);
        if ((flags & 16) != 0) {
            read = read.with(new RestoredLogVerdict(0, 0, StartWitnessed.read(in)));
        }
        read = (flags & 32) == 0 ? read : read.with(RefusedSpan.read(in));
        long until = (flags & 64) == 0 ? 0 : in.varint();
        SiteDrain.Closing[] closings = SiteDrain.Closing.values();
        return read.with(
                (flags & 128) == 0
                        ? SiteDrain.until(until)
                        : new SiteDrain(in.varint(), until, closings[in.below(closings.length)]));
    }
}
