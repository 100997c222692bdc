package dev.unpick.replication.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.replication.CommittedTerm;
import dev.unpick.replication.Doubts;
import dev.unpick.replication.LogStatus;
import dev.unpick.replication.Position;
import dev.unpick.replication.raft.Message.Absent;
import dev.unpick.replication.raft.Message.Abstain;
import dev.unpick.replication.raft.Message.Append;
import dev.unpick.replication.raft.Message.Appended;
import dev.unpick.replication.raft.Message.AskSnapshot;
import dev.unpick.replication.raft.Message.AskStatus;
import dev.unpick.replication.raft.Message.AskVote;
import dev.unpick.replication.raft.Message.Bundle;
import dev.unpick.replication.raft.Message.ChangeMembers;
import dev.unpick.replication.raft.Message.CheckSnapshot;
import dev.unpick.replication.raft.Message.Chunk;
import dev.unpick.replication.raft.Message.Contested;
import dev.unpick.replication.raft.Message.Done;
import dev.unpick.replication.raft.Message.HasSnapshot;
import dev.unpick.replication.raft.Message.Heartbeat;
import dev.unpick.replication.raft.Message.InLineage;
import dev.unpick.replication.raft.Message.MovedOn;
import dev.unpick.replication.raft.Message.ReadFile;
import dev.unpick.replication.raft.Message.Refusal;
import dev.unpick.replication.raft.Message.Status;
import dev.unpick.replication.raft.Message.Superseded;
import dev.unpick.replication.raft.Message.TakeOver;
import dev.unpick.replication.raft.Message.Vote;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The bytes of a {@link Message}: its group's name, a tag, and its fields in order. */
final class Wire {
  /** Room for the fields of any message that has no entries, file or lists in it. */
  private static final int FIXED_BYTES = 64;

  private static final int MAX_TEXT_CHARS = 255;
  private static final int TEXT_BYTES = 2 + 3 * MAX_TEXT_CHARS;
  private static final int SERIAL_BYTES = TEXT_BYTES + Long.BYTES;

  /** A response has no group. */
  record Addressed(String group, Message message) {}

  private Wire() {}

  static byte[] encode(String group, Message message) {
    ByteBuffer out = text(ByteBuffer.allocate(mostBytes(group, message)), group);
    write(out, message, out::put);
    // A few spare bytes cost less than a copy of an entry.
    return out.remaining() <= FIXED_BYTES
        ? out.array()
        : Arrays.copyOf(out.array(), out.position());
  }

  /** The same bytes, but a lone entry is not copied. Every large one travels alone. */
  static List<ByteBuffer> inParts(String group, Message message) {
    if (!(message.unsealed() instanceof Append append) || append.records().size() != 1) {
      return List.of(ByteBuffer.wrap(encode(group, message)));
    }
    byte[] entry = append.records().getFirst();
    ByteBuffer head = text(ByteBuffer.allocate(mostBytes(group, message) - entry.length), group);
    write(head, message, _ -> {});
    return List.of(head.flip(), ByteBuffer.wrap(entry));
  }

