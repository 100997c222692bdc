package dev.unpick.replication.disk;

import dev.unpick.replication.CommittedTerm;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link CommittedTerm}s in a replica's history. Any of them may be missing, so a file that is
 * old, lost or damaged stops nothing.
 *
 * <pre>
 * int CRC32C of the rest | int count | for each: long term, long index, long token
 *   | for each: long prior term
 * </pre>
 */
final class CommittedTermsFile {
  private static final Logger LOG = LoggerFactory.getLogger(CommittedTermsFile.class);

  private final Path path;

  CommittedTermsFile(Path directory) {
    path = directory.resolve("reigns");
  }

  List<CommittedTerm> read() throws IOException {
    ByteBuffer in = ByteBuffer.wrap(Files.exists(path) ? Files.readAllBytes(path) : new byte[0]);
    return in.remaining() >= 2 * Integer.BYTES && in.getInt() == checksum(in.array())
        ? CommittedTerm.read(in)
        : List.of();
  }

  /** A full disk must not stop a replica for this. */
  void save(List<CommittedTerm> reigns) {
    ByteBuffer out = ByteBuffer.allocate(Integer.BYTES + CommittedTerm.encodedBytes(reigns));
    CommittedTerm.write(out.putInt(0), reigns).putInt(0, checksum(out.array()));
    try {
      Durable.replace(path, out.array());
    } catch (IOException e) {
      LOG.warn("{} could not be saved: {}", path, e.getMessage());
    }
  }

  private static int checksum(byte[] bytes) {
    var crc = new CRC32C();
    crc.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
