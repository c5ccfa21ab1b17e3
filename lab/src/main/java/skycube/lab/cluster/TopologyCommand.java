package skycube.lab.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import skycube.app.Subcommand;

@Command(name = "topology", description = "Lab: write a topology of two hubs and any number of sites, and its secrets.")
public final class TopologyCommand implements Subcommand, Callable<Integer> {
    @Option(names = "--out", required = true, paramLabel = "FILE")
    private Path out = Path.of("");

    @Option(names = "--hubs", required = true, arity = "2", paramLabel = "HOST", description = "For east and west.")
    private List<String> hubs = new ArrayList<>();

    @Option(
            names = "--sites",
            required = true,
            arity = "1..*",
            paramLabel = "HOST[,HOST,HOST]",
            description = "For s0, s1 and so on: one host for all three nodes, or one for each.")
    private List<String> sites = new ArrayList<>();

    @Option(names = "--first-port", description = "Each host's ports count up from this (default: ${DEFAULT-VALUE}).")
    private int firstPort = 7_000;

    // Takes the lab's proxies out of the way. It is off because links are then neither shaped nor cut by the lab. Turn
    // it on where the network is shaped already.
    @Option(names = "--unshaped", description = "Leave out the `via` addresses, where the network itself is shaped.")
    private boolean isUnshaped;

    @Override
    public Integer call() throws IOException {
        var used = new HashMap<String, Integer>();
        var blueprint =
                new TopologyBuilder(hubs, host -> firstPort - 1 + used.merge(host, 1, Integer::sum), !isUnshaped);
        sites.forEach(hosts -> blueprint.addSite(List.of(hosts.split(","))));
        System.out.println("Wrote " + out + " and " + blueprint.write(out).secrets() + ".");
        return 0;
    }
}
