package dev.unpick.node.auth;

import static java.util.Objects.requireNonNullElse;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jose.jwk.OctetSequenceKey;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.unpick.client.RefusedException;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Problem;
import java.text.ParseException;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Mints and verifies one cluster's tokens, which are JWTs signed with HS256. Thread-safe. */
@SuppressWarnings("JavaUtilDate") // Nimbus takes and gives dates.
public final class Tokens {
  public static final int MAX_CHARS = 8192;

  /** About 30 MB of ordinary tokens. When it is full the cache starts again. */
  private static final long MAX_CACHED_CHARS = 16_000_000;

  private final String cluster;
  private final KeyRing ring;
  private final Map<String, Claims> verified = new ConcurrentHashMap<>();
  private long cachedChars;

  private record Claims(Identity identity, Instant notBefore) {}

  public Tokens(String cluster, KeyRing ring) {
    this.cluster = cluster;
    this.ring = ring;
  }

  public String mint(Identity identity) {
    List<String> via = identity.caller().via();
    var claims =
        new JWTClaimsSet.Builder()
            .audience(cluster)
            .subject(identity.principal())
            .expirationTime(Date.from(identity.expires()))
            // Only operators need it, and every byte of the others travels with each write.
            .issueTime(identity.role() == Role.OPERATOR ? new Date() : null)
            .claim("role", identity.role().toString())
            .claim(
                "scope",
                identity.scope().equals(Scope.EVERYTHING) ? null : identity.scope().toString())
            .claim("via", via.isEmpty() ? null : via);
    OctetSequenceKey key = ring.keys().getLast();
    var token =
        new SignedJWT(
            new JWSHeader.Builder(JWSAlgorithm.HS256).keyID(key.getKeyID()).build(),
            claims.build());
    try {
      token.sign(new MACSigner(key));
    } catch (JOSEException e) {
      throw new IllegalStateException(e);
    }
    String text = token.serialize();
    if (text.length() > MAX_CHARS) {
      throw new IllegalArgumentException(
          "The token would be longer than " + MAX_CHARS + " characters");
    }
    return text;
  }

  /** Throws a {@link RefusedException} unless the token is this cluster's and valid now. */
  public Identity verify(String token, Instant now) {
    Claims claims = verified.get(token);
    if (claims == null) {
      claims = decode(token);
      remember(token, claims);
    }
    if (now.isBefore(claims.notBefore())) {
      throw refuse("is not valid before " + claims.notBefore());
    }
    Identity identity = claims.identity();
    if (!now.isBefore(identity.expires())) {
      throw refuse("expired at " + identity.expires());
    }
    return identity;
  }

  /** When a token that has been verified was made, or the distant past if it does not say. */
  public Instant madeAt(String token) {
    try {
      Date made = SignedJWT.parse(token).getJWTClaimsSet().getIssueTime();
      return made == null ? Instant.EPOCH : made.toInstant();
    } catch (ParseException e) {
      throw refuse("is malformed: " + e.getMessage());
    }
  }

  /** Names the cluster, key and principal that a token claims, without verifying it. */
  public static String claimant(String token) {
    try {
      SignedJWT jwt = SignedJWT.parse(token);
      JWTClaimsSet claims = jwt.getJWTClaimsSet();
      return claims.getAudience() + " " + jwt.getHeader().getKeyID() + " " + claims.getSubject();
    } catch (ParseException e) {
      throw refuse("is malformed: " + e.getMessage());
    }
  }

  private synchronized void remember(String token, Claims claims) {
    cachedChars += token.length();
    if (cachedChars > MAX_CACHED_CHARS) {
      verified.clear();
      cachedChars = token.length();
    }
    verified.put(token, claims);
  }

  private Claims decode(String token) {
    if (token.length() > MAX_CHARS) {
      throw refuse("is longer than " + MAX_CHARS + " characters");
    }
    try {
      SignedJWT jwt = SignedJWT.parse(token);
      OctetSequenceKey key =
          ring.find(requireNonNullElse(jwt.getHeader().getKeyID(), ""))
              .orElseThrow(
                  () -> refuse("was signed with a key that is retired, or is another cluster's"));
      if (!jwt.getHeader().getAlgorithm().equals(JWSAlgorithm.HS256)
          || !jwt.verify(new MACVerifier(key))) {
        throw refuse("has a wrong signature");
      }
      JWTClaimsSet claims = jwt.getJWTClaimsSet();
      Date notBefore = claims.getNotBeforeTime();
      return new Claims(identity(claims), notBefore == null ? Instant.MIN : notBefore.toInstant());
    } catch (RefusedException e) {
      throw e;
    } catch (ParseException | JOSEException | RuntimeException e) {
      // Nimbus lets some malformed headers through as unchecked exceptions.
      throw refuse("is malformed: " + e.getMessage());
    }
  }

  private Identity identity(JWTClaimsSet claims) throws ParseException {
    if (!claims.getAudience().contains(cluster)) {
      throw refuse("is for " + claims.getAudience() + ", and this cluster is " + cluster);
    }
    String role = claims.getStringClaim("role");
    if (claims.getSubject() == null || role == null || claims.getExpirationTime() == null) {
      throw refuse("needs the claims sub, role and exp");
    }
    String scope = claims.getStringClaim("scope");
    List<String> via = requireNonNullElse(claims.getStringListClaim("via"), List.of());
    return new Identity(
        new Caller(claims.getSubject(), List.copyOf(via)),
        Role.parse(role),
        scope == null ? Scope.EVERYTHING : Scope.parse(scope),
        claims.getExpirationTime().toInstant());
  }

  private static RefusedException refuse(String why) {
    return new RefusedException(Problem.UNAUTHENTICATED, "The token " + why);
  }
}
