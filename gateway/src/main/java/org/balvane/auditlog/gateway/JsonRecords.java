package org.balvane.auditlog.gateway;

import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.FormatException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.json.JsonMapper;

/** Reads JSON records without changing them. Error messages never quote a record, which may name a patient. */
public final class JsonRecords {
    private static final JsonMapper MAPPER = new JsonMapper();

    private JsonRecords() {}

    /** Returns the record's only value, or a missing node if it is white space. */
    public static JsonNode parse(Bytes record) {
        try {
            return MAPPER.readTree(record.array(), record.offset(), record.length());
        } catch (JacksonException e) {
            String cause = switch (e) {
                case UnexpectedEndOfInputException _ -> "the value is incomplete";
                case StreamConstraintsException _ -> "the value is nested too deeply, or a number or name is too long";
                case MismatchedInputException _ -> "a second value follows the first";
                default -> "unexpected character or invalid UTF-8";
            };
            TokenStreamLocation location = e.getLocation();
            throw new FormatException("invalid JSON"
                    + (location == null || location.getLineNr() < 1
                            ? ""
                            : " at " + (location.getLineNr() > 1 ? "line " + location.getLineNr() + ", " : "")
                                    + "column " + location.getColumnNr())
                    + ": " + cause);
        }
    }
}
