package dev.unpick.replication.upgrade;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import dev.unpick.replication.CorruptionException;
import dev.unpick.replication.LogRecord;
import dev.unpick.replication.Members;
import dev.unpick.replication.Position;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** SOFAJRaft's protobuf messages, read by their field numbers. */
public final class JraftFormats {
  public static final String SEAL = "raft-seal-1";

  private static final String SNAPSHOT_META = "__raft_snapshot_meta";
  private static final byte ENTRY_MAGIC = (byte) 0xBB;
  private static final int ENTRY_HEADER_BYTES = 6;
  private static final Pattern SEALED =
      Pattern.compile("index (\\d+) term (\\d+) members (\\S+) former \\S* files (\\S+)\n");

  /** A snapshot's last entry, its members, and each of its files with its checksum. */
  public record Described(Position last, Members members, Map<String, String> files) {}

  private JraftFormats() {}

  public static boolean isEntry(byte[] record) {
    return record[0] == ENTRY_MAGIC;
  }

  /**
   * A joint configuration becomes its new side, which differs from the old one by one member. Each
   * leader repeated the members as its first entry, so a change here may change nothing.
   */
  public static LogRecord entry(byte[] record) throws IOException {
    var fields =
        UnknownFieldSet.parseFrom(
            ByteString.copyFrom(record, ENTRY_HEADER_BYTES, record.length - ENTRY_HEADER_BYTES));
    long term = number(fields, 2);
    return switch ((int) number(fields, 1)) {
      case 2 -> new LogRecord.Data(term, all(fields, 6).getFirst().asReadOnlyByteBuffer());
      case 3 ->
          new LogRecord.Change(
              term, members(all(fields, 4).stream().map(ByteString::toStringUtf8)));
      default -> new LogRecord.TermStart(term);
    };
  }

  /** Neither of the two files that describe a snapshot has a checksum, so they must agree. */
  public static Described snapshot(Path folder) throws IOException {
    try {
      ByteBuffer file = ByteBuffer.wrap(Files.readAllBytes(folder.resolve(SNAPSHOT_META)));
      int nameBytes = file.getInt();
      file.position(file.position() + nameBytes).getInt();
      var description = UnknownFieldSet.parseFrom(ByteString.copyFrom(file));
      var meta = UnknownFieldSet.parseFrom(all(description, 1).getFirst());
      var last = new Position(number(meta, 2), number(meta, 1));
      Members members = members(all(meta, 3).stream().map(ByteString::toStringUtf8));
      Map<String, String> files = checksums(description);
      Matcher seal = SEALED.matcher(Files.readString(folder.resolve(SEAL)));
      if (!seal.matches()
          || !last.equals(
              new Position(Long.parseLong(seal.group(2)), Long.parseLong(seal.group(1))))
          || !members.equals(members(Stream.of(seal.group(3).split(",", -1))))
          || !String.join(",", files.keySet()).equals(seal.group(4))) {
        throw new CorruptionException("The snapshot in " + folder + " does not match its seal");
      }
      files.remove(SEAL);
      return new Described(last, members, files);
    } catch (InvalidProtocolBufferException
        | NoSuchFileException
        | CharacterCodingException
        | RuntimeException e) {
      throw new CorruptionException("The snapshot in " + folder + " is unreadable", e);
    }
  }

  private static Map<String, String> checksums(UnknownFieldSet description) throws IOException {
    Map<String, String> files = new TreeMap<>();
    for (ByteString bytes : all(description, 2)) {
      var file = UnknownFieldSet.parseFrom(bytes);
      var meta = UnknownFieldSet.parseFrom(ByteString.copyFrom(all(file, 2)));
      files.put(
          all(file, 1).getFirst().toStringUtf8(), ByteString.copyFrom(all(meta, 3)).toStringUtf8());
    }
    return files;
  }

  /** A peer is a node's name, a colon and a port that meant nothing. */
  private static Members members(Stream<String> peers) {
    return Members.of(peers.map(peer -> peer.substring(0, peer.indexOf(':'))).toList());
  }

  private static long number(UnknownFieldSet fields, int field) {
    return fields.getField(field).getVarintList().getFirst();
  }

  private static List<ByteString> all(UnknownFieldSet fields, int field) {
    return fields.getField(field).getLengthDelimitedList();
  }
}
