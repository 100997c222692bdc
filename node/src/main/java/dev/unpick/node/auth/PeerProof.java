package dev.unpick.node.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.client.RefusedException;
import dev.unpick.model.Json;
import dev.unpick.model.api.Problem;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;

/**
 * Shows that an order comes from somebody who holds the nodes' own secret. An operator's token
 * alone must not add a node or code, which could do all that a node can.
 */
public final class PeerProof {
  /** To copy the stores and the jars. */
  public static final List<String> COPYING = List.of("cut");

  private PeerProof() {}

  /** The words say what is ordered, so that the proof is good for nothing else. */
  public static String of(Path secrets, List<String> words) {
    var hmac = new Hmac(KeyRing.peerSecret(secrets).getBytes(UTF_8));
    return HexFormat.of().formatHex(hmac.of(Json.write(words).getBytes(UTF_8)));
  }

  public static void require(Path secrets, List<String> words, String proof) {
    if (!MessageDigest.isEqual(of(secrets, words).getBytes(UTF_8), proof.getBytes(UTF_8))) {
      throw new RefusedException(Problem.FORBIDDEN, "This needs the cluster's own peers.secret");
    }
  }

  public static List<String> joining(String node, String host, int port) {
    return List.of("join", node, host, Integer.toString(port));
  }

  public static List<String> uploading(long release, long offset, String bytes) {
    return List.of("upload", Long.toString(release), Long.toString(offset), bytes);
  }

  public static List<String> deploying(long release, String file) {
    return List.of("deploy", Long.toString(release), file);
  }
}
