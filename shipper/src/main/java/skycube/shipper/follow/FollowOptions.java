package skycube.shipper.follow;

import java.nio.file.Path;
import java.util.List;
import skycube.formats.LineFormat;
import skycube.shipper.refusal.UncertainLinesPolicy;

/**
 * The settings for following logs.
 *
 * @param cluster any text that all shippers to one cluster share
 */
public record FollowOptions(
        List<Path> logs,
        Path state,
        String cluster,
        LineFormat format,
        boolean fromEnd,
        UncertainLinesPolicy whenUnsure) {}
