package skycube.lab;

import static com.tngtech.archunit.base.DescribedPredicate.alwaysTrue;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import org.junit.jupiter.api.Test;
import skycube.testing.Slow;

class PackageCyclesTest {
    /** The few classes that close a cycle are frozen here. The list may only shrink. */
    @Test
    @Slow
    void packagesFormNoCycle() {
        slices().matching("skycube.(**)")
                .should()
                .beFreeOfCycles()
                .ignoreDependency(nameMatching("skycube\\.app\\.Node(Options|Setup)(\\$.*)?"), alwaysTrue())
                .ignoreDependency(alwaysTrue(), nameMatching("skycube\\.site\\.log\\.LogConfig(\\$.*)?"))
                .ignoreDependency("skycube.wire.FrameCodec", "skycube.wire.codec.LearningCodec")
                .check(LayeringTest.ALL);
    }

    @Test
    @Slow
    void aHubsAnswersSeeNoConnectionOrFrame() {
        noClasses()
                .that()
                .resideInAPackage("skycube.hub.answers..")
                .should()
                .dependOnClassesThat()
                .haveNameMatching("skycube\\.hub\\.links\\.(LinkComponents|Connections|CatalogExchange|FrameIntake)")
                .check(LayeringTest.ALL);
    }

    @Test
    void aHubsAnswersKnowASiteOnlyByItsImmutableStanding() {
        noClasses()
                .that()
                .resideInAPackage("skycube.hub.answers..")
                .should()
                .dependOnClassesThat()
                .haveNameMatching("skycube\\.hub\\.links\\.(SiteReceiver|SiteRecency)")
                .check(LayeringTest.ALL);
    }
}
