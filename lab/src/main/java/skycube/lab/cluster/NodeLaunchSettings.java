package skycube.lab.cluster;

import java.nio.file.Path;
import java.util.List;
import skycube.app.Main;

/**
 * How to start a node.
 *
 * @param command stands for {@code bin/skycube}
 * @param siteOptions and {@code hubOptions} are for the JVM, with spaces between them
 */
public record NodeLaunchSettings(List<String> command, String siteOptions, String hubOptions) {
    /** For many nodes on few cores: they start fast and stay small, and are slower at full rate. */
    private static final String FRUGAL =
            "-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -Xms32m -XX:MaxNewSize=48m";

    /** The build that this process runs from: its distribution or, in a test, its class path. */
    public static NodeLaunchSettings ofThisBuild() {
        String home = System.getProperty("skycube.home");
        if (home != null) {
            return of(Path.of(home));
        }
        return new NodeLaunchSettings(
                List.of(
                        "sh",
                        "-c",
                        "java=$1; shift; exec \"$java\" --enable-native-access=ALL-UNNAMED"
                                + " --sun-misc-unsafe-memory-access=allow -Xss4m $SKYCUBE_JAVA_OPTS \"$@\"",
                        "sh",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Main.class.getName()),
                "",
                "");
    }

    /** A checkout, or a distribution. */
    public static NodeLaunchSettings of(Path project) {
        return new NodeLaunchSettings(
                List.of(project.toAbsolutePath().resolve("bin/skycube").toString()), "", "");
    }

    public NodeLaunchSettings withHeaps(int siteMegabytes, int hubMegabytes) {
        return new NodeLaunchSettings(
                command, siteOptions + " -Xmx" + siteMegabytes + "m", hubOptions + " -Xmx" + hubMegabytes + "m");
    }

    /** Eleven such nodes fit in 8 GB. */
    public NodeLaunchSettings frugal() {
        return new NodeLaunchSettings(command, FRUGAL, FRUGAL).withHeaps(384, 768);
    }
}
