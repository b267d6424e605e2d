package org.balvane.auditlog.checker;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

final class IndependenceTest {
    @Test
    void verdictsUseNoCodeOfTheProductOrTestkit() {
        String[] packages = {"org.balvane.auditlog.checker", "org.balvane.auditlog.history"};
        noClasses()
                .should()
                .dependOnClassesThat()
                .haveNameMatching("org\\.balvane\\.auditlog\\.(?!(checker|history)\\.).*")
                .check(new ClassFileImporter()
                        .withImportOption(new ImportOption.DoNotIncludeTests())
                        .importPackages(packages));
    }
}
