package dev.unpick.model.codec;

import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Store keys whose byte order is the order of what they stand for. */
public final class Keys {
  private Keys() {}

  public static byte[] of(long number) {
    return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
  }

  public static byte[] of(Position position) {
    String suffix = position.suffix();
    var key = ByteBuffer.allocate(Long.BYTES + 2 + 2 * suffix.length());
    key.putLong(position.clock()).putChar((char) position.partition());
    for (int i = 0; i < suffix.length(); i++) {
      key.putChar(suffix.charAt(i));
    }
    return key.array();
  }

  public static Position position(byte[] key) {
    var in = ByteBuffer.wrap(key);
    return new Position(in.getLong(), in.getChar(), in.asCharBuffer().toString());
  }

  /** The table, then each UTF-16 unit in one byte or three, so keys sort as Java's strings do. */
  public static byte[] of(RowRef row) {
    String text = row.key();
    var key = ByteBuffer.allocate(2 + 3 * text.length()).putChar((char) row.table());
    for (int i = 0; i < text.length(); i++) {
      char unit = text.charAt(i);
      if (unit < 0x80) {
        key.put((byte) unit);
      } else {
        key.put((byte) 0x80).putChar(unit);
      }
    }
    return Arrays.copyOf(key.array(), key.position());
  }

  public static RowRef row(byte[] key) {
    var in = ByteBuffer.wrap(key);
    int table = in.getChar();
    var text = new StringBuilder();
    while (in.hasRemaining()) {
      byte next = in.get();
      text.append(next < 0 ? in.getChar() : (char) next);
    }
    return new RowRef(table, text.toString());
  }
}
