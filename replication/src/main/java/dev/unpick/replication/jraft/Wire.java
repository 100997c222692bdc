package dev.unpick.replication.jraft;

import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import dev.unpick.replication.LogStatus;
import dev.unpick.replication.Position;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** The bytes of what replicas say to each other: a tag, then a protobuf message or a status. */
final class Wire {
  /** A message's tag is its place here, so only append. JRaft's admin calls are left out. */
  private static final List<Message> TYPES =
      List.of(
          RpcRequests.AppendEntriesRequest.getDefaultInstance(),
          RpcRequests.AppendEntriesResponse.getDefaultInstance(),
          RpcRequests.RequestVoteRequest.getDefaultInstance(),
          RpcRequests.RequestVoteResponse.getDefaultInstance(),
          RpcRequests.TimeoutNowRequest.getDefaultInstance(),
          RpcRequests.TimeoutNowResponse.getDefaultInstance(),
          RpcRequests.InstallSnapshotRequest.getDefaultInstance(),
          RpcRequests.InstallSnapshotResponse.getDefaultInstance(),
          RpcRequests.GetFileRequest.getDefaultInstance(),
          RpcRequests.GetFileResponse.getDefaultInstance(),
          RpcRequests.ErrorResponse.getDefaultInstance());

  private static final byte STATUS = 100;

  /** Asks about a replica, and maybe that it have its leadership confirmed first. */
  record Question(String group, boolean confirm) {}

  record Answer(LogStatus status, boolean confirmedLeader) {}

  private interface Fields {
    void write(DataOutputStream out) throws IOException;
  }

  private Wire() {}

  static byte[] encode(Message message) {
    int tag = 0;
    while (TYPES.get(tag).getClass() != message.getClass()) {
      if (++tag == TYPES.size()) {
        throw new IllegalArgumentException(
            "Replicas never send a " + message.getClass().getSimpleName());
      }
    }
    byte[] bytes = new byte[1 + message.getSerializedSize()];
    bytes[0] = (byte) tag;
    try {
      message.writeTo(CodedOutputStream.newInstance(bytes, 1, bytes.length - 1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes;
  }

  static Message decode(byte[] bytes) {
    try {
      CodedInputStream input = CodedInputStream.newInstance(bytes, 1, bytes.length - 1);
      return TYPES.get(bytes[0]).getParserForType().parseFrom(input);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static boolean isStatus(byte[] bytes) {
    return bytes[0] == STATUS;
  }

  static byte[] encode(Question question) {
    return status(
        out -> {
          out.writeUTF(question.group());
          out.writeBoolean(question.confirm());
        });
  }

  static Question question(byte[] bytes) {
    try (var in = fields(bytes)) {
      return new Question(in.readUTF(), in.readBoolean());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static byte[] encode(Answer answer) {
    LogStatus status = answer.status();
    return status(
        out -> {
          out.writeUTF(status.node());
          out.writeLong(status.term());
          out.writeUTF(status.leader() == null ? "" : status.leader());
          out.writeLong(status.last().term());
          out.writeLong(status.last().index());
          out.writeLong(status.appliedIndex());
          out.writeUTF(status.disk().name());
          writeNames(out, status.members());
          writeNames(out, status.waitingFor());
          out.writeBoolean(answer.confirmedLeader());
        });
  }

  static Answer answer(byte[] bytes) {
    try (var in = fields(bytes)) {
      String node = in.readUTF();
      long term = in.readLong();
      String leader = in.readUTF();
      var status =
          new LogStatus(
              node,
              term,
              leader.isEmpty() ? null : leader,
              new Position(in.readLong(), in.readLong()),
              in.readLong(),
              LogStatus.Disk.valueOf(in.readUTF()),
              readNames(in),
              readNames(in));
      return new Answer(status, in.readBoolean());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] status(Fields fields) {
    var bytes = new ByteArrayOutputStream();
    try (var out = new DataOutputStream(bytes)) {
      out.writeByte(STATUS);
      fields.write(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static DataInputStream fields(byte[] bytes) {
    return new DataInputStream(new ByteArrayInputStream(bytes, 1, bytes.length - 1));
  }

  private static void writeNames(DataOutputStream out, List<String> names) throws IOException {
    out.writeByte(names.size());
    for (String name : names) {
      out.writeUTF(name);
    }
  }

  private static List<String> readNames(DataInputStream in) throws IOException {
    List<String> names = new ArrayList<>();
    for (int left = in.readUnsignedByte(); left > 0; left--) {
      names.add(in.readUTF());
    }
    return List.copyOf(names);
  }
}
