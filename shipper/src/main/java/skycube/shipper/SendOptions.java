package skycube.shipper;

import java.net.URI;
import java.util.List;
import java.util.function.Function;
import skycube.shipper.accounting.OldLinesPolicy;
import skycube.shipper.delivery.RetryingSender;

/**
 * @param nodes the nodes of one site
 * @param connect makes a courier for those, or for the nodes of an earlier start
 * @param resendsRejected whether to send the kept lines again although nothing suggests that they would count now
 */
public record SendOptions(
        List<URI> nodes,
        Function<List<URI>, RetryingSender> connect,
        boolean takesLease,
        OldLinesPolicy oldLines,
        boolean resendsRejected) {}
