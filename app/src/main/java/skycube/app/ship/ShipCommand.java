package skycube.app.ship;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skycube.app.CommandFailure;
import skycube.app.DataFolder;
import skycube.app.NativeLibraryFolder;
import skycube.app.Subcommand;
import skycube.app.topology.Address;
import skycube.formats.LineFormat;
import skycube.shipper.DryRun;
import skycube.shipper.Limits;
import skycube.shipper.SendOptions;
import skycube.shipper.Shipper;
import skycube.shipper.accounting.OldLinesPolicy;
import skycube.shipper.delivery.IngestToken;
import skycube.shipper.follow.FollowOptions;
import skycube.shipper.refusal.UncertainLinesPolicy;

@Command(
        name = "ship",
        sortOptions = false,
        description = "Follow log files, and send each line to a site exactly once.")
public final class ShipCommand implements Subcommand, Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(ShipCommand.class);

    @Parameters(arity = "1..*", paramLabel = "FILE", description = "A log. Its rotated files are found beside it.")
    private List<Path> files = List.of();

    @Mixin
    private SiteOptions site = new SiteOptions();

    @Option(
            names = "--state",
            paramLabel = "DIR",
            description = "Where the shipper remembers what it has sent. Each shipper needs its own.")
    private @Nullable Path state;

    @Mixin
    private FormatOptions format = new FormatOptions();

    // Keeps a shipper without state from repeating lines. It is off because lines that were never sent are skipped too.
    // Turn it on after a lost state, or to leave out a log's past. journal/decisions/shipper.md counts both effects, in
    // its table
    // on a lost state.
    @Option(names = "--from-end", description = "On the very first start, skip the lines that are there already.")
    private boolean fromEnd;

    @Option(names = "--once", description = "Stop when every line is saved, instead of waiting for more.")
    private boolean once;

    // Either of "send" and "skip" lets the shipper go on where it would stop. They are off because the first can double
    // lines and the second can lose them. Choose one after a refusal, once you know whether those lines are saved.
    // journal/runs/operator-checks.md has the runs; no gain was measured.
    @Option(
            names = "--when-unsure",
            paramLabel = "WHAT",
            description = "For lines that may be saved already: refuse (the default), send or skip.")
    private UncertainLinesPolicy whenUnsure = UncertainLinesPolicy.REFUSE;

    @Option(
            names = "--old-lines",
            paramLabel = "WHAT",
            description = "For a new log's lines that are over an hour old: refuse (the default), skip or send.")
    private OldLinesPolicy oldLines = OldLinesPolicy.REFUSE;

    // Saves lines that the site would now take, as after its schema or its clock was mended. It is off because most
    // such lines would only be rejected again. journal/decisions/shipper-keeps-every-line.md has the reasons.
    @Option(names = "--resend-rejected", description = "Send the lines in --state's folder rejected again.")
    private boolean resendRejected;

    // Keeps a stopped shipper from delaying the site's finals. It is off because the lines of such a stop are then
    // booked late, into other windows. Turn it on for a log that no final depends on.
    // journal/decisions/shipper-lease.md has
    // the totals either way.
    @Option(names = "--no-lease", description = "Do not make the site's finals wait for this shipper.")
    private boolean noLease;

    @Option(
            names = "--metrics",
            paramLabel = "HOST:PORT",
            converter = AddressConverter.class,
            description = "Serve /metrics there, over plain HTTP.")
    private @Nullable Address metricsAddress;

    @Option(
            names = "--dry-run",
            description = "With --once: print the files' records instead. It needs no --to, --token-file or --state.")
    private boolean dryRun;

    static final class AddressConverter implements ITypeConverter<Address> {
        @Override
        public Address convert(String text) {
            return Address.parse(text);
        }
    }

    @Override
    public Integer call() throws InterruptedException {
        return SourceRunner.exitCodeOf(dryRun ? this::printRecords : this::ship);
    }

    private List<String> printRecords() throws IOException {
        if (!once) {
            throw new CommandFailure("--dry-run needs --once");
        }
        var out = new BufferedOutputStream(new FileOutputStream(FileDescriptor.out));
        var run = new DryRun(format.lineFormat(), out);
        var problems = new ArrayList<String>();
        for (Path file : files) {
            problems.addAll(run.print(file));
            out.flush();
        }
        return problems;
    }

    private List<String> ship() throws IOException, InterruptedException {
        if (!site.isComplete() || state == null) {
            throw new CommandFailure("give --to, --token-file and --state, or else --dry-run --once");
        }
        LineFormat lineFormat = format.lineFormat();
        IngestToken token = site.token(!once);
        var sending = new SendOptions(site.nodes(), site.senders(token), !noLease, oldLines, resendRejected);
        DataFolder folder = DataFolder.lock(state, "shipper");
        NativeLibraryFolder.chooseFor(folder);
        var options = new FollowOptions(files, folder.path(), token.text(), lineFormat, fromEnd, whenUnsure);
        try (var shipper = new Shipper(options, sending, Limits.USUAL);
                var _ = metricsAddress == null
                        ? null
                        : ShipperMetrics.serve(metricsAddress, folder.path(), shipper::stats)) {
            files.stream().filter(Files::notExists).forEach(file -> LOG.warn("{} does not exist yet", file));
            return SourceRunner.untilStopped(() -> shipper.run(once), shipper::stop);
        }
    }
}
