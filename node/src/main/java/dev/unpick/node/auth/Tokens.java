package dev.unpick.node.auth;

import static dev.unpick.node.auth.TokenReader.refuse;
import static java.util.Objects.requireNonNullElse;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.jwk.OctetSequenceKey;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.unpick.client.RefusedException;
import dev.unpick.model.api.Labels;
import dev.unpick.model.api.Problem;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Mints and verifies one cluster's tokens, which are JWTs signed with HS256. Thread-safe. */
@SuppressWarnings("JavaUtilDate") // Nimbus takes and gives dates.
public final class Tokens {
  public static final int MAX_CHARS = 8192;

  private static final Duration CLOCKS_AGREE = Duration.ofSeconds(5);

  /**
   * Enough for a few busy principals. Among very many, finding a token in a large table would cost
   * about as much as reading it again.
   */
  private static final int RECENT_TOKENS = 512;

  private final String cluster;
  private final KeyRing ring;
  private final TokenReader reader;
  private final @Nullable ExternalTokens external;

  /** Threads may race: the entries are immutable, and any of them will do. */
  private final @Nullable Verified[] recent = new Verified[RECENT_TOKENS];

  private record Verified(String token, TokenReader.Claims claims) {}

  public Tokens(String cluster, KeyRing ring) {
    this(cluster, ring, null);
  }

  Tokens(String cluster, KeyRing ring, @Nullable ExternalTokens external) {
    this.external = external;
    this.cluster = cluster;
    this.ring = ring;
    reader = new TokenReader(cluster, ring);
  }

  public String mint(Identity identity) {
    // Only operators need a date, and every byte of the others travels with each write.
    return mint(identity, ring.keys().getLast(), identity.role() == Role.OPERATOR, null);
  }

  /** For somebody who does not hold the keys, and so must not pass for {@link #madeAt} now. */
  public String mintUndated(Identity identity) {
    return mint(identity, ring.keys().getLast(), false, null);
  }

  /** A grant has the key of the token that asked for it, so that retiring that key ends both. */
  public String mintGrant(Identity delegate, String callersToken) {
    TokenReader.Claims callers = claimsOf(callersToken);
    return mint(delegate, callers.key(), false, callers.providersKey());
  }

  private String mint(
      Identity identity, OctetSequenceKey key, boolean dated, @Nullable String providersKey) {
    List<String> via = Labels.without(identity.caller().via());
    List<String> labels = identity.labels();
    var claims =
        new JWTClaimsSet.Builder()
            .audience(cluster)
            .subject(identity.principal())
            .expirationTime(Date.from(identity.expires()))
            .issueTime(dated ? new Date() : null)
            .claim("role", identity.role().toString())
            .claim(
                "scope",
                identity.scope().equals(Scope.EVERYTHING) ? null : identity.scope().toString())
            .claim("pkey", providersKey)
            .claim("via", via.isEmpty() ? null : via)
            .claim("labels", labels.isEmpty() ? null : labels);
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
    return verify(token, now, now, null);
  }

  /**
   * The same by several clocks, any of which may be the wrong one. If they disagree about the
   * token, the refusal is one that another node may not repeat.
   */
  Identity verify(String token, Instant now, Instant systemNow, @Nullable Instant othersNow) {
    TokenReader.Claims claims = claimsOf(token);
    String fault = faultAt(claims, now);
    String systemFault = faultAt(claims, systemNow);
    if (othersNow != null && (faultAt(claims, othersNow) == null) != (fault == null)) {
      throw new RefusedException(
          Problem.UNAVAILABLE,
          ("This node cannot tell whether the token is valid: its time is %s, and that of most"
                  + " nodes is %s. Set the wrong clocks right, and restart their nodes")
              .formatted(now, othersNow));
    }
    if (fault == null && systemFault == null) {
      return claims.identity();
    }
    if ((fault == null || systemFault == null)
        && Duration.between(now, systemNow).abs().compareTo(CLOCKS_AGREE) > 0) {
      throw new RefusedException(
          Problem.UNAVAILABLE,
          ("This node cannot tell whether the token %s: its time is %s, and its machine's is %s."
                  + " Set the machine's clock right, and restart the node if they still differ")
              .formatted(requireNonNullElse(fault, systemFault), now, systemNow));
    }
    throw refuse(requireNonNullElse(fault, systemFault));
  }

  private static @Nullable String faultAt(TokenReader.Claims claims, Instant now) {
    if (now.isBefore(claims.notBefore())) {
      return "is not valid before " + claims.notBefore();
    }
    Instant expires = claims.identity().expires();
    return now.isBefore(expires) ? null : "expired at " + expires;
  }

  /** Whether one of these keys has signed a token, however long ago. */
  public boolean hasSigned(String token) {
    try {
      var _ = reader.read(token);
      return true;
    } catch (RefusedException _) {
      return false;
    }
  }

  /** When a holder of the keys made a verified token, or else the distant past. */
  public Instant madeAt(String token) {
    try {
      Date made = SignedJWT.parse(token).getJWTClaimsSet().getIssueTime();
      return made == null || ExternalTokens.mayInclude(token) ? Instant.EPOCH : made.toInstant();
    } catch (ParseException e) {
      throw refuse("is malformed: " + e.getMessage());
    }
  }

  /** The same for all of a principal's tokens, whichever key has signed them. */
  public record Claimant(List<String> clusters, String principal) {}

  /** Whose a token claims to be, without verifying it. */
  public static Claimant claimant(String token) {
    try {
      JWTClaimsSet claims = SignedJWT.parse(token).getJWTClaimsSet();
      return new Claimant(claims.getAudience(), String.valueOf(claims.getSubject()));
    } catch (ParseException e) {
      throw refuse("is malformed: " + e.getMessage());
    }
  }

  private TokenReader.Claims claimsOf(String token) {
    if (token.length() > MAX_CHARS) {
      throw refuse("is longer than " + MAX_CHARS + " characters");
    }
    if (external != null && ExternalTokens.mayInclude(token)) {
      ExternalTokens.Claims claims = external.read(token.strip());
      return new TokenReader.Claims(
          claims.identity(), claims.notBefore(), ring.keys().getLast(), claims.signer());
    }
    int hash = token.hashCode();
    Verified known = recent[hash & (RECENT_TOKENS - 1)];
    // The hashes first, so that the time taken does not show how much of a guess is right.
    if (known == null || known.token.hashCode() != hash || !known.token.equals(token)) {
      known = new Verified(token, reader.read(token.strip()));
      recent[hash & (RECENT_TOKENS - 1)] = known;
    }
    String providersKey = known.claims.providersKey();
    if (providersKey != null && (external == null || !external.hasKey(providersKey))) {
      throw refuse("was granted under a key that the provider has retired");
    }
    return known.claims;
  }
}
