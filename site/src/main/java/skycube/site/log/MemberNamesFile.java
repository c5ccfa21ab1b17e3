package skycube.site.log;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Ratis writes the names of a site's nodes into its log, so they can never change. The file {@code members} notes them. One
 * thread at a time makes the calls.
 */
final class MemberNamesFile {
    private final FixedSettingFile settingFile;
    private final String names;
    private boolean isNoted;

    MemberNamesFile(Path folder, List<LogConfig.Member> members) {
        settingFile = new FixedSettingFile(folder, "members");
        names = members.stream().map(LogConfig.Member::name).sorted().collect(Collectors.joining(", "));
    }

    /**
     * A folder without a log takes these names at once.
     *
     * @throws skycube.wire.TopologyRefusedException if the folder holds a log of other nodes
     */
    void claim() throws IOException {
        if (!settingFile.check(names, this::refusal) && !FixedSettingFile.holdsLog(settingFile.folder())) {
            note();
        }
    }

    /** For a log without the file, call it once all three have joined. Until then a name may be mistyped. */
    void note() throws IOException {
        if (!isNoted) {
            settingFile.write(names);
            isNoted = true;
        }
    }

    private String refusal(String found) {
        return ("the topology gives this site the nodes %s, but %s holds a log of %s. Nothing in it was changed. A node's"
                        + " name cannot change: give a new machine the name of the one that it replaces, with its own addresses")
                .formatted(names, settingFile.folder(), found);
    }
}
