package dev.unpick.model.codec;

import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.Arrays;

/** Store keys whose byte order is the order of what they stand for. */
public final class Keys {
  private Keys() {}

  public static byte[] of(long number) {
    return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
  }

  public static byte[] of(Position position) {
    String units = position.issuerUnits().concat(position.suffix());
    var key = ByteBuffer.allocate(Long.BYTES + 2 * units.length()).putLong(position.clock());
    for (int i = 0; i < units.length(); i++) {
      key.putChar(units.charAt(i));
    }
    return key.array();
  }

  public static Position position(byte[] key) {
    var in = ByteBuffer.wrap(key);
    long clock = in.getLong();
    CharBuffer units = in.asCharBuffer();
    return new Position(clock, Position.readIssuer(units), units.toString());
  }

  /** The table, then each UTF-16 unit in one byte or three, so keys sort as Java's strings do. */
  public static byte[] of(RowRef row) {
    String text = row.key();
    var key = new byte[2 + text.length()];
    key[0] = (byte) (row.table() >>> Byte.SIZE);
    key[1] = (byte) row.table();
    int size = 2;
    for (int i = 0; i < text.length(); i++) {
      char unit = text.charAt(i);
      if (unit >= 0x80) {
        key = size == 2 + i ? Arrays.copyOf(key, 2 + 3 * text.length()) : key;
        key[size++] = (byte) 0x80;
        key[size++] = (byte) (unit >>> Byte.SIZE);
      }
      key[size++] = (byte) unit;
    }
    return size == key.length ? key : Arrays.copyOf(key, size);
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
