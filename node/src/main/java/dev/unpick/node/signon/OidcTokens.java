package dev.unpick.node.signon;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import dev.unpick.client.RefusedException;
import dev.unpick.model.Json;
import dev.unpick.model.api.Problem;
import dev.unpick.node.auth.ExternalTokens;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.config.OidcConfig;
import java.nio.ByteBuffer;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Checks the provider's ID tokens and access tokens, each once. Thread-safe. */
@SuppressWarnings("JavaUtilDate") // Nimbus takes and gives dates.
final class OidcTokens implements ExternalTokens {
  private static final int MAX_REMEMBERED = 65_536;

  /** By how much the provider's clock may be ahead. */
  private static final Duration SKEW = Duration.ofMinutes(1);

  private static final DefaultJOSEObjectTypeVerifier<SecurityContext> TYPES =
      new DefaultJOSEObjectTypeVerifier<>(
          JOSEObjectType.JWT,
          new JOSEObjectType("at+jwt"),
          new JOSEObjectType("application/at+jwt"),
          null);

  private record Checked(JWKSet keys, Claims claims) {}

  private record Opened(JWKSet keys, String signer, JWTClaimsSet claims) {
    ObjectNode json() {
      return Json.MAPPER.valueToTree(claims.toJSONObject());
    }

    Instant expires() {
      return claims.getExpirationTime().toInstant();
    }

    Instant notBefore() {
      Date time = claims.getNotBeforeTime();
      return time == null ? Instant.MIN : time.toInstant().minus(SKEW);
    }
  }

  private final OidcProvider provider;
  private final String clientId;
  private final ClaimMapping mapping;
  private final BearerRule bearers;
  private final DefaultJWTClaimsVerifier<SecurityContext> addressing;
  private final Map<ByteBuffer, Checked> byDigest = new ConcurrentHashMap<>();

  OidcTokens(OidcConfig config, OidcProvider provider) {
    this.provider = provider;
    clientId = config.clientId();
    mapping = new ClaimMapping(config);
    bearers = new BearerRule(config);
    String audience = requireNonNullElse(config.audience(), config.clientId());
    addressing =
        new DefaultJWTClaimsVerifier<>(
            new HashSet<>(List.of(config.clientId(), audience)),
            new JWTClaimsSet.Builder().issuer(config.issuer()).build(),
            Set.of("exp"),
            null) {
          // Its times are checked at each use instead, by the node's clocks.
          @Override
          protected @Nullable Date currentTime() {
            return null;
          }
        };
  }

  @Override
  public Claims read(String token) {
    ByteBuffer digest = ByteBuffer.wrap(ExternalTokens.digest(token));
    Checked known = byDigest.get(digest);
    if (known == null || !known.keys.equals(provider.keys(null))) {
      Opened opened = open(token);
      Identity holder = mapping.identify(opened.json(), opened.expires());
      bearers.require(opened.claims, holder);
      known = new Checked(opened.keys, new Claims(holder, opened.notBefore(), opened.signer));
      if (byDigest.size() >= MAX_REMEMBERED) {
        byDigest.clear();
      }
      byDigest.put(digest, known);
    }
    return known.claims;
  }

  @Override
  public boolean hasKey(String thumbprint) {
    return provider.hasKey(thumbprint);
  }

  /** For an ID token that this node has just had from the provider. It may wait. */
  OidcClient.SignedOn signOn(
      String idToken, @Nullable String refreshToken, Supplier<Optional<ObjectNode>> userInfo) {
    Opened opened = provider.patiently(() -> open(idToken));
    String subject = opened.claims.getSubject();
    if (subject == null || opened.expires().isBefore(Instant.now())) {
      throw new RefusedException(
          Problem.UNAUTHENTICATED, "The provider's ID token has expired, or has no sub");
    }
    if (!opened.claims.getAudience().contains(clientId)) {
      throw new RefusedException(
          Problem.UNAUTHENTICATED, "The provider's ID token is not addressed to oidc.clientId");
    }
    ObjectNode claims = opened.json();
    boolean needsMore = mapping.needsMoreThan(claims);
    try {
      if (needsMore || mapping.lacksVerification(claims)) {
        userInfo
            .get()
            .filter(more -> subject.equals(more.path("sub").asText()))
            .ifPresent(more -> more.forEachEntry(claims::putIfAbsent));
      }
    } catch (RefusedException e) {
      // A provider that gives this client no UserInfo has not marked the email as unverified.
      if (needsMore || e.problem().retryable()) {
        throw e;
      }
    }
    return new OidcClient.SignedOn(
        mapping.identify(claims, opened.expires()),
        Identity.nameFor(subject),
        opened.signer,
        refreshToken);
  }

  /** For the claims that the provider's UserInfo has just given this node. */
  OidcClient.SignedOn signOn(ObjectNode userInfo, Instant expires, @Nullable String refreshToken) {
    if (mapping.needsMoreThan(userInfo)) {
      throw new RefusedException(
          Problem.FORBIDDEN,
          "The provider's renewal has no ID token, and its UserInfo lacks a group or a claim that"
              + " the cluster file names");
    }
    return new OidcClient.SignedOn(
        mapping.identify(userInfo, expires),
        Identity.nameFor(userInfo.path("sub").asText()),
        "",
        refreshToken);
  }

  private Opened open(String token) {
    try {
      SignedJWT signed = SignedJWT.parse(token);
      TYPES.verify(signed.getHeader().getType(), null);
      JWKSet keys = provider.keys(signed.getHeader().getKeyID());
      String signer = Signatures.signerOf(signed, keys).computeThumbprint().toString();
      addressing.verify(signed.getJWTClaimsSet(), null);
      return new Opened(keys, signer, signed.getJWTClaimsSet());
    } catch (RefusedException e) {
      throw e;
    } catch (ParseException | BadJOSEException | JOSEException | RuntimeException e) {
      // Nimbus lets some malformed headers through as unchecked exceptions.
      throw new RefusedException(
          Problem.UNAUTHENTICATED,
          "The token is not one of the provider's for this cluster: %.300s"
              .formatted(e.getMessage()));
    }
  }
}
