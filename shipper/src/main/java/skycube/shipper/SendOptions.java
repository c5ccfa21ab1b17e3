package skycube.shipper;

import java.net.URI;
import java.util.List;
import java.util.function.Function;
import skycube.shipper.accounting.OldLinesPolicy;
import skycube.shipper.delivery.RetryingSender;

/**
 * The settings for sending to a site.
 *
 * @param nodes the nodes of one site
 */
public record SendOptions(
        List<URI> nodes,
        Function<List<URI>, RetryingSender> connect,
        boolean takesLease,
        OldLinesPolicy oldLines,
        boolean resendsRejected) {}
