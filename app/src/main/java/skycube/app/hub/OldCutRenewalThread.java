package skycube.app.hub;

import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import skycube.app.security.TokenGrant;
import skycube.outer.hub.OldCutRenewer;
import skycube.outer.hub.StandingAnswerService;

/** Runs the {@link OldCutRenewer} for as long as the hub does, since a hub of the last release may add a query at any time of an upgrade. */
final class OldCutRenewalThread {
    private static final Logger LOG = LoggerFactory.getLogger(OldCutRenewalThread.class);
    private static final long PAUSE_SECONDS = 2;

    private OldCutRenewalThread() {}

    static void start(HubCaller hubCaller, StandingAnswerService standing) {
        var renewer = new OldCutRenewer(hubCaller, standing, TokenGrant::hasCondition);
        Runnable round = () -> {
            try {
                renewer.renewAll(hubCaller.hub().definitions()).join();
            } catch (RuntimeException | InterruptedException e) {
                LOG.debug("The queries of earlier releases are cut again later", e);
            }
        };
        var _ = Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("old-cuts").daemon().factory())
                .scheduleWithFixedDelay(round, PAUSE_SECONDS, PAUSE_SECONDS, TimeUnit.SECONDS);
    }
}
