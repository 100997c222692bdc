package dev.unpick.node.signon;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.OctetKeyPair;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jwt.SignedJWT;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Signature;
import java.security.spec.X509EncodedKeySpec;
import java.util.Base64;

/** Finds which of a provider's public keys fits a token's signature. */
final class Signatures {
  /** The 12 bytes before an Ed25519 key in its X.509 form, in Base64. */
  private static final String ED25519_PREFIX = "MCowBQYDK2VwAyEA";

  private Signatures() {}

  static JWK signerOf(SignedJWT token, JWKSet keys) throws JOSEException {
    JWSHeader header = token.getHeader();
    if (JWSAlgorithm.Family.SIGNATURE.contains(header.getAlgorithm())
        && header.getCriticalParams() == null) {
      for (JWK key : new JWKSelector(JWKMatcher.forJWSHeader(header)).select(keys)) {
        if (hasSigned(key, token)) {
          return key;
        }
      }
    }
    throw new JOSEException("Its signature fits none of the provider's keys");
  }

  private static boolean hasSigned(JWK key, SignedJWT token) throws JOSEException {
    return switch (key) {
      case RSAKey rsa -> token.verify(new RSASSAVerifier(rsa));
      case ECKey ec -> token.verify(new ECDSAVerifier(ec));
      case OctetKeyPair pair when pair.getCurve().equals(Curve.Ed25519) -> fitsEd25519(pair, token);
      default -> false;
    };
  }

  /** Nimbus would need a further library for what the JDK can do. */
  private static boolean fitsEd25519(OctetKeyPair key, SignedJWT token) throws JOSEException {
    try {
      byte[] encoded = Base64.getUrlDecoder().decode(ED25519_PREFIX + key.getX());
      Signature check = Signature.getInstance("Ed25519");
      check.initVerify(
          KeyFactory.getInstance("Ed25519").generatePublic(new X509EncodedKeySpec(encoded)));
      check.update(token.getSigningInput());
      return check.verify(token.getSignature().decode());
    } catch (GeneralSecurityException e) {
      throw new JOSEException(e.getMessage(), e);
    }
  }
}
