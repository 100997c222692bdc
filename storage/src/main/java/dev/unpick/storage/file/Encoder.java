package dev.unpick.storage.file;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growing byte array that {@link Decoder} reads back. */
public final class Encoder {
  private static final int LONGEST_NUMBER = 10;

  private byte[] bytes = new byte[256];
  private int size;

  /** Writes a number in 7-bit groups, so that small ones are short. */
  public void number(long value) {
    reserve(LONGEST_NUMBER);
    byte[] target = bytes;
    int end = size;
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      target[end++] = (byte) (rest | 0x80);
    }
    target[end++] = (byte) rest;
    size = end;
  }

  /** Writes the low {@code width} bytes of a number. */
  public void fixed(long value, int width) {
    reserve(Long.BYTES);
    Bytes.setLong(bytes, size, value);
    size += width;
  }

  public void raw(byte[] source, int offset, int length) {
    reserve(length);
    System.arraycopy(source, offset, bytes, size, length);
    size += length;
  }

  public void raw(Encoder source) {
    raw(source.bytes, 0, source.size);
  }

  /** Writes a length, then that many bytes. */
  public void sized(byte[] source) {
    number(source.length);
    raw(source, 0, source.length);
  }

  public void text(String text) {
    sized(text.getBytes(StandardCharsets.UTF_8));
  }

  public void padTo(int length) {
    reserve(length - size);
    Arrays.fill(bytes, size, length, (byte) 0);
    size = length;
  }

  public int size() {
    return size;
  }

  /** The backing array, valid up to {@link #size} and until the next write. */
  public byte[] array() {
    return bytes;
  }

  public void clear() {
    size = 0;
  }

  private void reserve(int more) {
    if (bytes.length - size < more) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, size + more));
    }
  }
}
