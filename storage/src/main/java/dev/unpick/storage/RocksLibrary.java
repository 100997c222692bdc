package dev.unpick.storage;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.util.Native;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.io.InputStream;
import java.net.JarURLConnection;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;

/**
 * Loads the native libraries, RocksDB's and zstd's, from the first folder that lets them run. Left
 * to themselves, both use the temporary folder, which may be mounted noexec, and zstd fails only
 * when the first segment is sealed. RocksDB's is large, so one copy serves every process.
 */
public final class RocksLibrary {
  private static boolean loaded;

  private RocksLibrary() {}

  /**
   * Must come before any other use of either library in the process to have its effect.
   *
   * @param spare folders to try after the user's cache, and before the temporary folder
   * @throws IllegalArgumentException if no folder will do
   */
  public static synchronized void load(Path... spare) {
    if (loaded) {
      return;
    }
    var places = new ArrayList<>(List.of(cache()));
    places.addAll(List.of(spare));
    var failures = new ArrayList<String>();
    for (Path place : places) {
      try {
        loadFrom(place);
        return;
      } catch (IOException | LinkageError e) {
        failures.add(e.toString());
      }
    }
    try {
      RocksDB.loadLibrary();
      Native.load();
      loaded = true;
    } catch (RuntimeException | LinkageError e) {
      throw new IllegalArgumentException(
          "Native libraries cannot be loaded from %s, nor from the temporary folder. Set XDG_CACHE_HOME to a folder that can be written and is not mounted noexec. %s"
              .formatted(places, failures),
          e);
    }
  }

  /** Tries only the user's cache, and leaves any failure for {@link #load} to meet again. */
  public static synchronized void loadIfCached() {
    try {
      if (!loaded) {
        loadFrom(cache());
      }
    } catch (IOException | LinkageError _) {
      // Another folder may do.
    }
  }

  /** Links zstd's functions, which a new leader's first read of old history would wait for. */
  public static void prepareCompression() {
    load();
    try (var compressor = new ZstdCompressCtx();
        var decompressor = new ZstdDecompressCtx()) {
      var _ = decompressor.decompress(compressor.compress(new byte[1]), 1);
    }
  }

  private static void loadFrom(Path place) throws IOException {
    Path folder = unpack(place.toAbsolutePath());
    RocksDB.loadLibrary(List.of(folder.toString()));
    Native.load(folder.toFile());
    loaded = true;
  }

  private static Path unpack(Path place) throws IOException {
    String packedName = Environment.getJniLibraryFileName("rocksdb");
    URL packed = RocksDB.class.getResource("/" + packedName);
    if (packed == null || !(packed.openConnection() instanceof JarURLConnection jar)) {
      throw new IOException("No jar on the class path holds " + packedName);
    }
    Path folder = place.resolve("rocksdb-%08x".formatted(jar.getJarEntry().getCrc()));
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

  /** Where they are looked for first. */
  public static Path cache() {
    String configured = System.getenv("XDG_CACHE_HOME");
    return (configured == null || configured.isEmpty()
            ? Path.of(System.getProperty("user.home"), ".cache")
            : Path.of(configured))
        .toAbsolutePath()
        .resolve("unpick");
  }
}
