package org.balvane.auditlog.format;

import java.util.ResourceBundle;

/** The release of this program. */
public final class Release {
    /** The version of the build, such as {@code 0.5.0}. */
    public static final String NAME =
            ResourceBundle.getBundle("org.balvane.auditlog.format.build").getString("version");

    private Release() {}
}
