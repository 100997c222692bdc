package dev.unpick.connectors;

import dev.unpick.model.api.Outcome;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A connector's token or password, if it has one. No message may repeat it. */
final class Secret {
  private final @Nullable String value;

  private Secret(@Nullable String value) {
    this.value = value;
  }

  /** A variable that was filled from a file often ends in that file's line break. */
  static Secret of(String connector, ConnectorConfig config, Map<String, String> environment) {
    String variable =
        switch (config) {
          case ConnectorConfig.Smtp smtp -> smtp.passwordEnv();
          case ConnectorConfig.Http http -> http.tokenEnv();
        };
    if (variable == null) {
      return new Secret(null);
    }
    String value = environment.getOrDefault(variable, "").replaceFirst("[\\r\\n]+\\z", "");
    if (value.isEmpty()) {
      throw new IllegalArgumentException(
          "The connector %s needs the environment variable %s".formatted(connector, variable));
    }
    boolean isHeader = config instanceof ConnectorConfig.Http;
    if (!value.matches(isHeader ? "\\p{Print}+" : "\\P{Cntrl}+")) {
      throw new IllegalArgumentException(
          "The connector %s needs one line of %s in %s"
              .formatted(connector, isHeader ? "printable ASCII" : "text", variable));
    }
    return new Secret(value);
  }

  @Nullable String value() {
    return value;
  }

  /** Reasons are stored and shown to auditors, and a receiver may quote what it was sent. */
  Outcome hideIn(Outcome outcome) {
    return value == null || outcome.kind() == Outcome.Kind.DONE
        ? outcome
        : new Outcome(
            outcome.kind(), outcome.text().replace(value, "[secret]"), outcome.retryAfterMicros());
  }
}
