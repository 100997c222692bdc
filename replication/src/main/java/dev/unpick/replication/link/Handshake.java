package dev.unpick.replication.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HexFormat;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Both ends prove that they know the cluster secret, without sending it. They link only if their
 * clocks roughly agree: a node that started in the future would otherwise come to lead, and expire
 * history and idempotency keys for good.
 *
 * <pre>
 * listener: version, challenge, its times, its secret's suffix
 * dialer:   its name, the listener's name, lane, challenge, HMAC of all of the above
 * listener: HMAC of all of the above
 * </pre>
 */
final class Handshake {
  private static final String PROTOCOL = "unpick-link-";
  static final String VERSION = PROTOCOL + 7;
  private static final String OTHER_RELEASE =
      "it runs another release of Unpick. If a node has missed an `unpick upgrade`, `unpick status`"
          + " says why it does not follow. From 0.6.0 or earlier, an upgrade takes one full stop:"
          + " stop every node, and then start them all on the new release";
  private static final String OTHER_RESTORE =
      "it is of another restore. Empty the data folder of the node that was not restored, and"
          + " start it while a restored one runs";
  private static final String ALGORITHM = "HmacSHA256";
  private static final int MAX_CLOCK_GAP_MINUTES = 10;

  /**
   * In seconds. A node's time lags the system's after its machine was suspended. It is sound all
   * the same, so another's is too far ahead only if it is ahead of both.
   */
  private record Times(long node, long system) {
    boolean isFarAheadOf(Times other) {
      return node - Math.max(other.node, other.system) > MAX_CLOCK_GAP_MINUTES * 60;
    }
  }

  final PeerClocks peerClocks = new PeerClocks(System::nanoTime);

  private final SecureRandom random = new SecureRandom();
  private final String self;
  private final String secret;
  private final String suffix;
  private final SecretKeySpec key;
  private final InstantSource clock;

  Handshake(String self, String secret, String suffix, InstantSource clock) {
    this.secret = secret;
    this.suffix = suffix;
    this.clock = clock;
    this.self = self;
    this.key = new SecretKeySpec((secret + suffix).getBytes(UTF_8), ALGORITHM);
  }

  void listen(Connection connection, BiConsumer<String, Lane> proved) {
    Times own = times();
    String greeting =
        VERSION + " " + challenge() + " " + own.node() + " " + own.system() + " " + suffix;
    connection.expectHandshake(
        frame -> {
          String hello = new String(frame.body(), UTF_8);
          String[] words = hello.split(" ", -1);
          if (words.length != 5
              || !same(words[4], sign(greeting, hello.substring(0, hello.lastIndexOf(' '))))) {
            connection.close("it does not know the cluster secret, or is of another restore");
          } else if (!words[1].equals(self)) {
            connection.close(words[0] + " expected " + words[1] + " at this address");
          } else {
            write(connection, sign(greeting, hello));
            proved.accept(words[0], Lane.valueOf(words[2]));
          }
        });
    write(connection, greeting);
  }

  void dial(Connection connection, String peer, Lane lane, Runnable proved) {
    expectGreeting(
        connection,
        (greeting, theirs) -> {
          if (theirs.equals(suffix)) {
            answer(connection, greeting, peer, lane, proved);
          } else {
            connection.close(OTHER_RESTORE);
          }
        });
  }

  /** Gives the listener's suffix, once that has proved the secret. Nothing may be sent then. */
  void probe(Connection connection, String peer, Consumer<String> proved) {
    expectGreeting(
        connection,
        (greeting, theirs) ->
            new Handshake(self, secret, theirs, clock)
                .answer(connection, greeting, peer, Lane.BACKUP, () -> proved.accept(theirs)));
  }

  /** Gives it with its suffix. */
  private static void expectGreeting(Connection connection, BiConsumer<String, String> next) {
    connection.expectHandshake(
        first -> {
          String greeting = new String(first.body(), UTF_8);
          if (greeting.startsWith(VERSION + " ")) {
            String[] words = greeting.split(" ", -1);
            next.accept(greeting, words.length > 4 ? words[4] : "");
          } else {
            connection.close(
                greeting.startsWith(PROTOCOL) ? OTHER_RELEASE : "it is not a node of Unpick");
          }
        });
  }

  private void answer(
      Connection connection, String greeting, String peer, Lane lane, Runnable proved) {
    String claim = String.join(" ", self, peer, lane.name(), challenge());
    String hello = claim + " " + sign(greeting, claim);
    connection.expectHandshake(
        second -> {
          String objection =
              same(new String(second.body(), UTF_8), sign(greeting, hello))
                  ? judgeClock(peer, greeting)
                  : "it does not know the cluster secret";
          if (objection == null) {
            proved.run();
          } else {
            connection.close(objection);
          }
        });
    write(connection, hello);
  }

  private @Nullable String judgeClock(String peer, String greeting) {
    String[] words = greeting.split(" ", -1);
    var theirs = new Times(Long.parseLong(words[2]), Long.parseLong(words[3]));
    Times own = times();
    boolean isAhead = theirs.isFarAheadOf(own);
    boolean isFar = isAhead || own.isFarAheadOf(theirs);
    peerClocks.saw(
        peer, Instant.ofEpochSecond(theirs.system), !isFar, Instant.ofEpochSecond(own.system));
    return isFar
        ? "its clock is over %d minutes %s this node's. Set the wrong one, and restart its node"
            .formatted(MAX_CLOCK_GAP_MINUTES, isAhead ? "ahead of" : "behind")
        : null;
  }

  private Times times() {
    return new Times(clock.instant().getEpochSecond(), Instant.now().getEpochSecond());
  }

  private String challenge() {
    byte[] bytes = new byte[16];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private String sign(String greeting, String text) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
      return HexFormat.of().formatHex(mac.doFinal((greeting + "\n" + text).getBytes(UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every JDK has " + ALGORITHM, e);
    }
  }

  private static boolean same(String first, String second) {
    return MessageDigest.isEqual(first.getBytes(UTF_8), second.getBytes(UTF_8));
  }

  private static void write(Connection connection, String text) {
    connection.write(new Frame(Frame.HANDSHAKE, text.getBytes(UTF_8)).encode());
  }
}
