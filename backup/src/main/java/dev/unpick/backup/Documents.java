package dev.unpick.backup;

import com.github.luben.zstd.RecyclingBufferPool;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import dev.unpick.backup.objects.BackupException;
import dev.unpick.model.Json;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** What describes a backup is a format number and JSON, in a zstd frame with its checksum. */
final class Documents {
  private static final int FORMAT = 1;
  private static final int FASTEST = 1;

  private Documents() {}

  static byte[] encode(Record document) {
    var bytes = new ByteArrayOutputStream();
    try (OutputStream frame = compressing(bytes)) {
      frame.write(new Encoder().number(FORMAT).text(Json.write(document)).toBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  static <T> T decode(String key, byte[] frame, Class<T> type) {
    return Json.read(new Decoder(expand(key, frame)).expectFormat("backup", FORMAT).text(), type);
  }

  /** Closing the result ends the frame, and closes the target. */
  static OutputStream compressing(OutputStream target) throws IOException {
    return new ZstdOutputStreamNoFinalizer(target, RecyclingBufferPool.INSTANCE, FASTEST)
        .setChecksum(true);
  }

  static byte[] expand(String key, byte[] frame) {
    try (var bytes =
        new ZstdInputStreamNoFinalizer(
            new ByteArrayInputStream(frame), RecyclingBufferPool.INSTANCE)) {
      byte[] content = bytes.readAllBytes();
      if (content.length == 0) {
        throw BackupException.damaged(key);
      }
      return content;
    } catch (IOException _) {
      throw BackupException.damaged(key);
    }
  }
}
