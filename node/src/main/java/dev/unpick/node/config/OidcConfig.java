package dev.unpick.node.config;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster file's {@code oidc}. Null stands for a default.
 *
 * @param sameAs earlier issuers that had the same accounts
 * @param differsFrom those that had others
 * @param audience that of agents' access tokens, if it is not the client's id
 * @param scopes what people are asked to share when they sign on
 * @param groupsClaim a claim's name, or a JSON pointer to one within another
 * @param groups the first that a token has gives its role
 */
public record OidcConfig(
    String issuer,
    @Nullable List<String> sameAs,
    @Nullable List<String> differsFrom,
    String clientId,
    @Nullable String clientSecretEnv,
    @Nullable String audience,
    @Nullable List<String> scopes,
    @Nullable String groupsClaim,
    List<Group> groups) {

  public record Group(
      String name,
      String role,
      @Nullable String scope,
      @Nullable String principalClaim,
      @Nullable List<String> labelClaims) {}
}
