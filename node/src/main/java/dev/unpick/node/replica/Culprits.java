package dev.unpick.node.replica;

import dev.unpick.core.Piece;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.node.services.Fuel;
import dev.unpick.replication.disk.Durable;
import dev.unpick.replication.link.Links;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The code and inputs that have stuck a thread, here or on another node. They fail without running,
 * so the next leader puts a call or a replay to a person, and does not get stuck too. A node tells
 * the others of its own, and keeps them in a file for its next start. Thread-safe.
 */
final class Culprits implements Links.Service {
  private static final Logger LOG = LoggerFactory.getLogger(Culprits.class);

  /** For how many rounds one counts after its node has restarted, or has fallen silent. */
  static final int ROUNDS = 600;

  private static final int FORMAT = 1;

  /** By the hash of a piece, the line in which it was stuck. */
  private record Heard(Map<Long, String> lines, long round) {}

  private final Path file;
  private final Map<Long, String> beforeStart;
  private final Map<String, Heard> heard = new HashMap<>();
  private Map<Long, String> own;
  private Map<Long, String> saved;
  private long round;
  private long lastOwnRound = -ROUNDS;
  private volatile Map<Long, String> all;

  Culprits(Path data) {
    file = data.resolve("stuck");
    beforeStart = load(file);
    own = beforeStart;
    saved = beforeStart;
    all = beforeStart;
  }

  /** This is a machine's {@code Settings.watch}. */
  void admit(Piece piece) {
    Map<Long, String> known = all;
    String line = known.isEmpty() ? null : known.get(piece.hash());
    if (line != null) {
      throw new IllegalArgumentException(
          "It was not run, since the same code and input have stuck a node in " + line);
    }
    Fuel.note(piece);
  }

  /**
   * Once a second, from one thread, with what this node's threads are stuck in. Returns what to
   * tell the other nodes, if anything.
   */
  byte @Nullable [] keepUp(Collection<Stall.Culprit> stuck) {
    var lines = new HashMap<>(round < ROUNDS ? beforeStart : Map.<Long, String>of());
    stuck.forEach(culprit -> lines.put(culprit.piece().hash(), culprit.line()));
    synchronized (this) {
      round++;
      own = lines;
      heard.values().removeIf(news -> round - news.round > ROUNDS);
      gather();
    }
    lastOwnRound = lines.isEmpty() ? lastOwnRound : round;
    if (!lines.equals(saved)) {
      save(lines);
    }
    return round - lastOwnRound < ROUNDS ? encode(lines) : null;
  }

  @Override
  public synchronized void handle(String peer, byte[] message, Consumer<byte[]> respond) {
    heard.put(peer, new Heard(decode(message), round));
    gather();
  }

  private void gather() {
    var lines = new HashMap<>(own);
    heard.values().forEach(news -> lines.putAll(news.lines));
    all = lines;
  }

  /** What a full disk refuses is saved the next time. */
  private void save(Map<Long, String> lines) {
    try {
      if (lines.isEmpty()) {
        Files.deleteIfExists(file);
      } else {
        Path draft = Files.write(Path.of(file + ".new"), encode(lines));
        Durable.sync(draft);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      }
      saved = lines;
    } catch (IOException e) {
      LOG.debug("{} cannot be written", file, e);
    }
  }

  /** Losing the file costs only another hang. */
  private static Map<Long, String> load(Path file) {
    try {
      return Files.exists(file) ? decode(Files.readAllBytes(file)) : Map.of();
    } catch (IOException | RuntimeException e) {
      LOG.warn("{} cannot be read", file, e);
      return Map.of();
    }
  }

  private static byte[] encode(Map<Long, String> lines) {
    return new Encoder().number(FORMAT).map(lines, Encoder::fixed, Encoder::text).toBytes();
  }

  private static Map<Long, String> decode(byte[] bytes) {
    return new Decoder(bytes).expectFormat("culprits", FORMAT).map(Decoder::fixed, Decoder::text);
  }
}
