package skycube.hub.answers.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static skycube.hub.answers.policy.MadeUpKnowledge.WINDOW;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import skycube.cube.Now;
import skycube.cube.Span;
import skycube.hub.answers.policy.Hold.Reason;
import skycube.hub.answers.policy.Hold.Until;
import skycube.hub.answers.policy.HubKnowledge.OtherHub;
import skycube.hub.ledger.SiteContribution;
import skycube.hub.links.SiteStanding;
import skycube.wire.FleetSite;

final class ShowPolicyTest {
    private final MadeUpKnowledge hub = new MadeUpKnowledge();
    private final Window window = new Window();

    @Test
    void aCompleteWindowOfAHubThatLacksNothingHasNoHold() {
        assertThat(holdOnFinal(sealedBy("fra", "gru"))).isEmpty();
        assertThat(holdOnOpenAnswer()).isEmpty();
    }

    @Test
    void aWindowWaitsForTheReportsOfASiteInReachEvenIfAnotherIsAbsent() {
        hub.absent.add("gru");

        assertThat(holdOnFinal(sealedBy())).contains(new Hold(Reason.SITES_REPORTING));
        assertThat(holdOnOpenAnswer()).isEmpty();
    }

    @Test
    void aWindowThatLacksOnlyAnAbsentSiteNamesItAndWaitsForItsReturn() {
        hub.absent.add("gru");

        Hold hold = holdOnFinal(sealedBy("fra")).orElseThrow();

        assertThat(hold).isEqualTo(new Hold(Reason.SITES_ABSENT, List.of("gru")));
        assertThat(hold.until()).isEqualTo(Until.RETURN);
    }

    @Test
    void aWindowThatHasNotEndedNeverWaitsOnlyForAReturn() {
        hub.absent.addAll(List.of("fra", "gru"));
        hub.latestTime = WINDOW.end() - 1;

        assertThat(holdOnFinal(sealedBy())).contains(new Hold(Reason.SITES_REPORTING));
    }

    @Test
    void aSilentProducerHoldsOnlyTheWindowsThatItsSiteHasNotSealed() {
        hub.withSilentProducer.add("gru");
        assertThat(holdOnFinal(sealedBy("fra"))).contains(new Hold(Reason.PRODUCERS_SILENT, List.of("gru")));

        hub.sealedBefore = WINDOW.end();
        assertThat(holdOnFinal(sealedBy("fra"))).contains(new Hold(Reason.SITES_REPORTING));
    }

    @Test
    void aWindowThatSitesWithFastClocksHaveSealedIsNotFinalBeforeItsEnd() {
        hub.latestTime = WINDOW.end() - 1;

        assertThat(holdOnFinal(sealedBy("fra", "gru"))).contains(new Hold(Reason.NOT_ENDED));
    }

    @Test
    void aWindowWithoutSitesIsFinalOnlyOnceItHasSurelyEnded() {
        var noSites = new WindowSites(1, List.of());
        hub.endedBy = WINDOW.end() - 1;
        assertThat(holdOnFinal(noSites)).contains(new Hold(Reason.NOT_ENDED));
        assertThat(ShowPolicy.knowsEnoughForFinal(window, hub.build())).isFalse();

        hub.endedBy = WINDOW.end();
        assertThat(holdOnFinal(noSites)).isEmpty();
        assertThat(ShowPolicy.knowsEnoughForFinal(window, hub.build())).isTrue();
    }

    @Test
    void aHubThatMayHaveMissedAChangeOfTheFleetShowsOpenAnswersButNoFinal() {
        hub.isSureOfFleet = false;

        assertThat(holdOnFinal(sealedBy("fra", "gru"))).contains(new Hold(Reason.FLEET_UNSURE));
        assertThat(holdOnOpenAnswer()).isEmpty();
    }

    @Test
    void aChangedWindowIsNotFinalWhileTheOtherHubMayHaveAnEarlierFinal() {
        window.isChanged = true;

        assertThat(holdOnFinal(sealedBy("fra", "gru"))).contains(new Hold(Reason.EARLIER_FINAL_POSSIBLE));
    }

    @Test
    void aDisputedLogHoldsOnlyTheLaterFinalsThatRestOnIt() {
        hub.disputes.put("gru", new SiteStanding.Dispute(WINDOW.end(), Long.MIN_VALUE, false));
        assertThat(holdOnFinal(sealedBy("fra", "gru"))).isEmpty();

        hub.disputes.put("gru", new SiteStanding.Dispute(WINDOW.start(), Long.MIN_VALUE, false));
        assertThat(holdOnFinal(sealedBy("fra", "gru"))).contains(new Hold(Reason.HISTORY_DISPUTED));
        assertThat(holdOnOpenAnswer()).isEmpty();

        window.sites = Set.of("fra");
        assertThat(holdOnFinal(sealedBy("fra"))).isEmpty();
    }

