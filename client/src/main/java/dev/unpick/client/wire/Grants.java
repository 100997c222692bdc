package dev.unpick.client.wire;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Who a token is, and how it passes authority on. */
public final class Grants {
  private Grants() {}

  /** The expiry is RFC 3339. */
  public record Holder(
      String principal,
      String role,
      String scope,
      List<String> via,
      List<String> labels,
      String expires) {}

  /**
   * Asks for a token for an agent named {@code CALLER~name}.
   *
   * @param scope null for the caller's own
   * @param lifetimeSeconds null for as long as the caller's token lives
   * @param labels beside the caller's own, each as {@code KEY=VALUE}
   */
  public record Delegate(
      String name,
      @Nullable String scope,
      @Nullable Integer lifetimeSeconds,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> labels) {
    public Delegate(String name, @Nullable String scope, @Nullable Integer lifetimeSeconds) {
      this(name, scope, lifetimeSeconds, null);
    }
  }

  /** Revoking the grant's id revokes what was done with this token, and nothing else. */
  public record Grant(String id, String token, Holder holder) {}
}
