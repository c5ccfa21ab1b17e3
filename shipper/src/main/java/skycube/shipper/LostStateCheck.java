package skycube.shipper;

import java.io.IOException;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import skycube.shipper.delivery.FileFingerprintClient;
import skycube.shipper.files.LogFile;
import skycube.shipper.follow.FollowOptions;
import skycube.shipper.follow.LogFollower;
import skycube.shipper.follow.RawLineChunk;
import skycube.shipper.refusal.UncertainLinesPolicy;
import skycube.shipper.state.ShipperCheckpoint;

/** Asks the site whether it has lines of the new logs already, as it has if a state was lost. */
record LostStateCheck(
        FollowOptions options,
        ShipperCheckpoint checkpoint,
        LogFollower logs,
        FileFingerprintClient fingerprints,
        ReadAhead readAhead) {
    void run() throws IOException, InterruptedException {
        List<Long> known = askForMarks();
        if (!known.isEmpty()) {
            // Another shipper may be amid its claims. After a refusal, the next start must ask for the other marks
            // again.
            checkpoint.marksToAsk().addAll(fingerprints.unclaimed());
            checkpoint.save();
            List<LogFile> files = logs.filesWithAnyOf(known);
            Predicate<RawLineChunk> isInDoubt = lines -> !Collections.disjoint(known, lines.marks());
            if ((!files.isEmpty() || checkpoint.spoolFile().holds(isInDoubt)) && !decideToResend(files)) {
                logs.skip(files);
                checkpoint.spoolFile().discard(isInDoubt);
            }
            checkpoint.marksToAsk().clear();
            checkpoint.save();
        }
        logs.adaptToFormat(marks -> readAhead.during(() -> fingerprints.setAtAnySite(marks)));
    }

    /** Of two shippers that have both just found a log to be new, this lets only one send it. Its lines must be in the backlog. */
    void claim(List<Long> marks) throws IOException, InterruptedException {
        checkpoint.marksToAsk().addAll(readAhead.during(() -> fingerprints.claim(marks, checkpoint.producer())));
        run();
    }

    /** Returns the marks that the site has. The others are struck off on the way, so a restart does not begin anew. */
    private List<Long> askForMarks() throws IOException, InterruptedException {
        var unasked = new LinkedHashSet<>(checkpoint.marksToAsk());
        while (!unasked.isEmpty()) {
            Map<Long, Boolean> isKnown = readAhead.during(() -> fingerprints.askForSome(unasked));
            unasked.removeAll(isKnown.keySet());
            checkpoint.marksToAsk().removeIf(mark -> !isKnown.getOrDefault(mark, true));
            checkpoint.save();
        }
        return List.copyOf(checkpoint.marksToAsk());
    }

    private boolean decideToResend(List<LogFile> files) {
        if (options.fromEnd() && !checkpoint.hasMadeBatch() && options.whenUnsure() == UncertainLinesPolicy.REFUSE) {
            return false; // The state has only lines that an earlier start read while it waited for this answer.
        }
        String names =
                files.stream().map(file -> file.listed().path().toString()).collect(Collectors.joining(" or "));
        return options.whenUnsure()
                .decide(
                        ("the site has lines of this log already, from a file that begins like %s, but %s does not say"
                                        + " which")
                                .formatted(files.isEmpty() ? "one that is gone" : names, options.state()),
                        "Check --state, or put the newest state back. If it is lost, start once with"
                                + " --when-unsure=skip, which skips what such files hold now, or with"
                                + " --when-unsure=send, which sends the log from its start. Use send too if another"
                                + " machine's log merely begins with the same lines");
    }
}
