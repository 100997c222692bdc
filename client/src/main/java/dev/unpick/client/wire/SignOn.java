package dev.unpick.client.wire;

import org.jspecify.annotations.Nullable;

/** How a person gets a token through the firm's provider. Any node can take any step. */
public final class SignOn {
  private SignOn() {}

  /** The issuer is null if the cluster has none. */
  public record Provider(@Nullable String issuer) {}

  /**
   * Begins a sign-on.
   *
   * @param redirectUri where a browser comes back to. Null for a terminal, which polls instead
   */
  public record Start(@Nullable String redirectUri) {}

  /**
   * A sign-on that has begun.
   *
   * @param url where the person signs on
   * @param secret proves that whoever finishes is who started
   * @param state what a browser must come back with
   * @param userCode what a terminal shows
   * @param pollSeconds how long a terminal waits between tries
   */
  public record Started(
      String url,
      String secret,
      @Nullable String state,
      @Nullable String userCode,
      long pollSeconds) {}

  /** A browser adds the code that it came back with, and where it came back to. */
  public record Finish(String secret, @Nullable String code, @Nullable String redirectUri) {}

  /**
   * Has no token while the person has yet to sign on, or if it has a refusal.
   *
   * @param slowDown whether to wait five seconds longer between tries
   * @param renewal if the provider allows it, a secret with which to finish again for a new token
   * @param refusal why a renewal gives no token although the provider has taken it. The old secret
   *     may be spent then, so keep the new one
   */
  public record Finished(
      @Nullable String token,
      Grants.@Nullable Holder holder,
      boolean slowDown,
      @Nullable String renewal,
      @Nullable ProblemDetails refusal) {}
}
