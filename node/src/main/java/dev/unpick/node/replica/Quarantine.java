package dev.unpick.node.replica;

import dev.unpick.core.CodeInvocation;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The code and inputs that have stuck a thread, here or on another node. They fail without running,
 * so the next leader puts a call or a replay to a person, and does not get stuck too. A node tells
 * the others of its own, and keeps them in a file for its next start. Thread-safe.
 */
final class Quarantine implements Links.Service {
  private static final Logger LOG = LoggerFactory.getLogger(Quarantine.class);

  /** For how many rounds one counts after its node has restarted, or has fallen silent. */
  static final int ROUNDS = 600;

  private static final int FORMAT = 1;

  /**
   * A hang that a repaired value causes meets all its readers, and would take a thread for each.
   */
  private static final int MOST_STUCK_REPLAYS = 3;

  /** The line in which a piece was stuck, and the hash of its code. */
  private record Note(String line, long code, boolean replayed) {}

  /** By the hash of a piece. */
  private record Heard(Map<Long, Note> notes, long round) {}

  private final Path file;
  private final Map<Long, Note> beforeStart;
  private final Map<String, Heard> heard = new HashMap<>();
  private Map<Long, Note> own;
  private Map<Long, Note> saved;
  private long round;
  private long lastOwnRound = -ROUNDS;
  private volatile Map<Long, Note> all;

  /** By its hash, the code that has stuck leaders on two nodes. One node's may be its own fault. */
  private volatile Map<Long, Note> repeaters = Map.of();

  Quarantine(Path data) {
    file = data.resolve("stuck");
    beforeStart = load(file);
    own = beforeStart;
    saved = beforeStart;
    all = beforeStart;
  }

  /** This is a machine's {@code Settings.watch}. */
  void admit(CodeInvocation piece) {
    Map<Long, Note> known = all;
    Note same = known.isEmpty() ? null : known.get(piece.hash());
    if (same != null) {
      throw new IllegalArgumentException(
          "It was not run, since the same code and input have stuck a node in " + same.line);
    }
    Note repeated = repeaters.isEmpty() ? null : repeaters.get(piece.codeHash());
    if (repeated != null) {
      throw new IllegalArgumentException(
          "It was not run, since its code has stuck two nodes in " + repeated.line);
    }
    if (known.size() >= MOST_STUCK_REPLAYS && RepairWorkers.isOnWorker()) {
      long code = piece.codeHash();
      List<Note> others =
          known.values().stream().filter(it -> it.replayed && it.code == code).toList();
      if (others.size() >= MOST_STUCK_REPLAYS) {
        throw new IllegalArgumentException(
            "It was not replayed, since other replays of its code are stuck in "
                + others.getFirst().line);
      }
    }
    Fuel.note(piece);
  }

  /**
   * Once a second, from one thread, with what this node's threads are stuck in. Returns what to
   * tell the other nodes, if anything.
   */
  byte @Nullable [] keepUp(
      Collection<StallDetector.Culprit> live, Collection<StallDetector.Culprit> replays) {
    var notes = new HashMap<>(round < ROUNDS ? beforeStart : Map.<Long, Note>of());
    live.forEach(
        it -> notes.put(it.piece().hash(), new Note(it.line(), it.piece().codeHash(), false)));
    replays.forEach(
        it -> notes.put(it.piece().hash(), new Note(it.line(), it.piece().codeHash(), true)));
    synchronized (this) {
      round++;
      own = notes;
      heard.values().removeIf(news -> round - news.round > ROUNDS);
      gather();
    }
    lastOwnRound = notes.isEmpty() ? lastOwnRound : round;
    if (!notes.equals(saved)) {
      save(notes);
    }
    return round - lastOwnRound < ROUNDS ? encode(notes) : null;
  }

  @Override
  public synchronized void handle(String peer, byte[] message, Consumer<byte[]> respond) {
    heard.put(peer, new Heard(decode(message), round));
    gather();
  }

  private void gather() {
    var notes = new HashMap<>(own);
    heard.values().forEach(news -> notes.putAll(news.notes));
    all = notes;
    var once = new HashSet<Long>();
    var twice = new HashMap<Long, Note>();
    for (Map<Long, Note> ofNode :
        Stream.concat(Stream.of(own), heard.values().stream().map(Heard::notes)).toList()) {
      List<Note> live = ofNode.values().stream().filter(it -> !it.replayed).toList();
      live.stream().filter(it -> once.contains(it.code)).forEach(it -> twice.put(it.code, it));
      live.forEach(it -> once.add(it.code));
    }
    repeaters = twice;
  }

  /** What a full disk refuses is saved the next time. */
  private void save(Map<Long, Note> notes) {
    try {
      if (notes.isEmpty()) {
        Files.deleteIfExists(file);
      } else {
        Path draft = Files.write(Path.of(file + ".new"), encode(notes));
        Durable.sync(draft);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      }
      saved = notes;
    } catch (IOException e) {
      LOG.debug("{} cannot be written", file, e);
    }
  }

  /** Losing the file costs only another hang. */
  private static Map<Long, Note> load(Path file) {
    try {
      return Files.exists(file) ? decode(Files.readAllBytes(file)) : Map.of();
    } catch (IOException | RuntimeException e) {
      LOG.warn("{} cannot be read", file, e);
      return Map.of();
    }
  }

  private static byte[] encode(Map<Long, Note> notes) {
    return new Encoder()
        .number(FORMAT)
        .map(
            notes,
            Encoder::fixed,
            (out, note) -> out.text(note.line).fixed(note.code).flag(note.replayed))
        .toBytes();
  }

  private static Map<Long, Note> decode(byte[] bytes) {
    return new Decoder(bytes)
        .expectFormat("culprits", FORMAT)
        .map(Decoder::fixed, in -> new Note(in.text(), in.fixed(), in.flag()));
  }
}
