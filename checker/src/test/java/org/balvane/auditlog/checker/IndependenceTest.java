package org.balvane.auditlog.checker;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

final class IndependenceTest {
    @Test
    void verdictsUseNoCodeOfTheProductOrTestkit() {
        String root = "org.balvane.auditlog.checker";
        noClasses()
                .that()
                .resideInAnyPackage(root + ".history", root + ".proof", root + ".verdict")
                .should()
                .dependOnClassesThat()
                .haveNameMatching("org\\.balvane\\.auditlog\\.(?!checker\\.).*")
                .check(new ClassFileImporter()
                        .withImportOption(new ImportOption.DoNotIncludeTests())
                        .importPackages(root));
    }
}