    @Test
    void aWindowFromBeforeASiteWasRestoredIsHeldUntilTheOtherHubDeniesHavingAFinal() {
        hub.otherHub = OtherHub.DOWN;
        hub.disputes.put("gru", new SiteStanding.Dispute(WINDOW.start(), WINDOW.end(), false));
        assertThat(holdOnOpenAnswer()).contains(new Hold(Reason.FINAL_OF_LOST_RECORDS_POSSIBLE));

        window.wasDenied = true;
        assertThat(holdOnOpenAnswer()).isEmpty();
    }

    @Test
    void aSiteWhoseRegionIsUndecidedAndAnOverdueClaimBothWaitForAVote() {
        WindowSites inDoubt = sealedBy("fra", "gru");
        inDoubt.unreachable().add("sin");

        assertThat(holdOnFinal(inDoubt)).contains(new Hold(Reason.REGION_UNDECIDED));
        assertThat(ShowPolicy.holdOnFinal(window, sealedBy("fra", "gru"), true, hub.build()))
                .contains(new Hold(Reason.CLAIM_OVERDUE));
    }

    @Test
    void aHubThatMayHaveMissedAChangeOfRegionHoldsOnlyTheAnswersThatUseRegions() {
        hub.knowsRegions = false;
        assertThat(holdOnOpenAnswer()).isEmpty();

        window.usesRegion = true;
        assertThat(holdOnOpenAnswer()).contains(new Hold(Reason.REGIONS_UNKNOWN));
    }

    @Test
    void afterAPauseAWindowWaitsForTheCatchUpAndThenForTheOtherHubAndThenForTheSites() {
        hub.absence = hub.absence.resumed();
        assertThat(holdOnOpenAnswer()).contains(new Hold(Reason.CATCHING_UP));

        hub.absence = hub.absence.caughtUp(WINDOW.end(), new Now(0, 0));
        assertThat(holdOnOpenAnswer()).contains(new Hold(Reason.FINAL_MISSED));

        window.wasDenied = true;
        assertThat(holdOnOpenAnswer()).contains(new Hold(Reason.REPORTS_MISSED));

        hub.absence = hub.absence.reviewed(() -> true, new Now(7_999, 0));
        assertThat(holdOnOpenAnswer()).contains(new Hold(Reason.REPORTS_MISSED));

        hub.absence = hub.absence.reviewed(() -> true, new Now(8_000, 0));
        assertThat(holdOnOpenAnswer()).isEmpty();
    }

    @Test
    void aQueryThatWasAddedAfterAPauseHasMissedNothing() {
        hub.absence = hub.absence.resumed().caughtUp(WINDOW.end(), new Now(0, 0));
        window.askedAt = WINDOW.end();

        assertThat(holdOnOpenAnswer()).isEmpty();
    }

    @Test
    void anotherHubThatIsDownIsWaitedForOnlyIfThisOneMayHaveDiscardedTheFinal() {
        hub.otherHub = OtherHub.DOWN;
        hub.absence = hub.absence.corrected(WINDOW.end());
        assertThat(holdOnOpenAnswer()).isEmpty();

        hub.absence = hub.absence.removed(WINDOW.end());
        assertThat(holdOnOpenAnswer()).contains(new Hold(Reason.FINAL_MISSED));

        hub.otherHub = OtherHub.NONE;
        assertThat(holdOnOpenAnswer()).isEmpty();
    }

    private Optional<Hold> holdOnFinal(WindowSites sites) {
        return ShowPolicy.holdOnFinal(window, sites, false, hub.build());
    }

    private Optional<Hold> holdOnOpenAnswer() {
        return ShowPolicy.holdOnOpenAnswer(window, hub.build());
    }

    /** The window's other sites have reported some of it. */
    private WindowSites sealedBy(String... sealed) {
        var parts = new ArrayList<SiteContribution>();
        for (String site : window.sites) {
            boolean isComplete = List.of(sealed).contains(site);
            parts.add(new SiteContribution(
                    MadeUpKnowledge.placeOf(site), 1, 0, false, null, isComplete, false, false, 0, 0, 0));
        }
        return new WindowSites(1, parts);
    }

    private static final class Window implements WindowFacts, WindowFacts.PeersWord {
        Set<String> sites = Set.of("fra", "gru");
        boolean usesRegion;
        boolean isChanged;
        boolean wasDenied;
        long askedAt = -1;

        @Override
        public Span window() {
            return WINDOW;
        }

        @Override
        public boolean usesRegion() {
            return usesRegion;
        }

        @Override
        public List<FleetSite> sites() {
            return MadeUpKnowledge.FLEET.sites().stream()
                    .filter(site -> restsOn(site.name()))
                    .toList();
        }

        @Override
        public boolean restsOn(String site) {
            return sites.contains(site);
        }

        @Override
        public boolean wasAskedBefore(long time) {
            return askedAt < time;
        }

        @Override
        public boolean isContested() {
            return false;
        }

        @Override
        public boolean mayLackReports() {
            return true;
        }

        @Override
        public PeersWord inquiry() {
            return this;
        }

        @Override
        public boolean isRequired() {
            return isChanged;
        }

        @Override
        public boolean isUnsettled() {
            return isChanged && !wasDenied;
        }

        @Override
        public boolean wasDenied() {
            return wasDenied;
        }
    }
}
