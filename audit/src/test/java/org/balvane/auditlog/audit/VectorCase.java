package org.balvane.auditlog.audit;

import java.util.List;

/**
 * One entry of a vector set's {@code cases.json}; docs/formats.md describes the fields.
 *
 * @param result for a valid case, what a verifier reports; for an invalid log, the first bad index; otherwise empty
 */
record VectorCase(String kind, String path, boolean valid, String result) {
    record Manifest(int version, List<VectorCase> cases) {}
}