  private static void write(ByteBuffer out, Message message, Consumer<byte[]> entries) {
    switch (message) {
      case InLineage(long lineage, Message request) ->
          write(out.put((byte) 13).putLong(lineage), request, entries);
      case Heartbeat(long term, long index) -> out.put((byte) 16).putLong(term).putLong(index);
      case Bundle(List<Addressed> messages) -> {
        out.put((byte) 17).putInt(messages.size());
        messages.forEach(each -> write(text(out, each.group), each.message, entries));
      }
      case Superseded(long lineage) -> out.put((byte) 14).putLong(lineage);
      case Absent(boolean hasRun) -> flag(out.put((byte) 15), hasRun);
      case Append append -> {
        position(out.put((byte) 0).putLong(append.term()), append.previous());
        flag(out.putLong(append.commitIndex()), append.offersSnapshot())
            .putInt(append.records().size());
        for (byte[] record : append.records()) {
          out.putInt(record.length);
          entries.accept(record);
        }
      }
      case Appended(long term, boolean matched, long index) ->
          flag(out.put((byte) 1).putLong(term), matched).putLong(index);
      case AskVote(long term, boolean trial, Position last, long serial) ->
          position(flag(out.put((byte) 2).putLong(term), trial), last).putLong(serial);
      case Vote(long term, boolean granted, Doubts doubts) ->
          doubts(flag(out.put((byte) 3).putLong(term), granted), doubts);
      case TakeOver(long term, Position last) -> position(out.put((byte) 4).putLong(term), last);
      case AskStatus(boolean confirm, long serial) ->
          flag(out.put((byte) 5), confirm).putLong(serial);
      case Status(
              LogStatus status,
              boolean confirmed,
              Map<String, Long> serials,
              List<CommittedTerm> reigns,
              Doubts doubts,
              boolean hasLost) -> {
        serials(flag(status(out.put((byte) 6), status), confirmed), serials);
        CommittedTerm.write(out, reigns);
        flag(doubts(out, doubts), hasLost);
      }
      case Contested(List<String> rivals) -> names(out.put((byte) 22), rivals);
      case ReadFile(long snapshot, String name, long offset) ->
          text(out.put((byte) 7).putLong(snapshot), name).putLong(offset);
      case AskSnapshot(long term, String leader, long index) ->
          text(out.put((byte) 18).putLong(term), leader).putLong(index);
      case HasSnapshot(long index) -> out.put((byte) 19).putLong(index);
      case Chunk(byte[] bytes) -> out.put((byte) 8).putInt(bytes.length).put(bytes);
      case CheckSnapshot() -> out.put((byte) 9);
      case ChangeMembers(List<String> wanted) -> names(out.put((byte) 12), wanted);
      case Abstain(long from, long lineage, Position last) ->
          position(out.put((byte) 20).putLong(from).putLong(lineage), last);
      case MovedOn() -> out.put((byte) 21);
      case Done() -> out.put((byte) 10);
      case Refusal(String reason) -> text(out.put((byte) 11), reason);
    }
  }

  static Addressed decode(byte[] bytes) {
    return addressed(ByteBuffer.wrap(bytes));
  }

  private static Addressed addressed(ByteBuffer in) {
    return new Addressed(text(in), read(in));
  }

  private static Message read(ByteBuffer in) {
    byte tag = in.get();
    return switch (tag) {
      case 0 -> new Append(in.getLong(), position(in), in.getLong(), flag(in), records(in));
      case 1 -> new Appended(in.getLong(), flag(in), in.getLong());
      case 2 -> new AskVote(in.getLong(), flag(in), position(in), in.getLong());
      case 3 -> new Vote(in.getLong(), flag(in), doubts(in));
      case 4 -> new TakeOver(in.getLong(), position(in));
      case 5 -> new AskStatus(flag(in), in.getLong());
      case 6 ->
          new Status(
              status(in), flag(in), serials(in), CommittedTerm.read(in), doubts(in), flag(in));
      case 7 -> new ReadFile(in.getLong(), text(in), in.getLong());
      case 8 -> new Chunk(bytes(in, in.getInt()));
      case 9 -> new CheckSnapshot();
      case 10 -> new Done();
      case 11 -> new Refusal(text(in));
      case 12 -> new ChangeMembers(names(in));
      case 13 -> new InLineage(in.getLong(), read(in));
      case 14 -> new Superseded(in.getLong());
      case 15 -> new Absent(flag(in));
      case 16 -> new Heartbeat(in.getLong(), in.getLong());
      case 17 -> new Bundle(Stream.generate(() -> addressed(in)).limit(in.getInt()).toList());
      case 18 -> new AskSnapshot(in.getLong(), text(in), in.getLong());
      case 19 -> new HasSnapshot(in.getLong());
      case 20 -> new Abstain(in.getLong(), in.getLong(), position(in));
      case 21 -> new MovedOn();
      case 22 -> new Contested(names(in));
      default -> throw new IllegalArgumentException("No message has the tag " + tag);
    };
  }

  private static int mostBytes(String group, Message message) {
    return 2 + group.length() + FIXED_BYTES + varyingBytes(message);
  }

