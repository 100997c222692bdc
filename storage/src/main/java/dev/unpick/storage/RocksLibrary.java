package dev.unpick.storage;

import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;

/**
 * Loads RocksDB's native library from the user's cache folder. Left to itself, RocksDB unpacks a
 * copy for each process, which is slow, shares no pages, and is left behind by a kill.
 */
public final class RocksLibrary {
  private static boolean loaded;

  private RocksLibrary() {}

  /** Must come before any other use of RocksDB in the process to have its effect. */
  public static synchronized void load() {
    if (loaded) {
      return;
    }
    try {
      RocksDB.loadLibrary(List.of(unpack().toString()));
    } catch (IOException e) {
      System.getLogger(RocksLibrary.class.getName())
          .log(System.Logger.Level.WARNING, "RocksDB's library is not cached: {0}", e.toString());
      RocksDB.loadLibrary();
    }
    loaded = true;
  }

  private static Path unpack() throws IOException {
    String packedName = Environment.getJniLibraryFileName("rocksdb");
    URL packed = RocksDB.class.getResource("/" + packedName);
    if (packed == null || !(packed.openConnection() instanceof JarURLConnection jar)) {
      throw new IOException("No jar on the class path holds " + packedName);
    }
    Path folder = cache().resolve("rocksdb-%08x".formatted(jar.getJarEntry().getCrc()));
    // This is the name that RocksDB looks for in a given folder.
    Path library = folder.resolve(Environment.getJniLibraryFileName("rocksdbjni"));
    if (!Files.exists(library)) {
      Path partial = Files.createDirectories(folder).resolve(Folders.uniqueName(".partial"));
      try (InputStream bytes = jar.getInputStream()) {
        Files.copy(bytes, partial);
        Folders.sync(partial);
        Files.move(partial, library, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(partial);
      }
    }
    return folder;
  }

  private static Path cache() {
    String configured = System.getenv("XDG_CACHE_HOME");
    return (configured == null || configured.isEmpty()
            ? Path.of(System.getProperty("user.home"), ".cache")
            : Path.of(configured))
        .toAbsolutePath()
        .resolve("unpick");
  }
}
