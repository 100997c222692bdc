package dev.unpick.connectors;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import dev.unpick.model.api.Attempt;
import java.net.URI;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One entry under {@code connectors} in the cluster file. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
public sealed interface ConnectorConfig {
  /** How long to wait for the receiver; if null, 60 for mail and otherwise 20. */
  @Nullable Integer timeoutSeconds();

  default Duration timeout() {
    return Duration.ofSeconds(Objects.requireNonNullElse(timeoutSeconds(), 20));
  }

  /**
   * A mail server.
   *
   * @param security if null, none on loopback, TLS on port 465, and otherwise STARTTLS
   * @param passwordEnv the environment variable that holds the password
   */
  @JsonTypeName("smtp")
  record Smtp(
      String host,
      int port,
      String from,
      @Nullable Security security,
      @Nullable String username,
      @Nullable String passwordEnv,
      @Nullable Integer timeoutSeconds)
      implements ConnectorConfig {
    private static final Pattern LOOPBACK = Pattern.compile("localhost|::1|127(\\.\\d+){3}");
    private static final int TLS_PORT = 465;

    public Smtp {
      require(port > 0 && port <= 0xFFFF, "port must be from 1 to 65535");
      require(
          Mails.address(from).filter(sender -> Mails.isAscii(sender.getAddress())).isPresent(),
          "from must be one mail address, with a mailbox in ASCII, not " + from);
      require((username == null) == (passwordEnv == null), "username and passwordEnv go together");
      checkTimeout(timeoutSeconds);
      if (security == null) {
        Security remote = port == TLS_PORT ? Security.TLS : Security.STARTTLS;
        security = LOOPBACK.matcher(host).matches() ? Security.NONE : remote;
      }
    }

    /** As long as an attempt may take, since a reply that is missed costs a person's decision. */
    @Override
    public Duration timeout() {
      return timeoutSeconds == null
          ? Duration.of(Attempt.MAX_DURATION_MICROS, ChronoUnit.MICROS)
          : Duration.ofSeconds(timeoutSeconds);
    }

    public static Smtp of(String host, int port, String from) {
      return new Smtp(host, port, from, null, null, null, null);
    }
  }

  /** How a connection to a mail server is encrypted. */
  enum Security {
    @JsonProperty("none")
    NONE,
    @JsonProperty("starttls")
    STARTTLS,
    @JsonProperty("tls")
    TLS
  }

  /**
   * A receiver that follows the HTTP contract. No request goes anywhere but below its URL.
   *
   * @param tokenEnv the environment variable that holds a bearer token
   */
  @JsonTypeName("http")
  record Http(URI url, @Nullable String tokenEnv, @Nullable Integer timeoutSeconds)
      implements ConnectorConfig {
    public Http {
      require(
          ("http".equals(url.getScheme()) || "https".equals(url.getScheme()))
              && url.getHost() != null
              && url.getUserInfo() == null
              && url.getQuery() == null
              && url.getFragment() == null,
          "url must be http(s)://HOST[:PORT][/PATH], with no password or query");
      checkTimeout(timeoutSeconds);
    }

    public static Http of(URI url) {
      return new Http(url, null, null);
    }
  }

  private static void checkTimeout(@Nullable Integer seconds) {
    long most = Attempt.MAX_DURATION_MICROS / 1_000_000;
    require(
        seconds == null || (seconds >= 1 && seconds <= most),
        "timeoutSeconds must be from 1 to " + most);
  }

  private static void require(boolean holds, String rule) {
    if (!holds) {
      throw new IllegalArgumentException(rule);
    }
  }
}
