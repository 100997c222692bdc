package dev.unpick.replication.link;

import io.vertx.core.buffer.Buffer;
import java.nio.ByteBuffer;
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

  static final long ONE_WAY = 0;
  static final long PING = -1;
  static final long HANDSHAKE = -2;

  Buffer encode() {
    return Buffer.buffer(HEADER_BYTES + body.length)
        .appendInt(body.length)
        .appendInt(checksum())
        .appendLong(id)
        .appendBytes(body);
  }

  int checksum() {
    var crc = new CRC32C();
    crc.update(ByteBuffer.allocate(Long.BYTES).putLong(0, id));
    crc.update(body);
    return (int) crc.getValue();
  }
}
