package skycube.lab.bench;

import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Draws CSV files with the same columns as SVG: a panel for each column against the first, and a line for each file.
 */
public final class Plot {
    private static final List<String> COLOURS = List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7");
    private static final int LEFT = 60;
    private static final int WIDTH = 720;
    private static final int HEIGHT = 110;
    private static final int GAP = 50;
    private static final int TICKS = 4;

    private final StringBuilder svg = new StringBuilder();
    private final List<List<double[]>> tables = new ArrayList<>();

    private Plot() {}

    public static void write(List<Path> files, Path out) throws IOException {
        var plot = new Plot();
        for (Path file : files) {
            plot.tables.add(Files.readAllLines(file).stream()
                    .skip(1)
                    .map(line -> Stream.of(line.split(","))
                            .mapToDouble(Double::parseDouble)
                            .toArray())
                    .toList());
        }
        List<String> names = files.stream()
                .map(file -> file.toString().replaceFirst("(/seconds)?\\.csv$", ""))
                .toList();
        Files.writeString(
                out, plot.draw(Files.readAllLines(files.getFirst()).getFirst().split(","), names));
    }

    private String draw(String[] columns, List<String> names) {
        int bottom = (columns.length - 1) * (HEIGHT + GAP);
        add(
                "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' font-family='sans-serif' font-size='12'>",
                LEFT + WIDTH + 20, bottom + GAP);
        add("<rect width='100%%' height='100%%' fill='white'/>");
        for (int column = 1; column < columns.length; column++) {
            panel(column, columns[column]);
        }
        text(LEFT + WIDTH / 2.0, bottom + 36, "middle", "black", columns[0]);
        for (int table = 0; table < names.size() && names.size() > 1; table++) {
            text(LEFT + WIDTH - 130 * table, 20, "end", COLOURS.get(table % COLOURS.size()), names.get(table));
        }
        return svg.append("</svg>\n").toString();
    }

    private void panel(int column, String title) {
        int base = column * (HEIGHT + GAP);
        double right = roundedMaximum(0);
        double top = roundedMaximum(column);
        text(LEFT, base - HEIGHT - 10, "start", "black", title.replace('_', ' '));
        for (int tick = 0; tick <= TICKS; tick++) {
            double y = base - 1.0 * HEIGHT * tick / TICKS;
            add("<path d='M%d %.1fh%d' stroke='#ddd'/>", LEFT, y, WIDTH);
            text(LEFT - 6, y + 4, "end", "#555", number(top * tick / TICKS));
            text(LEFT + 1.0 * WIDTH * tick / TICKS, base + 16, "middle", "#555", number(right * tick / TICKS));
        }
        for (int table = 0; table < tables.size(); table++) {
            String points = tables.get(table).stream()
                    .map(row -> String.format(
                            Locale.ROOT, "%.1f,%.1f", LEFT + WIDTH * row[0] / right, base - HEIGHT * row[column] / top))
                    .collect(Collectors.joining(" "));
            add(
                    "<polyline fill='none' stroke='%s' stroke-width='1.5' points='%s'/>",
                    COLOURS.get(table % COLOURS.size()), points);
        }
    }

    /** The end of an axis, such that its ticks have one significant digit between them. */
    private double roundedMaximum(int column) {
        double step = tables.stream()
                        .flatMap(List::stream)
                        .mapToDouble(row -> row[column])
                        .max()
                        .orElse(0)
                / TICKS;
        double unit = Math.pow(10, Math.floor(Math.log10(step)));
        return step > 0 ? TICKS * Math.ceil(step / unit) * unit : TICKS;
    }

    private void text(double x, double y, String anchor, String colour, String text) {
        add(
                "<text x='%.1f' y='%.1f' text-anchor='%s' fill='%s'>%s</text>",
                x, y, anchor, colour, text.replace("&", "&amp;").replace("<", "&lt;"));
    }

    private void add(String format, Object... values) {
        svg.append(String.format(Locale.ROOT, format, values)).append('\n');
    }

    private static String number(double value) {
        return new BigDecimal(value, new MathContext(3)).stripTrailingZeros().toPlainString();
    }
}
