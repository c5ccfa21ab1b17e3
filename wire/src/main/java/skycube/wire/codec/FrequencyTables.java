package skycube.wire.codec;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A table of {@link SymbolFrequencies} for each numbered context that comes often. Most contexts are rare. They go by a table of the prior that all chains
 * share and nobody changes, which spares a hub thousands of tables for each site.
 */
final class FrequencyTables {
    /** A context gets its own table once it has had this many among {@link #PERIOD} symbols of rare contexts. */
    private static final int OFTEN = 48;

    private static final int PERIOD = 1 << 13;

    private final char[] @Nullable [] tables;
    private final byte[] uses;
    private int rareSymbols;

    FrequencyTables(int contexts) {
        tables = new char[contexts][];
        uses = new byte[contexts];
    }

    char[] get(int context, char[] shared) {
        return tables[context] instanceof char[] own ? own : shared;
    }

    void learn(int context, int symbol, float[] prior) {
        char[] table = tables[context];
        if (table == null) {
            onRare(context, prior);
        } else if (SymbolFrequencies.count(table, symbol)) {
            SymbolFrequencies.update(table, prior);
        }
    }

    private void onRare(int context, float[] prior) {
        if (++uses[context] == OFTEN) {
            tables[context] = SymbolFrequencies.table(prior);
        }
        if (++rareSymbols % PERIOD == 0) {
            Arrays.fill(uses, (byte) 0);
        }
    }
}
