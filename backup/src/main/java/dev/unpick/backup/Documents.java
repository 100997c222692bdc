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
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What describes a backup is a format number and JSON, in a zstd frame with its checksum. A second
 * text may follow, which earlier releases pass over.
 */
final class Documents {
  private static final int FORMAT = 1;
  private static final int FASTEST = 1;

  private Documents() {}

  static byte[] encode(Record... documents) {
    var content = new Encoder().number(FORMAT);
    Stream.of(documents).map(Json::write).forEach(content::text);
    var bytes = new ByteArrayOutputStream();
    try (OutputStream frame = compressing(bytes)) {
      frame.write(content.toBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  static <T> T decode(String key, byte[] frame, Class<T> type) {
    return Json.read(open(key, frame).text(), type);
  }

  static <T> Optional<T> decodeSecond(String key, byte[] frame, Class<T> type) {
    Decoder content = open(key, frame);
    var _ = content.text();
    return content.hasMore() ? Optional.of(Json.read(content.text(), type)) : Optional.empty();
  }

  private static Decoder open(String key, byte[] frame) {
    return new Decoder(expand(key, frame)).expectFormat("backup", FORMAT);
  }

  /** Closing the result ends the frame, and closes the target. */
  static OutputStream compressing(OutputStream target) throws IOException {
    return new ZstdOutputStreamNoFinalizer(target, RecyclingBufferPool.INSTANCE, FASTEST)
        .setChecksum(true);
  }

  static byte[] expand(String key, byte[] frame) {
    var content = new ByteArrayOutputStream();
    if (expand(key, frame, content) == 0) {
      throw BackupException.damaged(key);
    }
    return content.toByteArray();
  }

  /** It takes any number of frames, and returns the size of their content. */
  static long expand(String key, byte[] frames, OutputStream target) {
    try (var bytes =
        new ZstdInputStreamNoFinalizer(
            new ByteArrayInputStream(frames), RecyclingBufferPool.INSTANCE)) {
      return bytes.transferTo(target);
    } catch (IOException _) {
      throw BackupException.damaged(key);
    }
  }
}
