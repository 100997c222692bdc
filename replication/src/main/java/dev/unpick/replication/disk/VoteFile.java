package dev.unpick.replication.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.replication.CorruptionException;
import dev.unpick.replication.Doubts;
import dev.unpick.replication.LaterFormatException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * The current term, the vote cast in it, the lineage, the {@link Doubts} and an {@link Abstention}.
 * They fill one disk sector, which is overwritten in place: that takes one sync, and works on a
 * full disk.
 *
 * <pre>
 * int CRC32C of the rest | int version | long term | int length | the vote | long lineage
 * | long forgotten | long rebooted | long blackout | long chosen | long parted
 * | long awaited lineage | int length | who began that resume | zeros
 * </pre>
 */
public final class VoteFile {
  private static final int SECTOR_BYTES = 512;

  /** Earlier versions have zeros for the lineage. So may their doubts be. */
  private static final int VERSION = 3;

  /** A term, and whom this replica voted for in it: nobody, if the candidate is empty. */
  public record Vote(long term, String candidate) {
    /** Terms only rise, and a term's vote is cast once. */
    boolean isAfter(Vote other) {
      return term > other.term
          || (term == other.term && other.candidate.isEmpty() && !candidate.isEmpty());
    }

    byte[] encode() {
      byte[] name = candidate.getBytes(UTF_8);
      return ByteBuffer.allocate(Long.BYTES + Integer.BYTES + name.length)
          .putLong(term)
          .putInt(name.length)
          .put(name)
          .array();
    }

    static Vote read(ByteBuffer in) {
      long term = in.getLong();
      byte[] name = new byte[in.getInt()];
      in.get(name);
      return new Vote(term, new String(name, UTF_8));
    }
  }

  /** A promise to elect nobody until a resume's first survivor says what became of it. */
  public record Abstention(long lineage, String first) {
    public static final Abstention NONE = new Abstention(0, "");
  }

  private final Path path;
  private final FailStop writes = new FailStop();
  private volatile Vote vote = new Vote(0, "");

  private volatile boolean isBehind;
  private volatile long lineage;
  private volatile Doubts doubts = Doubts.NONE;
  private volatile Abstention abstention = Abstention.NONE;

  public VoteFile(Path directory) throws IOException {
    path = directory.resolve("vote");
    if (Files.exists(path) && Files.size(path) > 0) {
      vote = decode(Files.readAllBytes(path));
    }
    // Also for a vote that exists, since it may be only in the cache.
    save(vote);
    Durable.sync(directory);
  }

  public Vote vote() {
    return vote;
  }

  public long lineage() {
    return lineage;
  }

  public synchronized void saveLineage(long next) throws IOException {
    lineage = next;
    save(vote);
  }

  public Doubts doubts() {
    return doubts;
  }

  public synchronized void saveDoubts(Doubts next) throws IOException {
    doubts = next;
    save(vote);
  }

  /** Takes a vote that is on disk in the {@link SharedLog}. The next write has it too. */
  synchronized void noteShared(Vote next) {
    vote = next;
    isBehind = true;
  }

  /** Whether the vote is on disk only in the shared log. */
  boolean isBehind() {
    return isBehind;
  }

  public Abstention abstention() {
    return abstention;
  }

  public synchronized void saveAbstention(Abstention next) throws IOException {
    abstention = next;
    save(vote);
  }

  public synchronized void save(Vote next) throws IOException {
    ByteBuffer sector = ByteBuffer.allocate(SECTOR_BYTES);
    sector.putInt(0).putInt(VERSION).put(next.encode());
    sector
        .putLong(lineage)
        .putLong(doubts.forgotten())
        .putLong(doubts.rebooted())
        .putLong(doubts.blackout())
        .putLong(doubts.chosen())
        .putLong(doubts.partedMicros());
    byte[] first = abstention.first().getBytes(UTF_8);
    sector.putLong(abstention.lineage()).putInt(first.length).put(first);
    sector.putInt(0, checksum(sector.array()));
    writes.run(
        () -> {
          try (var file = new RandomAccessFile(path.toFile(), "rwd")) {
            file.write(sector.array());
          }
        });
    vote = next;
    isBehind = false;
  }

  private Vote decode(byte[] bytes) throws IOException {
    ByteBuffer sector = ByteBuffer.wrap(bytes);
    if (bytes.length < SECTOR_BYTES || sector.getInt() != checksum(bytes)) {
      throw new CorruptionException(path + " fails its checksum");
    }
    int version = sector.getInt();
    if (version > VERSION) {
      throw new LaterFormatException(path.toString(), Integer.toString(version));
    }
    Vote stored = Vote.read(sector);
    lineage = sector.getLong();
    doubts =
        new Doubts(
            sector.getLong(),
            sector.getLong(),
            sector.getLong(),
            sector.getLong(),
            sector.getLong());
    long awaited = sector.getLong();
    int firstLength = sector.getInt();
    abstention = new Abstention(awaited, new String(bytes, sector.position(), firstLength, UTF_8));
    return stored;
  }

  private static int checksum(byte[] sector) {
    var crc = new CRC32C();
    crc.update(sector, Integer.BYTES, sector.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