  private static int varyingBytes(Message message) {
    return switch (message) {
      case Append append -> {
        int bytes = 0;
        for (byte[] record : append.records()) {
          bytes += Integer.BYTES + record.length;
        }
        yield bytes;
      }
      case InLineage(_, Message request) -> 1 + Long.BYTES + varyingBytes(request);
      case Bundle bundle ->
          bundle.messages().stream().mapToInt(each -> mostBytes(each.group, each.message)).sum();
      case Chunk chunk -> chunk.bytes().length;

      case Status(
              LogStatus status,
              _,
              Map<String, Long> serials,
              List<CommittedTerm> reigns,
              _,
              _) ->
          TEXT_BYTES * (3 + status.members().size() + status.waitingFor().size())
              + SERIAL_BYTES * serials.size()
              + CommittedTerm.encodedBytes(reigns);
      case Contested contested -> TEXT_BYTES * contested.rivals().size();
      case ChangeMembers change -> TEXT_BYTES * change.wanted().size();
      case AskSnapshot _, ReadFile _, Refusal _ -> TEXT_BYTES;
      default -> 0;
    };
  }

  private static ByteBuffer doubts(ByteBuffer out, Doubts doubts) {
    return out.putLong(doubts.forgotten())
        .putLong(doubts.rebooted())
        .putLong(doubts.blackout())
        .putLong(doubts.chosen())
        .putLong(doubts.partedMicros());
  }

  private static Doubts doubts(ByteBuffer in) {
    return new Doubts(in.getLong(), in.getLong(), in.getLong(), in.getLong(), in.getLong());
  }

  private static ByteBuffer status(ByteBuffer out, LogStatus status) {
    text(
        text(out, status.node()).putLong(status.lineage()).putLong(status.term()),
        Objects.requireNonNullElse(status.leader(), ""));
    text(position(out, status.last()).putLong(status.appliedIndex()), status.disk().name());
    flag(names(out, status.members()), status.changingMembers());
    flag(flag(out, status.learner()), status.hasRun());
    return names(flag(out, status.restored()), status.waitingFor());
  }

  private static LogStatus status(ByteBuffer in) {
    String node = text(in);
    long lineage = in.getLong();
    long term = in.getLong();
    String leader = text(in);
    return new LogStatus(
        node,
        lineage,
        term,
        leader.isEmpty() ? null : leader,
        position(in),
        in.getLong(),
        LogStatus.Disk.valueOf(text(in)),
        names(in),
        flag(in),
        flag(in),
        flag(in),
        flag(in),
        names(in));
  }

  private static List<byte[]> records(ByteBuffer in) {
    List<byte[]> records = new ArrayList<>();
    for (int left = in.getInt(); left > 0; left--) {
      records.add(bytes(in, in.getInt()));
    }
    return records;
  }

  private static ByteBuffer names(ByteBuffer out, List<String> names) {
    out.put((byte) names.size());
    names.forEach(name -> text(out, name));
    return out;
  }

  private static List<String> names(ByteBuffer in) {
    return Stream.generate(() -> text(in)).limit(in.get()).toList();
  }

  private static void serials(ByteBuffer out, Map<String, Long> serials) {
    out.putInt(serials.size());
    serials.forEach((node, serial) -> text(out, node).putLong(serial));
  }

  private static Map<String, Long> serials(ByteBuffer in) {
    Map<String, Long> serials = new HashMap<>();
    for (int left = in.getInt(); left > 0; left--) {
      serials.put(text(in), in.getLong());
    }
    return serials;
  }

  private static ByteBuffer position(ByteBuffer out, Position position) {
    return out.putLong(position.term()).putLong(position.index());
  }

  private static Position position(ByteBuffer in) {
    return new Position(in.getLong(), in.getLong());
  }

  private static ByteBuffer flag(ByteBuffer out, boolean flag) {
    return out.put((byte) (flag ? 1 : 0));
  }

  private static boolean flag(ByteBuffer in) {
    return in.get() != 0;
  }

  /** Names always fit. Only a reason may be cut. */
  private static ByteBuffer text(ByteBuffer out, String text) {
    byte[] bytes = text.substring(0, Math.min(text.length(), MAX_TEXT_CHARS)).getBytes(UTF_8);
    return out.putShort((short) bytes.length).put(bytes);
  }

  private static String text(ByteBuffer in) {
    return new String(bytes(in, in.getShort()), UTF_8);
  }

  private static byte[] bytes(ByteBuffer in, int length) {
    byte[] bytes = new byte[length];
    in.get(bytes);
    return bytes;
  }
}
