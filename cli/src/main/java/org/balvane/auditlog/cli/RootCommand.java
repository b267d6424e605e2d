package org.balvane.auditlog.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The program's name and the options that every command inherits. */
@Command(
        name = "auditlog",
        description = "A Byzantine fault-tolerant, tamper-evident audit log.",
        mixinStandardHelpOptions = true,
        versionProvider = Main.ReleaseVersion.class,
        scope = ScopeType.INHERIT,
        showDefaultValues = true,
        usageHelpAutoWidth = true)
class RootCommand {}
