package dev.unpick.node.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.nimbusds.jose.EncryptionMethod;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWEAlgorithm;
import com.nimbusds.jose.JWEHeader;
import com.nimbusds.jose.JWEObject;
import com.nimbusds.jose.Payload;
import com.nimbusds.jose.crypto.DirectDecrypter;
import com.nimbusds.jose.crypto.DirectEncrypter;
import java.nio.file.Path;
import java.text.ParseException;
import java.util.Optional;

/** Encrypts what the cluster has to store, and its backup must not give away. Thread-safe. */
public final class Sealer {
  private static final String PREFIX = "sealed:";

  private final byte[] key;

  public Sealer(Path secrets) {
    this(secrets, "stored secrets");
  }

  /** What is sealed for one purpose cannot be opened for another. */
  Sealer(Path secrets, String purpose) {
    key = new Hmac(KeyRing.peerSecret(secrets).getBytes(UTF_8)).of(purpose.getBytes(UTF_8));
  }

  public static boolean isSealed(String text) {
    return text.startsWith(PREFIX);
  }

  public String seal(String text) {
    var sealed =
        new JWEObject(new JWEHeader(JWEAlgorithm.DIR, EncryptionMethod.A256GCM), new Payload(text));
    try {
      sealed.encrypt(new DirectEncrypter(key));
    } catch (JOSEException e) {
      throw new IllegalStateException(e);
    }
    return PREFIX + sealed.serialize();
  }

  /** Empty if it was sealed with other secrets. Release 0.5.0 stored such texts as they are. */
  public Optional<String> open(String stored) {
    if (!isSealed(stored)) {
      return Optional.of(stored);
    }
    try {
      JWEObject sealed = JWEObject.parse(stored.substring(PREFIX.length()));
      sealed.decrypt(new DirectDecrypter(key));
      return Optional.of(sealed.getPayload().toString());
    } catch (ParseException | JOSEException _) {
      return Optional.empty();
    }
  }
}
