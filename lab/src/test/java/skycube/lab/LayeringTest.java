package skycube.lab;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class LayeringTest {
    static final JavaClasses ALL = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("skycube");

    /** What the simulator runs unchanged. The rest of the site's log drives Ratis, and so owns threads and sockets. */
    private static final String[] LOGIC = {
        "skycube.cube..", "skycube.sql..", "skycube.wire..", "skycube.hub..",
        "skycube.site.ingest..", "skycube.site.views..", "skycube.site.uplink..", "skycube.site.log.state.."
    };

    @Test
    void modulesDependOneWay() {
        var layers = layeredArchitecture()
                .consideringOnlyDependenciesInLayers()
                .ensureAllClassesAreContainedInArchitecture();
        for (String module : List.of(
                "cube",
                "sql",
                "duckdb",
                "postgres",
                "wire",
                "formats",
                "site",
                "hub",
                "outer",
                "shipper",
                "kafka",
                "app",
                "lab",
                "testing")) {
            layers = layers.layer(module).definedBy("skycube." + module + "..");
        }
        layers.whereLayer("cube")
                .mayNotAccessAnyLayer()
                .whereLayer("sql")
                .mayOnlyAccessLayers("cube")
                .whereLayer("duckdb")
                .mayOnlyAccessLayers("cube")
                .whereLayer("postgres")
                .mayOnlyAccessLayers("duckdb")
                .whereLayer("wire")
                .mayOnlyAccessLayers("cube")
                .whereLayer("site")
                .mayOnlyAccessLayers("cube", "wire", "formats")
                .whereLayer("formats")
                .mayNotAccessAnyLayer()
                .whereLayer("hub")
                .mayOnlyAccessLayers("cube", "wire", "sql")
                .whereLayer("shipper")
                .mayOnlyAccessLayers("cube", "formats")
                .whereLayer("kafka")
                .mayOnlyAccessLayers("cube", "formats", "shipper")
                .whereLayer("outer")
                .mayOnlyAccessLayers("cube", "wire", "sql", "duckdb", "hub")
                .whereLayer("lab")
                .mayNotBeAccessedByAnyLayer()
                .whereLayer("testing")
                .mayOnlyBeAccessedByLayers("lab")
                .check(ALL);
    }

    @Test
    void logicIsToldTheTime() {
        logicNeverUses(
                "java.lang.System.(currentTimeMillis|nanoTime).*|java.time.\\w+.(now|system\\w*)\\(.*|java.util.Date.<init>\\(\\)|.*\\.(orTimeout|completeOnTimeout|delayedExecutor)\\(.*");
    }

    @Test
    void logicStartsNoThreadAndNeverSleeps() {
        logicNeverUses(
                "java.lang.Thread.(<init>|sleep|start\\w*|of\\w+)\\(.*|java.util.concurrent.(Executors|ForkJoinPool)\\..*|java.util.Timer\\..*|.*\\.parallel(Stream)?\\(\\)");
    }

    @Test
    void logicIsGivenItsRandomness() {
        logicNeverUses(
                "java.lang.Math.random.*|java.util.(Splittable)?Random.<init>\\(\\)|.*\\.ThreadLocalRandom\\..*|java.util.UUID.randomUUID.*");
    }

    @Test
    void logicOpensNoSocket() {
        logicNeverUses("javax?.net\\..*|java.nio.channels.\\w*Socket\\w*\\..*");
    }

    @Test
    void aHubNeverSeesARecord() {
        noClasses()
                .that()
                .resideInAnyPackage("skycube.hub..", "skycube.app.hub..", "skycube.wire..")
                .should()
                .dependOnClassesThat()
                .haveNameMatching("skycube\\.cube\\.(Batch|PositionedBatch).*|skycube\\.(app\\.)?site\\..*")
                .check(ALL);
    }

    @Test
    void theOperatorsCommandsKnowNodesOnlyByHttp() {
        noClasses()
                .that()
                .resideInAPackage("skycube.app.cli..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("skycube.hub..", "skycube.site..", "skycube.app.hub..", "skycube.app.site..")
                .check(ALL);
    }

    /** Two threads that first use such a type and its subtype at once wait for each other for good (JLS 12.4.2). */
    @Test
    void noTypeNeedsASubtypeToBeInitialisedThatNeedsIt() {
        var cycles = ALL.stream()
                .filter(LayeringTest::isInitialisedBeforeItsSubtypes)
                .flatMap(type -> type.getStaticInitializer().stream())
                .flatMap(initialiser -> initialiser.getAccessesFromSelf().stream())
                .filter(access -> !access.getTargetOwner().isAnonymousClass()
                        && access.getOriginOwner().getAllSubclasses().contains(access.getTargetOwner()))
                .map(JavaAccess::getDescription);

        assertThat(cycles).isEmpty();
    }

    private static boolean isInitialisedBeforeItsSubtypes(JavaClass type) {
        return !type.isInterface()
                || type.getMethods().stream()
                        .anyMatch(method -> Collections.disjoint(
                                method.getModifiers(), List.of(JavaModifier.ABSTRACT, JavaModifier.STATIC)));
    }

    private static void logicNeverUses(String members) {
        noClasses()
                .that()
                .resideInAnyPackage(LOGIC)
                .should()
                .accessTargetWhere(DescribedPredicate.<JavaAccess<?>>describe(
                        members, access -> access.getTarget().getFullName().matches(members)))
                .check(ALL);
    }
}
