package dev.unpick.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A connector's token or password, if it has one. No message may repeat it. */
final class Secret {
  /** A receiver may cut, wrap or escape what it quotes, so any piece of this length is hidden. */
  private static final int PIECE_CHARS = 8;

  private final @Nullable String value;
  private final Set<String> pieces = new HashSet<>();

  private Secret(@Nullable String value, List<String> forms) {
    this.value = value;
    for (String form : forms) {
      int length = Math.min(PIECE_CHARS, form.length());
      for (int at = 0; at + length <= form.length(); at++) {
        pieces.add(form.substring(at, at + length));
      }
    }
  }

  /** A variable that was filled from a file often ends in that file's line break. */
  static Secret of(String connector, ConnectorConfig config, Map<String, String> environment) {
    String variable =
        switch (config) {
          case ConnectorConfig.Smtp smtp -> smtp.passwordEnv();
          case ConnectorConfig.Http http -> http.tokenEnv();
        };
    if (variable == null) {
      return new Secret(null, List.of());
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
    return new Secret(value, formsOf(value, config));
  }

  /** How it can look in a reply: as it is, escaped, or as one of SMTP's logins sends it. */
  private static List<String> formsOf(String value, ConnectorConfig config) {
    String escaped = new String(JsonStringEncoder.getInstance().quoteAsString(value));
    var forms = new ArrayList<>(List.of(value, escaped, URLEncoder.encode(value, UTF_8)));
    if (config instanceof ConnectorConfig.Smtp smtp) {
      String plain = "\0" + smtp.username() + "\0" + value;
      for (String login : List.of(value, plain, smtp.username() + plain)) {
        forms.add(Base64.getEncoder().encodeToString(login.getBytes(UTF_8)));
      }
    }
    return forms;
  }

  @Nullable String value() {
    return value;
  }

  /** Give it a receiver's words whole, before anything is cut from them. */
  String hideIn(String words) {
    var hidden = new BitSet();
    for (int length : pieces.stream().mapToInt(String::length).distinct().toArray()) {
      for (int at = 0; at + length <= words.length(); at++) {
        if (pieces.contains(words.substring(at, at + length))) {
          hidden.set(at, at + length);
        }
      }
    }
    var shown = new StringBuilder();
    int from = 0;
    for (int at; (at = hidden.nextSetBit(from)) >= 0; from = hidden.nextClearBit(at)) {
      shown.append(words, from, at).append("[secret]");
    }
    return shown.append(words, from, words.length()).toString();
  }
}
