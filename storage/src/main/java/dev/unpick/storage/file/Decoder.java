package dev.unpick.storage.file;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads what an {@link Encoder} wrote. The bytes have passed their checksum, so it trusts them. */
public final class Decoder {
  private final byte[] bytes;
  private final int end;
  private int position;

  public Decoder(byte[] bytes, int start, int end) {
    this.bytes = bytes;
    this.position = start;
    this.end = end;
  }

  public long number() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte group = bytes[position++];
      value |= (group & 0x7FL) << shift;
      if (group >= 0) {
        return value;
      }
    }
  }

  public int count() {
    return (int) number();
  }

  public long fixedLong() {
    position += Long.BYTES;
    return Bytes.getLong(bytes, position - Long.BYTES);
  }

  public byte[] sized() {
    int length = count();
    position += length;
    return Arrays.copyOfRange(bytes, position - length, position);
  }

  public void skipSized() {
    int length = count();
    position += length;
  }

  public String text() {
    return new String(sized(), StandardCharsets.UTF_8);
  }

  public boolean hasMore() {
    return position < end;
  }

  public byte[] array() {
    return bytes;
  }

  public int position() {
    return position;
  }

  public int remaining() {
    return end - position;
  }
}
