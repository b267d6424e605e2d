package org.balvane.auditlog.transport.tls;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.security.auth.x500.X500Principal;
import org.balvane.auditlog.format.FormatException;

/**
 * The distinguished name of a certificate: {@code CN=<role>[-<number>],O=<owner>}.
 *
 * @param owner the name of a member or auditor in the configuration
 * @param number the shard of a node or the number of a client; otherwise 0
 */
record Subject(String owner, Role role, int number) {
    enum Role {
        AUTHORITY,
        NODE,
        CLIENT,
        OPERATOR,
        AUDITOR
    }

    private static final Pattern SYNTAX = Pattern.compile(
            "CN=(authority|operator|auditor|(node|client)-(0|[1-9][0-9]{0,8})),O=([a-z0-9][a-z0-9._-]{0,62})");

    static Subject parse(X500Principal principal) {
        Matcher matcher = SYNTAX.matcher(principal.getName());
        if (!matcher.matches()) {
            throw new FormatException("the certificate subject does not match " + SYNTAX);
        }
        boolean isNumbered = matcher.group(2) != null;
        return new Subject(
                matcher.group(4),
                Role.valueOf(matcher.group(isNumbered ? 2 : 1).toUpperCase(Locale.ROOT)),
                isNumbered ? Integer.parseInt(matcher.group(3)) : 0);
    }

    X500Principal toPrincipal() {
        X500Principal principal = new X500Principal(toString());
        if (!parse(principal).equals(this)) {
            throw new FormatException("owner is '" + owner + "'; expected a member or auditor name");
        }
        return principal;
    }

    @Override
    public String toString() {
        String suffix = role == Role.NODE || role == Role.CLIENT ? "-" + number : "";
        return "CN=" + role.name().toLowerCase(Locale.ROOT) + suffix + ",O=" + owner;
    }
}
