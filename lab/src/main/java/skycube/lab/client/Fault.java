package skycube.lab.client;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import skycube.app.CommandFailure;

/**
 * Trouble that is planned for a run, written {@code TARGETS:KIND[=AMOUNT]@SECOND+SECONDS}, as in {@code
 * s0,s1:squeeze=0.1@60+90}. A target is a site or a hub, or {@code sites} or {@code hubs} for them all. A hub's link
 * is the one to the other hub.
 */
public record Fault(List<String> targets, Kind kind, double amount, long atMillis, long forMillis) {
    public static final String HELP = "TARGETS:KIND[=AMOUNT]@SECOND+SECONDS, as in s0,s1:squeeze=0.1@60+90. Targets are"
            + " names, or `sites` or `hubs`. Kinds: squeeze, cut, reset, flood, kill, pause, hold. May be repeated.";

    /** The least share of a link under which freshness is still promised. */
    private static final double PROMISED_SHARE = 0.1;

    private static final Pattern FORM =
            Pattern.compile("([\\w,-]+):([a-z]+)(?:=([\\d.]+))?@(\\d+(?:\\.\\d+)?)\\+(\\d+)");

    public enum Kind {
        /** The link keeps the amount as its share of its capacity. */
        SQUEEZE(PROMISED_SHARE),
        CUT(0),
        /** Breaks the link's connections, once. */
        RESET(0),
        /** That share of requests has new keys. At 200,000 records/s, the usual one makes 2 million a minute. */
        FLOOD(1 / 6.0),
        /** SIGKILL for a hub or for a site's leader, and a restart at the end. */
        KILL(0),
        /** Likewise, with SIGSTOP and SIGCONT. */
        PAUSE(0),
        /** A producer with a lease is silent, so that the site seals nothing. Its other producers go on. */
        HOLD(0);

        public final double usualAmount;

        Kind(double usualAmount) {
            this.usualAmount = usualAmount;
        }

        public String word() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** What a fault is done to. */
    public interface Victim {
        void begin(Kind kind, double amount) throws IOException, InterruptedException;

        void end(Kind kind) throws IOException, InterruptedException;
    }

    public static Fault parse(String text) {
        Matcher parts = FORM.matcher(text);
        Kind kind = Stream.of(Kind.values())
                .filter(any -> parts.matches() && any.word().equals(parts.group(2)))
                .findFirst()
                .orElseThrow(() -> new CommandFailure("cannot read the fault \"" + text + "\"; expected " + HELP));
        return new Fault(
                List.of(parts.group(1).split(",")),
                kind,
                parts.group(3) == null ? kind.usualAmount : Double.parseDouble(parts.group(3)),
                Math.round(1000 * Double.parseDouble(parts.group(4))),
                1000 * Long.parseLong(parts.group(5)));
    }

    public boolean hits(String name, boolean isHub) {
        return targets.contains(name) || targets.contains(isHub ? "hubs" : "sites");
    }

    /** Whether the promised 15 s do not hold between that site and that hub while this lasts. */
    public boolean excuses(String site, String hub) {
        return switch (kind) {
            case CUT -> hits(site, false);
            case SQUEEZE -> hits(site, false) && amount < PROMISED_SHARE;
            case KILL, PAUSE -> hits(hub, true);
            case RESET, FLOOD, HOLD -> false;
        };
    }

    /** Waits for its time in a run that starts at {@code startMillis}, and returns when it has ended. */
    public void inflict(Victim victim, long startMillis) throws IOException, InterruptedException {
        Wait.until(startMillis + atMillis);
        victim.begin(kind, amount);
        Wait.until(startMillis + atMillis + forMillis);
        victim.end(kind);
    }
}
