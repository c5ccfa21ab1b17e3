package skycube.site.log;

import skycube.site.SiteLog.Submission;
import skycube.site.SiteSchema;
import skycube.site.ingest.ServicePeriodCheck;
import skycube.wire.Catalog;

/** A batch is outdated if it was parsed without a field that the site keeps, or would be booked outside the site's time in service. */
public record OutdatedBatchRule(SiteSchema schema, ServicePeriodCheck service) implements OutdatedBatchGuard.Rule {
    @Override
    public boolean isOutdated(Submission batch, Catalog catalog, long sealedBefore) {
        return schema.hasMoreFieldsThan(batch.context(), catalog)
                || service.hasRecordOutside(batch.batch(), sealedBefore);
    }
}
