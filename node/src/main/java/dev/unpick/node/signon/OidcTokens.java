package dev.unpick.node.signon;

import static java.util.Objects.requireNonNullElse;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.JWKSecurityContextJWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.DefaultJOSEObjectTypeVerifier;
import com.nimbusds.jose.proc.JWKSecurityContext;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import dev.unpick.client.RefusedException;
import dev.unpick.model.Json;
import dev.unpick.model.api.Problem;
import dev.unpick.node.auth.ExternalTokens;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.config.OidcConfig;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Checks the provider's ID tokens and access tokens, each once. Thread-safe. */
@SuppressWarnings("JavaUtilDate") // Nimbus takes and gives dates.
final class OidcTokens implements ExternalTokens {
  private static final int MAX_REMEMBERED = 65_536;

  /** By how much the provider's clock may be ahead. */
  private static final Duration SKEW = Duration.ofMinutes(1);

  private record Checked(JWKSet keys, Claims claims) {}

  private record Opened(Checked checked, JWTClaimsSet all) {}

  private final OidcProvider provider;
  private final ClaimMapping mapping;
  private final BearerRule bearers;
  private final DefaultJWTProcessor<JWKSecurityContext> processor = new DefaultJWTProcessor<>();
  private final Map<ByteBuffer, Checked> byDigest = new ConcurrentHashMap<>();

  OidcTokens(OidcConfig config, OidcProvider provider) {
    this.provider = provider;
    mapping = new ClaimMapping(config);
    bearers = new BearerRule(config);
    processor.setJWSTypeVerifier(
        new DefaultJOSEObjectTypeVerifier<>(
            JOSEObjectType.JWT,
            new JOSEObjectType("at+jwt"),
            new JOSEObjectType("application/at+jwt"),
            null));
    processor.setJWSKeySelector(
        new JWSVerificationKeySelector<>(
            JWSAlgorithm.Family.SIGNATURE, new JWKSecurityContextJWKSet()));
    String audience = requireNonNullElse(config.audience(), config.clientId());
    processor.setJWTClaimsSetVerifier(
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
        });
  }

  @Override
  public Claims read(String token) {
    ByteBuffer digest = digest(token);
    Checked known = byDigest.get(digest);
    if (known == null || !known.keys.equals(provider.keys(null))) {
      Opened opened = open(token);
      known = opened.checked;
      bearers.require(opened.all, known.claims.identity());
      if (byDigest.size() >= MAX_REMEMBERED) {
        byDigest.clear();
      }
      byDigest.put(digest, known);
    }
    return known.claims;
  }

  /** For an ID token that this node has just had from the provider. */
  OidcClient.SignedOn signOn(String idToken) {
    Opened opened = open(idToken);
    String subject = opened.all.getSubject();
    Identity claimed = opened.checked.claims.identity();
    if (subject == null || claimed.expires().isBefore(Instant.now())) {
      throw new RefusedException(
          Problem.UNAUTHENTICATED, "The provider's ID token has expired, or has no sub");
    }
    return new OidcClient.SignedOn(claimed, subject);
  }

  private Opened open(String token) {
    try {
      SignedJWT signed = SignedJWT.parse(token);
      JWKSet keys = provider.keys(signed.getHeader().getKeyID());
      JWTClaimsSet claims = processor.process(signed, new JWKSecurityContext(keys.getKeys()));
      Date notBefore = claims.getNotBeforeTime();
      var checked =
          new Checked(
              keys,
              new Claims(
                  mapping.identify(
                      Json.MAPPER.valueToTree(claims.toJSONObject()),
                      claims.getExpirationTime().toInstant()),
                  notBefore == null ? Instant.MIN : notBefore.toInstant().minus(SKEW)));
      return new Opened(checked, claims);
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

  private static ByteBuffer digest(String token) {
    try {
      return ByteBuffer.wrap(
          MessageDigest.getInstance("SHA-256").digest(token.getBytes(StandardCharsets.UTF_8)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
