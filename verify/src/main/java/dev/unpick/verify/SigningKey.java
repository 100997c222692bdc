package dev.unpick.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.node.auth.SecretFiles;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.util.Objects;
import org.bouncycastle.crypto.params.AsymmetricKeyParameter;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.crypto.params.Ed25519PublicKeyParameters;
import org.bouncycastle.crypto.util.PrivateKeyFactory;
import org.bouncycastle.crypto.util.PublicKeyFactory;
import org.bouncycastle.crypto.util.SubjectPublicKeyInfoFactory;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/** A verifier's own Ed25519 key, in the PEM files that OpenSSL reads and writes. */
public final class SigningKey {
  private final Ed25519PrivateKeyParameters secret;

  private interface Parser {
    AsymmetricKeyParameter parse(byte[] encoded) throws IOException;
  }

  private SigningKey(Ed25519PrivateKeyParameters secret) {
    this.secret = secret;
  }

  public static SigningKey read(Path file) throws IOException {
    return new SigningKey(
        parse(
            file,
            PrivateKeyFactory::createKey,
            Ed25519PrivateKeyParameters.class,
            "an unencrypted Ed25519 private key"));
  }

  /** Makes the key unless it exists, and writes its public half. */
  public static SigningKey readOrCreate(Path file, Path publicFile)
      throws IOException, GeneralSecurityException {
    if (!Files.exists(file)) {
      SecretFiles.create(
          file,
          pem(
              "PRIVATE KEY",
              KeyPairGenerator.getInstance("Ed25519").generateKeyPair().getPrivate().getEncoded()));
    }
    SigningKey key = read(file);
    Files.writeString(publicFile, pem("PUBLIC KEY", encode(key.secret.generatePublicKey())));
    return key;
  }

  /** The SHA-256 of the public half. */
  String fingerprint() throws IOException {
    return SignedReport.sha256(encode(secret.generatePublicKey()));
  }

  byte[] sign(byte[] text) {
    var signature = new byte[Ed25519.SIGNATURE_SIZE];
    secret.sign(Ed25519.Algorithm.Ed25519, null, text, 0, text.length, signature, 0);
    return signature;
  }

  static boolean hasSigned(Path publicFile, byte[] text, byte[] signature) throws IOException {
    var key =
        parse(
            publicFile,
            PublicKeyFactory::createKey,
            Ed25519PublicKeyParameters.class,
            "an Ed25519 public key");
    return signature.length == Ed25519.SIGNATURE_SIZE
        && key.verify(Ed25519.Algorithm.Ed25519, null, text, 0, text.length, signature, 0);
  }

  private static byte[] encode(Ed25519PublicKeyParameters key) throws IOException {
    return SubjectPublicKeyInfoFactory.createSubjectPublicKeyInfo(key).getEncoded();
  }

  private static <T> T parse(Path file, Parser parser, Class<T> type, String what)
      throws IOException {
    String text = new String(SignedReport.readSmall(file), UTF_8);
    try (var pem = new PemReader(new StringReader(text))) {
      return type.cast(parser.parse(Objects.requireNonNull(pem.readPemObject()).getContent()));
    } catch (IOException | RuntimeException e) {
      throw new VerifyException("%s is not %s in PEM".formatted(file, what), e);
    }
  }

  private static String pem(String type, byte[] content) throws IOException {
    var text = new StringWriter();
    try (var pem = new PemWriter(text)) {
      pem.writeObject(new PemObject(type, content));
    }
    return text.toString();
  }
}
