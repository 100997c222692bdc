package dev.unpick.backup.objects;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * Named objects, each of which appears whole and durable or not at all. Keys are paths with
 * slashes. Every failure is a {@link BackupException}. Thread-safe.
 */
public interface ObjectStore extends AutoCloseable {
  /**
   * It sends no request yet.
   *
   * @param url a folder, or {@code http(s)://HOST/BUCKET[/PREFIX][?region=REGION]}
   * @param environment has the keys for a bucket
   */
  static ObjectStore open(String url, Map<String, String> environment) {
    return BucketUrl.isOne(url)
        ? new S3Store(BucketUrl.parse(url), environment)
        : new FolderStore(Path.of(url));
  }

  /** One that has failed may still arrive, also after later ones. It is then of these bytes. */
  void put(String key, byte[] bytes);

  void put(String key, Path file);

  boolean exists(String key);

  void copyTo(String key, OutputStream target);

  default byte[] get(String key) {
    var bytes = new ByteArrayOutputStream();
    copyTo(key, bytes);
    return bytes.toByteArray();
  }

  /** Fewer bytes if the object ends sooner. */
  byte[] get(String key, long offset, int length);

  /** The names of the objects and folders directly in a folder, sorted. The root is "". */
  List<String> list(String folder);

  /** It need not exist. */
  void delete(String key);

  @Override
  default void close() {}
}
