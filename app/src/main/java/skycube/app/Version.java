package skycube.app;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine;

/** The version that {@code bin/dist} has written into the distribution. */
public final class Version implements CommandLine.IVersionProvider {
    /** It is "unknown" outside a distribution, as in a unit test. */
    public static final String OF_THIS_BUILD = read();

    @Override
    public String[] getVersion() {
        return new String[] {"skycube " + OF_THIS_BUILD};
    }

    private static String read() {
        try {
            return Files.readString(Path.of(System.getProperty("skycube.home", ""), "lib", "version"))
                    .strip();
        } catch (IOException _) {
            return "unknown";
        }
    }
}
