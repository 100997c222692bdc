package dev.unpick.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/**
 * One entry of a log, as it is stored and sent.
 *
 * <pre>
 * byte kind | long term | the rest
 * </pre>
 */
public sealed interface LogRecord {
  int HEADER_BYTES = 1 + Long.BYTES;
  byte TERM_START = 1;
  byte DATA = 2;
  byte CHANGE = 3;

  long term();

  byte[] encode();

  /** A leader's first entry, which commits those before it. */
  record TermStart(long term) implements LogRecord {
    @Override
    public byte[] encode() {
      return join(TERM_START, term, ByteBuffer.allocate(0));
    }
  }

  /** What the listener is given. */
  record Data(long term, ByteBuffer bytes) implements LogRecord {
    @Override
    public byte[] encode() {
      return join(DATA, term, bytes.duplicate());
    }
  }

  /** The members from here on. At most one voter differs from those before. */
  record Change(long term, Members members) implements LogRecord {
    @Override
    public byte[] encode() {
      return join(CHANGE, term, UTF_8.encode(members.toString()));
    }
  }

  /** The result shares the bytes. */
  static LogRecord decode(byte[] record) {
    ByteBuffer in = ByteBuffer.wrap(record);
    byte kind = in.get();
    long term = in.getLong();
    return switch (kind) {
      case TERM_START -> new TermStart(term);
      case DATA -> new Data(term, in.slice());
      case CHANGE -> new Change(term, Members.parse(UTF_8.decode(in).toString()));
      default -> throw new IllegalArgumentException("No log entry is of kind " + kind);
    };
  }

  private static byte[] join(byte kind, long term, ByteBuffer rest) {
    return ByteBuffer.allocate(HEADER_BYTES + rest.remaining())
        .put(kind)
        .putLong(term)
        .put(rest)
        .array();
  }
}
