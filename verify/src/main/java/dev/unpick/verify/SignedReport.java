package dev.unpick.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.model.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import org.bouncycastle.jcajce.provider.digest.SHA256;

/**
 * A verification as a file of JSON. The signature of its bytes lies beside it.
 *
 * @param verifier the release that made it
 * @param signer the SHA-256 of the public key
 */
public record SignedReport(
    int format,
    String verifier,
    String signedAt,
    String signer,
    String cluster,
    String source,
    Verification verification) {
  private static final int FORMAT = 1;
  private static final int MOST_BYTES = 16 << 20;

  public static SignedReport of(VerifyRun.Outcome outcome, String verifier, SigningKey key)
      throws IOException {
    return new SignedReport(
        FORMAT,
        verifier,
        Instant.now().truncatedTo(ChronoUnit.SECONDS).toString(),
        key.fingerprint(),
        outcome.cluster(),
        outcome.source(),
        outcome.verification());
  }

  public static Path signatureOf(Path report) {
    return report.resolveSibling(report.getFileName() + ".sig");
  }

  /** Replaces neither file. Returns the SHA-256 of the report. */
  public String write(Path file, SigningKey key) throws IOException {
    byte[] text =
        (Json.escapeSurrogates(
                    Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this))
                + "\n")
            .getBytes(UTF_8);
    Files.write(file, text, StandardOpenOption.CREATE_NEW);
    Files.write(signatureOf(file), key.sign(text), StandardOpenOption.CREATE_NEW);
    return sha256(text);
  }

  /** Throws a {@link VerifyException} unless the owner of the key has signed just these bytes. */
  public static SignedReport read(Path file, Path publicKey) throws IOException {
    byte[] text = readSmall(file);
    if (!SigningKey.hasSigned(publicKey, text, readSmall(signatureOf(file)))) {
      throw new VerifyException(
          "%s was changed, or was not signed with the key of %s".formatted(file, publicKey));
    }
    return Json.read(new String(text, UTF_8), SignedReport.class);
  }

  static byte[] readSmall(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(MOST_BYTES + 1);
      if (bytes.length > MOST_BYTES) {
        throw new VerifyException(file + " is too large for a report, a signature or a key");
      }
      return bytes;
    }
  }

  static String sha256(byte[] bytes) {
    return HexFormat.of().formatHex(new SHA256.Digest().digest(bytes));
  }
}
