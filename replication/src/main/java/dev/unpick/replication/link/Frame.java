package dev.unpick.replication.link;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The unit that crosses a connection.
 *
 * <pre>
 * int body length | int CRC32C of id and body | long id | body
 * </pre>
 *
 * @param id a request's number, which its response repeats, or one of the constants
 */
@SuppressWarnings("ArrayRecordComponent")
record Frame(long id, byte[] body) {
  static final int HEADER_BYTES = 16;
  static final int CHECKSUM_OFFSET = 4;
  static final int ID_OFFSET = 8;
  static final long ONE_WAY = 0;
  static final long PING = -1;
  static final long HANDSHAKE = -2;

  /** Its body is the sender's commit clock, which has moved since the last such frame. */
  static final long CLOCK = -3;

  /** Its body is the number of a request that was skipped, for lack of room. */
  static final long NO_ROOM = -4;

  static Frame of(long id, long number) {
    return new Frame(id, ByteBuffer.allocate(Long.BYTES).putLong(number).array());
  }

  long number() {
    return ByteBuffer.wrap(body).getLong();
  }

  ByteBuffer encode() {
    ByteBuffer frame = ByteBuffer.allocate(HEADER_BYTES + body.length);
    frame.putInt(0, body.length).putLong(ID_OFFSET, id);
    System.arraycopy(body, 0, frame.array(), HEADER_BYTES, body.length);
    return frame.putInt(CHECKSUM_OFFSET, checksum(frame.array(), body));
  }

  /** The same, with no copy of a body that is in several parts. */
  static List<ByteBuffer> around(long id, List<ByteBuffer> body) {
    ByteBuffer header =
        ByteBuffer.allocate(HEADER_BYTES).putInt(0, bytesOf(body)).putLong(ID_OFFSET, id);
    header.putInt(CHECKSUM_OFFSET, checksum(header.array(), body));
    var frame = new ArrayList<>(body);
    frame.addFirst(header);
    return frame;
  }

  static int bytesOf(List<ByteBuffer> parts) {
    int bytes = 0;
    for (ByteBuffer part : parts) {
      bytes += part.remaining();
    }
    return bytes;
  }

  static int checksum(byte[] header, byte[] body) {
    return checksum(header, List.of(ByteBuffer.wrap(body)));
  }

  private static int checksum(byte[] header, List<ByteBuffer> body) {
    var crc = new CRC32C();
    crc.update(header, ID_OFFSET, Long.BYTES);
    body.forEach(part -> crc.update(part.duplicate()));
    return (int) crc.getValue();
  }
}
