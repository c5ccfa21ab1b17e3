package skycube.shipper.follow;

import java.nio.file.Path;
import java.util.List;
import skycube.formats.LineFormat;
import skycube.shipper.refusal.UncertainLinesPolicy;

/**
 * @param cluster any text that all shippers to one cluster share
 * @param fromEnd whether to skip what the logs hold if there is no state yet
 */
public record FollowOptions(
        List<Path> logs,
        Path state,
        String cluster,
        LineFormat format,
        boolean fromEnd,
        UncertainLinesPolicy whenUnsure) {}
