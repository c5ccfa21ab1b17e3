package skycube.lab.trials;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;
import skycube.lab.audit.Findings;
import skycube.lab.audit.LightSiteRecords;
import skycube.lab.audit.PlayedBatch;
import skycube.lab.client.Fault;

/** Checks the finals of cut queries against DuckDB, for trials that differ only in their queries, designs and faults. Loading the records takes longest, so they are kept while the faults stay the same. */
final class CutQueryRecount implements AutoCloseable {
    private @Nullable LightSiteRecords records;
    private List<Fault> faults = List.of();

    /** @param trial it has run, with the parts of those queries */
    synchronized void check(Setup setup, Trial trial, List<TrialCutQuery> queries, Findings findings) {
        try {
            for (TrialCutQuery query : queries) {
                query.recount(trial::finalsOfPart, recordsOf(setup), findings);
            }
        } catch (IOException | SQLException e) {
            throw new IllegalStateException("the records could not be recounted", e);
        }
    }

    synchronized String describeCosts(Setup setup, Trial trial) {
        try {
            return new QueryCostTable(setup, trial, recordsOf(setup)).describe();
        } catch (IOException | SQLException | InterruptedException e) {
            throw new IllegalStateException("the costs could not be estimated", e);
        }
    }

    private LightSiteRecords recordsOf(Setup setup) throws IOException, SQLException {
        if (records == null || !faults.equals(setup.faults())) {
            close();
            var batches = new LinkedHashMap<Object, PlayedBatch>();
            setup.layout()
                    .sites()
                    .forEach(site -> setup.cube(site, Runnable::run, () -> 0).addPlayedBatches(batches));
            Path scratch = Path.of(System.getProperty("java.io.tmpdir"));
            records = new LightSiteRecords(setup.layout().schema(), List.copyOf(batches.values()), _ -> 1, scratch);
            faults = setup.faults();
        }
        return records;
    }

    @Override
    public synchronized void close() throws IOException, SQLException {
        if (records != null) {
            records.close();
            records = null;
        }
    }
}
