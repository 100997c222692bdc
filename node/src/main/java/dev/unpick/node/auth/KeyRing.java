package dev.unpick.node.auth;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.OctetSequenceKey;
import com.nimbusds.jose.jwk.gen.OctetSequenceKeyGenerator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A cluster's signing keys, oldest first, kept as a JWK set. The newest signs tokens. The oldest
 * signs receipts, since it is the one that every node has while a rotation spreads.
 */
public record KeyRing(List<OctetSequenceKey> keys) {
  private static final String FILE = "keys.json";
  private static final String PEER_FILE = "peers.secret";
  private static final int KEY_BITS = 256;

  public static KeyRing open(Path secrets) {
    return parse(secrets, read(secrets));
  }

  static String read(Path secrets) {
    Path file = secrets.resolve(FILE);
    try {
      return Files.readString(file);
    } catch (NoSuchFileException e) {
      throw new IllegalArgumentException(
          "There are no keys at %s. Make them once with `unpick secrets create`, and give every machine the same"
              .formatted(file),
          e);
    } catch (IOException e) {
      throw unreadable(secrets, e);
    }
  }

  static KeyRing parse(Path secrets, String text) {
    try {
      List<JWK> keys = JWKSet.parse(text).getKeys();
      if (keys.isEmpty() || !keys.stream().allMatch(KeyRing::isUsable)) {
        throw new ParseException("each key must be symmetric, with an id and 256 bits or more", 0);
      }
      return new KeyRing(keys.stream().map(JWK::toOctetSequenceKey).toList());
    } catch (ParseException e) {
      throw unreadable(secrets, e);
    }
  }

  private static IllegalArgumentException unreadable(Path secrets, Exception cause) {
    return new IllegalArgumentException(
        "Cannot read the keys at " + secrets.resolve(FILE) + ": " + cause.getMessage(), cause);
  }

  public static KeyRing createIfMissing(Path secrets) {
    if (!Files.exists(secrets)) {
      // By default the folder lies beside the cluster file, which is often in a repository.
      createIfMissing(secrets.resolve(".gitignore"), "*\n");
    }
    createIfMissing(secrets.resolve(PEER_FILE), generate().getKeyValue() + "\n");
    createIfMissing(secrets.resolve(FILE), text(List.of(generate())));
    return open(secrets);
  }

  /** What nodes prove to each other that they know. It signs nothing that clients hold. */
  public static String peerSecret(Path secrets) {
    Path file = secrets.resolve(PEER_FILE);
    try {
      return Files.readString(file).strip();
    } catch (IOException e) {
      throw new IllegalArgumentException("Cannot read the nodes' shared secret at " + file, e);
    }
  }

  private static void createIfMissing(Path file, String text) {
    try {
      if (!Files.exists(file)) {
        SecretFiles.create(file, text);
      }
    } catch (FileAlreadyExistsException _) {
      // Another process won, and its keys are the cluster's.
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write " + file, e);
    }
  }

  /** Adds a key for new tokens. Tokens that the older keys signed stay valid. */
  public static KeyRing rotate(Path secrets) {
    var keys = new ArrayList<>(open(secrets).keys);
    keys.add(generate());
    return save(secrets, keys);
  }

  /** Ends every token and receipt but the newest key's. A leak takes all the keys in the file. */
  public static KeyRing retireOlder(Path secrets) {
    List<OctetSequenceKey> keys = open(secrets).keys;
    if (keys.size() == 1) {
      throw new IllegalArgumentException("There is only one key. Rotate before you retire it");
    }
    return save(secrets, List.of(keys.getLast()));
  }

  Optional<OctetSequenceKey> find(String id) {
    return keys.stream().filter(key -> key.getKeyID().equals(id)).findFirst();
  }

  private static boolean isUsable(JWK key) {
    return key instanceof OctetSequenceKey && key.getKeyID() != null && key.size() >= KEY_BITS;
  }

  private static KeyRing save(Path secrets, List<OctetSequenceKey> keys) {
    try {
      SecretFiles.replace(secrets.resolve(FILE), text(keys));
      return new KeyRing(List.copyOf(keys));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write keys in " + secrets, e);
    }
  }

  private static String text(List<OctetSequenceKey> keys) {
    return new JWKSet(List.<JWK>copyOf(keys)).toString(false) + "\n";
  }

  private static OctetSequenceKey generate() {
    try {
      String id = HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextInt());
      return new OctetSequenceKeyGenerator(KEY_BITS).keyID(id).generate();
    } catch (JOSEException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The keys' ids, and nothing secret. */
  @Override
  public String toString() {
    return keys.stream().map(JWK::getKeyID).toList().toString();
  }
}
