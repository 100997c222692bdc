package dev.unpick.node.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.jwk.OctetSequenceKey;
import com.nimbusds.jose.util.Base64URL;
import dev.unpick.client.RefusedException;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Problem;
import dev.unpick.model.json.JsonScanner;
import java.security.MessageDigest;
import java.text.ParseException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks a token's signature, and only then reads its claims. With many principals most writes
 * bring a token that is not cached, so a header, which they share, is parsed only once.
 * Thread-safe.
 */
final class TokenReader {
  private static final int MAX_HEADERS = 64;

  private final String cluster;
  private final KeyRing ring;

  /** Only headers that have come with a right signature. */
  private final Map<String, Key> byHeader = new ConcurrentHashMap<>();

  /** The provider's key, by its thumbprint, has signed this token or one that it was granted by. */
  record Claims(
      Identity identity, Instant notBefore, OctetSequenceKey key, @Nullable String providersKey) {}

  private record Key(OctetSequenceKey key, Hmac hmac) {}

  TokenReader(String cluster, KeyRing ring) {
    this.cluster = cluster;
    this.ring = ring;
  }

  /** Throws a {@link RefusedException} unless this cluster signed it. Its times are not checked. */
  Claims read(String token) {
    try {
      return signedClaims(token);
    } catch (RefusedException e) {
      throw e;
    } catch (JsonScanner.Unexpected _) {
      throw refuse("is malformed: its claims are not JSON of the right types");
    } catch (ParseException | RuntimeException e) {
      // Nimbus lets some malformed headers through as unchecked exceptions.
      throw refuse("is malformed: " + e.getMessage());
    }
  }

  private Claims signedClaims(String token) throws ParseException {
    int claimsAt = token.indexOf('.') + 1;
    int signedUntil = token.lastIndexOf('.');
    if (claimsAt > signedUntil || claimsAt == 0) {
      throw refuse("is malformed: it must have three parts, with dots between them");
    }
    String header = token.substring(0, claimsAt - 1);
    Key known = byHeader.get(header);
    Key key = known == null ? keyOf(header) : known;
    Base64.Decoder base64 = Base64.getUrlDecoder();
    if (!MessageDigest.isEqual(
        key.hmac.of(token.substring(0, signedUntil).getBytes(UTF_8)),
        base64.decode(token.substring(signedUntil + 1)))) {
      throw refuse("has a wrong signature");
    }
    if (known == null && byHeader.size() < MAX_HEADERS) {
      byHeader.put(header, key);
    }
    var json = new String(base64.decode(token.substring(claimsAt, signedUntil)), UTF_8);
    return claims(new JsonScanner(json), key.key);
  }

  private Key keyOf(String encoded) throws ParseException {
    JWSHeader header = JWSHeader.parse(new Base64URL(encoded));
    OctetSequenceKey key =
        ring.find(requireNonNullElse(header.getKeyID(), ""))
            .orElseThrow(
                () -> refuse("was signed with a key that is retired, or is another cluster's"));
    if (!header.getAlgorithm().equals(JWSAlgorithm.HS256)
        || header.getCriticalParams() != null
        || !header.isBase64URLEncodePayload()) {
      throw refuse("has a wrong signature");
    }
    return new Key(key, new Hmac(key.toByteArray()));
  }

  private Claims claims(JsonScanner in, OctetSequenceKey key) {
    List<String> audience = List.of();
    List<String> via = List.of();
    List<String> labels = List.of();
    String subject = null;
    String role = null;
    String providersKey = null;
    Scope scope = Scope.EVERYTHING;
    @Nullable Instant expires = null;
    Instant notBefore = Instant.MIN;
    for (in.beginObject(); in.hasMember(); ) {
      String name = in.name();
      if (!in.takeNull()) {
        switch (name) {
          case "aud" -> audience = in.peek() == '"' ? List.of(in.string()) : strings(in);
          case "sub" -> subject = in.isAtWhole() ? in.raw() : in.string();
          case "role" -> role = in.string();
          case "scope" -> scope = Scope.parse(in.string());
          case "via" -> via = strings(in);
          case "labels" -> labels = strings(in);
          case "pkey" -> providersKey = in.string();
          case "exp" -> expires = time(in);
          case "nbf" -> notBefore = time(in);
          default -> in.skip();
        }
      }
    }
    JsonScanner.require(in.isAtEnd());
    if (!audience.contains(cluster)) {
      throw refuse("is for " + audience + ", and this cluster is " + cluster);
    }
    if (subject == null || role == null || expires == null) {
      throw refuse("needs the claims sub, role and exp");
    }
    var identity = new Identity(new Caller(subject, via), Role.parse(role), scope, expires);
    return new Claims(
        labels.isEmpty() ? identity : identity.labelled(labels), notBefore, key, providersKey);
  }

  private static List<String> strings(JsonScanner in) {
    var strings = new ArrayList<String>();
    for (in.beginArray(); in.hasElement(); ) {
      strings.add(in.string());
    }
    return List.copyOf(strings);
  }

  private static Instant time(JsonScanner in) {
    return Instant.ofEpochSecond(in.isAtWhole() ? in.whole() : (long) in.decimal().doubleValue());
  }

  static RefusedException refuse(String why) {
    return new RefusedException(Problem.UNAUTHENTICATED, "The token " + why);
  }
}
