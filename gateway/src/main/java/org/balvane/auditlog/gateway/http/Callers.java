package org.balvane.auditlog.gateway.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.balvane.auditlog.client.event.PatientId;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import org.balvane.auditlog.format.Hash;
import org.balvane.auditlog.format.json.TextFiles;
import org.balvane.auditlog.gateway.GatewaySettings;
import org.balvane.auditlog.gateway.GatewaySettings.Permission;
import org.jspecify.annotations.Nullable;

/** The HTTP callers and their tokens. A token arrives as a bearer token, or as the password of Basic authentication. */
public final class Callers {
    private static final Pattern TOKEN = Pattern.compile("[A-Za-z0-9._~+/=-]{32,512}");

    /** Keyed by hash, so that the time of a lookup reveals nothing about a token. */
    private final Map<Hash, GatewaySettings.Caller> callersByTokenHash = new HashMap<>();

    private final Map<String, @Nullable String> fhirServersByName = new HashMap<>();
    private final Map<String, Hash> tokenHashesByName = new HashMap<>();

    public Callers(Path settingsFile, List<GatewaySettings.Caller> callers) throws IOException {
        for (GatewaySettings.Caller caller : callers) {
            Path file = settingsFile.resolveSibling(caller.tokenFile());
            String token = TextFiles.read(file).toUtf8().strip();
            if (!TOKEN.matcher(token).matches()) {
                throw new FormatException(
                        file + ": expected a token that matches " + TOKEN + ", as 'openssl rand -hex 32' prints");
            }
            if (callersByTokenHash.put(Hash.compute(Bytes.fromUtf8(token)), caller) != null) {
                throw new FormatException(file + ": another caller has the same token");
            }
            tokenHashesByName.put(caller.name(), Hash.compute(Bytes.fromUtf8(token)));
            fhirServersByName.put(caller.name(), PatientId.normalizeServer(caller.fhirBase()));
        }
    }

    /** Returns the server that the relative references of the caller {@code name} mean, or null. */
    @Nullable
    String findFhirServer(String name) {
        return fhirServersByName.get(name);
    }

    /** Returns a secret that every gateway of the caller {@code name} has, or zero if that has no token. */
    Hash getTokenHash(String name) {
        return tokenHashesByName.getOrDefault(name, Hash.ZERO);
    }

    boolean hasKnownToken(HttpHeaders headers) {
        return findCaller(headers) != null;
    }

    public Map<String, Hash> getTokenHashes() {
        return Map.copyOf(tokenHashesByName);
    }

    /** Returns the name of the caller, who has one of {@code permissions}. */
    String authorize(HttpHeaders headers, Set<Permission> permissions) {
        GatewaySettings.Caller caller = findCaller(headers);
        if (caller == null) {
            throw new HttpError(
                    HttpResponseStatus.UNAUTHORIZED,
                    "expected the header 'Authorization: Bearer TOKEN' with a token from gateway.toml");
        }
        if (Collections.disjoint(caller.permissions(), permissions)) {
            throw new HttpError(
                    HttpResponseStatus.FORBIDDEN,
                    "caller " + caller.name() + " needs one of the permissions "
                            + permissions.toString().toLowerCase(Locale.ROOT));
        }
        return caller.name();
    }

    private GatewaySettings.@Nullable Caller findCaller(HttpHeaders headers) {
        return callersByTokenHash.get(
                Hash.compute(Bytes.fromUtf8(extractToken(headers.get(HttpHeaderNames.AUTHORIZATION, "")))));
    }

    private static String extractToken(String authorization) {
        int separator = authorization.indexOf(' ');
        String credentials = authorization.substring(separator + 1).strip();
        return switch (authorization.substring(0, separator + 1).toLowerCase(Locale.ROOT)) {
            case "bearer " -> credentials;
            case "basic " -> extractPassword(credentials);
            default -> "";
        };
    }

    private static String extractPassword(String base64) {
        try {
            String userAndPassword = Bytes.fromBase64(base64).toUtf8();
            return userAndPassword.substring(userAndPassword.indexOf(':') + 1);
        } catch (FormatException e) {
            return "";
        }
    }
}
