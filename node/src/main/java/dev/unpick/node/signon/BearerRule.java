package dev.unpick.node.signon;

import com.nimbusds.jwt.JWTClaimsSet;
import dev.unpick.client.RefusedException;
import dev.unpick.model.api.Problem;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.Role;
import dev.unpick.node.config.OidcConfig;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which of the provider's valid tokens may be sent as they are. A provider may address every
 * application's tokens to each client in which a person has a role, so the client's id among the
 * audiences does not show that a token was issued for this cluster.
 */
record BearerRule(OidcConfig config) {
  void require(JWTClaimsSet claims, Identity holder) {
    boolean isAgent = holder.role() == Role.AGENT;
    Object party = partyOf(claims);
    String audience = config.audience();
    boolean isForUs =
        audience != null
            && claims.getAudience().contains(audience)
            && (isAgent || !audience.equals(config.clientId()));
    String name = holder.principal();
    boolean mayBeIdToken =
        config.clientId().equals(claims.getClaim("azp"))
            && claims.getAudience().contains(config.clientId());
    // A person's token for another application can have any audience.
    boolean isProgram =
        isForUs
            && !mayBeIdToken
            && (isAgent
                || (party instanceof String client && name.equals(Identity.nameFor(client))));
    if (!isProgram && !config.clientId().equals(party)) {
      throw new RefusedException(
          Problem.UNAUTHENTICATED,
          "The token was issued to another application. A person signs on, and a program needs a"
              + " token for oidc.audience, and unless it is an agent, its client's id as its name");
    }
    if (!isProgram
        && Stream.of(claims.getSubject(), party)
            .noneMatch(it -> it instanceof String text && name.equals(Identity.nameFor(text)))) {
      throw new RefusedException(
          Problem.UNAUTHENTICATED,
          "The token names its holder by a claim that can change. Sign on with unpick login"
              + " instead");
    }
    // Only a sign-on can wait for the coordinator, which has the name of the account.
    if (!isAgent && !isProgram && !name.equals(Identity.nameFor(config.clientId()))) {
      throw new RefusedException(
          Problem.UNAUTHENTICATED,
          "The token's account has another name in this cluster. Sign on with unpick login"
              + " instead");
    }
  }

  /** The client to which it was issued, if it says. */
  private static @Nullable Object partyOf(JWTClaimsSet claims) {
    Object sole = claims.getAudience().size() == 1 ? claims.getAudience().getFirst() : null;
    return Stream.of("azp", "client_id", "cid", "appid")
        .map(claims::getClaim)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(sole);
  }
}
