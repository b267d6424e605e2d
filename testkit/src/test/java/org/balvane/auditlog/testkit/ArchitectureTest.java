package org.balvane.auditlog.testkit;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Instant;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The module boundaries of docs/architecture.md. */
final class ArchitectureTest {
    private static final String ROOT_PACKAGE = "org.balvane.auditlog";
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages(ROOT_PACKAGE);

    @ParameterizedTest
    @CsvSource({
        "format, format",
        "ledger, format",
        "consensus, format ledger",
        "storage, format",
        "transport, format",
        "custody, format ledger storage",
        "node, format ledger consensus storage custody archive transport",
        "client, format transport",
        "gateway, format transport client",
        "audit, format ledger storage custody",
        "archive, format ledger storage custody audit",
        "launcher, format storage transport node client gateway",
        "history, history",
        "loadgen, format transport client gateway launcher history",
        "cli, format ledger consensus storage custody transport node client gateway audit archive launcher loadgen",
    })
    void moduleUsesOnlyItsDependencies(String module, String dependencies) {
        String[] allowedPackages = getPackages((module + " " + dependencies).split(" ", -1));
        classes()
                .that()
                .resideInAnyPackage(getPackages(module))
                .should()
                .onlyDependOnClassesThat(
                        resideOutsideOfPackage(ROOT_PACKAGE + "..").or(resideInAnyPackage(allowedPackages)))
                .check(CLASSES);
    }

    @Test
    void stateMachineHasNoThreadsSocketsOrFiles() {
        noClasses()
                .that()
                .resideInAnyPackage(getPackages("ledger", "consensus"))
                .should()
                .dependOnClassesThat()
                .haveNameMatching("java\\.lang\\.(Thread|Process|ProcessBuilder)|java\\.util\\.Timer.*"
                        + "|java\\.util\\.concurrent\\..*(Executor|Future|ForkJoin|ThreadLocalRandom).*"
                        + "|java\\.net\\..*|java\\.nio\\.(file|channels)\\..*|java\\.io\\.(File|RandomAccessFile).*"
                        + "|io\\.netty\\..*")
                .check(CLASSES);
    }

    @Test
    void stateMachineHasNoClockOrUnseededRandomness() {
        noClasses()
                .that()
                .resideInAnyPackage(getPackages("ledger", "consensus"))
                .should()
                .callMethod(System.class, "nanoTime")
                .orShould()
                .callMethod(System.class, "currentTimeMillis")
                .orShould()
                .callMethod(Instant.class, "now")
                .orShould()
                .callMethod(Math.class, "random")
                .orShould()
                .callConstructor(Random.class)
                .orShould()
                .callConstructor(SplittableRandom.class)
                .orShould()
                .dependOnClassesThat()
                .haveNameMatching("java\\.time\\.(Clock|InstantSource)|java\\.security\\.SecureRandom")
                .check(CLASSES);
    }

    @Test
    void consensusHasNoPackageCycle() {
        slices().matching(ROOT_PACKAGE + ".(**)")
                .should()
                .beFreeOfCycles()
                .check(CLASSES.that(resideInAnyPackage(getPackages("consensus"))));
    }

    @Test
    void safetyRulesDependOnNoTuning() {
        String consensus = ROOT_PACKAGE + ".consensus";
        classes()
                .that()
                .resideInAnyPackage(getPackages("consensus.safety", "consensus.runtime", "consensus.message"))
                .should()
                .onlyDependOnClassesThat(resideOutsideOfPackage(consensus + ".*..")
                        .or(resideInAnyPackage(
                                getPackages("consensus.safety", "consensus.runtime", "consensus.message"))))
                .check(CLASSES);
        noClasses()
                .that()
                .resideInAnyPackage(getPackages("consensus.safety", "consensus.runtime"))
                .should()
                .dependOnClassesThat()
                .haveNameMatching(consensus + "\\.Tuning")
                .check(CLASSES);
    }

    @Test
    void offlineVerificationHasNoNetworkCode() {
        noClasses()
                .that()
                .resideInAnyPackage(getPackages("audit", "custody", "ledger", "storage", "format"))
                .should()
                .dependOnClassesThat()
                .haveNameMatching("javax?\\.net\\..*|java\\.nio\\.channels\\..*(Socket|Datagram).*|io\\.netty\\..*")
                .check(CLASSES);
    }

    private static String[] getPackages(String... modules) {
        return Stream.of(modules)
                .map(module -> ROOT_PACKAGE + "." + module + "..")
                .toArray(String[]::new);
    }
}
