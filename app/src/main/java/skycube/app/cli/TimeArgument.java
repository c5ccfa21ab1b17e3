package skycube.app.cli;

import picocli.CommandLine;
import skycube.app.SystemClock;
import skycube.app.topology.Times;
import skycube.cube.Span;

/** Reads a time on the command line, and rounds it down to 5 s, the finest grain that the cluster has. */
final class TimeArgument implements CommandLine.ITypeConverter<Long> {
    static final String FORMS = "now, a time ago such as -15m, RFC 3339, or milliseconds since the epoch";

    @Override
    public Long convert(String text) {
        try {
            long now = SystemClock.now().wall();
            return Span.sliceOf(
                    text.equals("now")
                            ? now
                            : text.startsWith("-")
                                    ? now - Times.duration(text.substring(1))
                                    : Times.plausibleInstant(text));
        } catch (IllegalArgumentException e) {
            throw new CommandLine.TypeConversionException(
                    text.matches("\\d+") ? e.getMessage() : "expected " + FORMS + "; found \"" + text + "\"");
        }
    }
}
