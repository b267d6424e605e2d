package org.balvane.auditlog.format.json;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import org.balvane.auditlog.format.Bytes;
import org.balvane.auditlog.format.ConfigurationChain;
import org.balvane.auditlog.format.Decoder;
import org.balvane.auditlog.format.Successors;

/** The JSON form of {@link Successors}: an array of full configurations, or a string with the deltas in base64. */
public final class SuccessorsJson {
    private final Successors successors;

    private SuccessorsJson(Successors successors) {
        this.successors = successors;
    }

    /** Holds the epochs of {@code chain} from 1 to {@code lastEpoch}. */
    public static SuccessorsJson fromChain(ConfigurationChain chain, int lastEpoch) {
        return new SuccessorsJson(chain.exportSuccessors(lastEpoch));
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static SuccessorsJson fromArray(List<SignedConfigurationJson> configurations) {
        return new SuccessorsJson(new Successors.Full(configurations.stream()
                .map(SignedConfigurationJson::toSignedConfiguration)
                .toList()));
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static SuccessorsJson fromBase64(String text) {
        return new SuccessorsJson(Decoder.decode(Bytes.fromBase64(text), Successors::readFrom));
    }

    public Successors toSuccessors() {
        return successors;
    }

    @JsonValue
    Object toJsonValue() {
        return successors instanceof Successors.Full full
                ? full.configurations().stream()
                        .map(SignedConfigurationJson::from)
                        .toList()
                : successors.encode().toBase64();
    }
}
