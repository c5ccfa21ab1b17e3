package skycube.wire;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import skycube.cube.CorruptException;
import skycube.cube.Span;
import skycube.wire.vote.Proto;
import skycube.wire.vote.SealDigest;
import skycube.wire.vote.SealDigestHistory;

/** The part of {@link ControlMessageCodec} that is about {@link SealDigestHistory}s. */
final class SealDigestHistoryCodec {
    private SealDigestHistoryCodec() {}

    static List<Proto.SiteTrail> toProto(SortedMap<String, SealDigestHistory> bySite) {
        return bySite.entrySet().stream()
                .map(log -> toProto(log.getKey(), log.getValue()))
                .toList();
    }

    static Proto.SiteTrail toProto(String site, SealDigestHistory digestHistory) {
        return Proto.SiteTrail.newBuilder()
                .setSite(site)
                .setTrail(toProto(digestHistory))
                .build();
    }

    static Proto.Trail toProto(SealDigestHistory digestHistory) {
        var out = Proto.Trail.newBuilder().setTimes(toProto(digestHistory.times()));
        digestHistory.sealDigests().forEach(sealDigest -> out.addDigests(sealDigest.digest()));
        return out.build();
    }

    static Proto.Times toProto(List<Long> times) {
        var out = Proto.Times.newBuilder();
        long before = 0;
        for (long time : times) {
            out.addSteps((time - before) / Span.SLICE_MILLIS);
            before = time;
        }
        return out.build();
    }

    static SortedMap<String, SealDigestHistory> trailsOf(List<Proto.SiteTrail> in) {
        var bySite = new TreeMap<String, SealDigestHistory>();
        in.forEach(log -> bySite.put(log.getSite(), trailOf(log.getTrail())));
        return bySite;
    }

    static SealDigestHistory trailOf(Proto.Trail in) {
        List<Long> times = timesOf(in.getTimes());
        if (times.size() != in.getDigestsCount()) {
            throw new CorruptException(
                    "a trail has " + times.size() + " times, but " + in.getDigestsCount() + " digests");
        }
        return new SealDigestHistory(IntStream.range(0, times.size())
                .mapToObj(i -> new SealDigest(times.get(i), in.getDigests(i)))
                .toList());
    }

    static List<Long> timesOf(Proto.Times in) {
        if (in.getStepsCount() > SealDigestHistory.MAX_MARKS) {
            throw new CorruptException("a trail has " + in.getStepsCount() + " marks");
        }
        var times = new ArrayList<Long>();
        long time = 0;
        for (long step : in.getStepsList()) {
            if (step <= 0 || step > SealDigest.LAST_SLICE - time / Span.SLICE_MILLIS) {
                throw new CorruptException("the marks of a trail are " + step + " slices apart");
            }
            time += step * Span.SLICE_MILLIS;
            times.add(time);
        }
        return times;
    }
}
