package skycube.lab.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import skycube.app.Subcommand;

@Command(name = "plot", description = "Lab: draw the seconds.csv of one run or several as SVG.")
public final class PlotCommand implements Subcommand, Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "CSV", description = "Their paths label their lines.")
    private List<Path> files = new ArrayList<>();

    @Option(names = "--out", required = true, paramLabel = "SVG")
    private Path out = Path.of("");

    @Override
    public Integer call() throws IOException {
        Plot.write(files, out);
        return 0;
    }
}
