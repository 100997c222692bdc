package dev.unpick.node.services;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.Declarations;
import dev.unpick.node.config.Fingerprint;
import dev.unpick.replication.disk.Durable;
import dev.unpick.sdk.Service;
import dev.unpick.storage.error.StoreException;
import dev.unpick.storage.file.Folders;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copies of every release: one zip each, of its jars, their settings and the declarations.
 * Repairs replay an action with the very code that ran it, so no later edit can change what it
 * does.
 */
public final class KeptCode {
  private static final Logger LOG = LoggerFactory.getLogger(KeptCode.class);
  private static final String CONTENTS = "contents.json";

  private static final String LAST_STARTED = "last-started";

  private static final Duration RETRY = Duration.ofSeconds(1);

  private record Contents(
      List<LinkedHashMap<String, String>> settings, @Nullable Declarations declarations) {}

  private final Path folder;
  private final Path unpacked;

  /** Empty for a release whose jars cannot be loaded. */
  private final Map<Long, Optional<List<Service>>> loaded = new ConcurrentHashMap<>();

  private volatile long retryAtNanos = System.nanoTime();

  public KeptCode(Path data) {
    this(data, data.resolve("code/unpacked"));
  }

  /** For another process than the node, which must leave the node's unpacked jars alone. */
  public KeptCode(Path data, Path unpacked) {
    folder = data.resolve("code");
    this.unpacked = unpacked;
  }

  public Path fileOf(long fingerprint) {
    return folder.resolve(Catalog.releaseName(fingerprint) + ".zip");
  }

  /** The fingerprints of the releases that are here. */
  public List<Long> list() throws IOException {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    var kept = new ArrayList<Long>();
    try (var files = Files.newDirectoryStream(folder, "[0-9a-f]".repeat(16) + ".zip")) {
      files.forEach(file -> kept.add(Long.parseUnsignedLong(Folders.name(file), 0, 16, 16)));
    }
    return kept;
  }

  /** Reads all of a release's copy. A missing one is not sound. */
  public boolean isSound(long fingerprint) {
    return isSound(fileOf(fingerprint));
  }

  /** The checksums cover the files' bytes, and each name is in a zip twice. */
  private static boolean isSound(Path file) {
    try (var listed = new ZipFile(file.toFile());
        var zip = new ZipInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      var names = new ArrayList<String>();
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        names.add(entry.getName());
      }
      return names.equals(listed.stream().map(ZipEntry::getName).toList());
    } catch (IOException | IllegalArgumentException _) {
      return false;
    }
  }

  /** Keeps the release that the node was started with. This also mends a damaged copy of it. */
  public void keep(long fingerprint, List<Cluster.Jar> jars) throws IOException {
    store(fingerprint, pack(fingerprint, jars));
    Files.writeString(folder.resolve(LAST_STARTED), Catalog.releaseName(fingerprint));
  }

  /** A release's zip. */
  public static byte[] pack(long fingerprint, List<Cluster.Jar> jars) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var zip = new ZipOutputStream(bytes)) {
      zip.setLevel(0);
      var contents =
          new Contents(
              jars.stream().map(jar -> new LinkedHashMap<>(jar.settings())).toList(),
              Declarations.ofRelease(jars));
      zip.putNextEntry(new ZipEntry(CONTENTS));
      zip.write(Json.write(contents).getBytes(UTF_8));
      for (int index = 0; index < jars.size(); index++) {
        Path jar = jars.get(index).path();
        for (Path file : Fingerprint.filesOf(jar)) {
          zip.putNextEntry(
              new ZipEntry(Path.of("jar-" + index).resolve(jar.relativize(file)).toString()));
          Files.copy(file, zip);
        }
      }
    }
    if (Fingerprint.of(jars) != fingerprint) {
      throw new IOException("A service jar changed while it was being read. Try again");
    }
    return bytes.toByteArray();
  }

  /**
   * The services that this node was last started with, if that was with another release. A damaged
   * note names none.
   */
  public List<Service> lastStarted(long current) throws IOException {
    String name = lastStartedName();
    for (long kept : list()) {
      if (kept != current && Catalog.releaseName(kept).equals(name)) {
        return Objects.requireNonNullElse(load(kept), List.of());
      }
    }
    return List.of();
  }

  /** Throws if a handler is keyed otherwise than when this node was last started. */
  public void requireKeysOfLast(Catalog next) throws IOException {
    List<Service> last = lastStarted(next.fingerprint());
    next.services().forEach(service -> service.requireKeysOf(last));
  }

  /** The jars' release, if this node was last started with it and its copy is sound. */
  public OptionalLong unchanged(List<Cluster.Jar> jars) throws IOException {
    try {
      long release = Fingerprint.of(jars);
      return Catalog.releaseName(release).equals(lastStartedName()) && isSound(release)
          ? OptionalLong.of(release)
          : OptionalLong.empty();
    } catch (UncheckedIOException _) {
      return OptionalLong.empty(); // Loading them says which cannot be read.
    }
  }

  private String lastStartedName() throws IOException {
    Path note = folder.resolve(LAST_STARTED);
    return Files.exists(note) ? Files.readString(note, ISO_8859_1) : "";
  }

  /** For a release whose copy is sound. */
  public List<Service> loadOrThrow(long fingerprint) throws IOException {
    return ServiceJar.loadAll(unpack(fingerprint));
  }

  /** Saves a release's zip, whole and sound or not at all. */
  public void store(long fingerprint, byte[] zip) throws IOException {
    Durable.createDirectories(folder);
    Path draft = Files.write(folder.resolve(Folders.uniqueName(".tmp")), zip);
    if (!isSound(draft)) {
      Files.delete(draft);
      throw new ZipException("That copy of " + Catalog.releaseName(fingerprint) + " is damaged");
    }
    Durable.sync(draft);
    Files.move(draft, fileOf(fingerprint), StandardCopyOption.ATOMIC_MOVE);
    Durable.sync(folder);
  }

  /** A release's services, or null if there is no copy here that loads. */
  public @Nullable List<Service> load(long fingerprint) {
    Optional<List<Service>> services = loaded.computeIfAbsent(fingerprint, this::open);
    return services == null ? null : services.orElse(null);
  }

  @SuppressWarnings("NullableOptional") // Null is not cached, so a copy that comes later is found.
  private @Nullable Optional<List<Service>> open(long fingerprint) {
    Path file = fileOf(fingerprint);
    if (!Files.exists(file) || System.nanoTime() - retryAtNanos < 0) {
      return null;
    }
    try {
      try {
        return Optional.of(ServiceJar.loadAll(unpack(fingerprint)));
      } catch (ZipException | EOFException damage) {
        LOG.error("{} is damaged, and will be fetched from another node", file, damage);
        Files.move(
            file,
            file.resolveSibling(Folders.name(file) + ".damaged"),
            StandardCopyOption.REPLACE_EXISTING);
        return null;
      }
    } catch (IOException | UncheckedIOException | StoreException e) {
      LOG.error("{} cannot be unpacked, and will be tried again", file, e);
      retryAtNanos = System.nanoTime() + RETRY.toNanos();
      return null;
    } catch (RuntimeException e) {
      LOG.error("{} cannot be loaded. Repairs will ask about its actions until a restart", file, e);
      return Optional.empty();
    }
  }

  public List<Cluster.Jar> unpack(long fingerprint) throws IOException {
    return unpack(fingerprint, unpacked.resolve(Catalog.releaseName(fingerprint)));
  }

  /** Puts a release's jars into a folder, in place of all that it holds. */
  public List<Cluster.Jar> unpack(long fingerprint, Path target) throws IOException {
    Folders.delete(target);
    try (var zip = new ZipInputStream(Files.newInputStream(fileOf(fingerprint)))) {
      for (ZipEntry entry; (entry = zip.getNextEntry()) != null; ) {
        Path file = target.resolve(entry.getName()).normalize();
        if (!file.startsWith(target.normalize())) {
          throw new ZipException("It names a file outside its folder");
        }
        Files.createDirectories(file.resolve("..").normalize());
        Files.copy(zip, file);
      }
    }
    var jars = new ArrayList<Cluster.Jar>();
    if (Files.exists(target.resolve(CONTENTS))) {
      Contents contents = Json.read(Files.readString(target.resolve(CONTENTS)), Contents.class);
      var declarations = Objects.requireNonNullElse(contents.declarations, Declarations.NONE);
      for (Map<String, String> settings : contents.settings) {
        jars.add(new Cluster.Jar(target.resolve("jar-" + jars.size()), settings, declarations));
      }
    }
    if (!jars.stream().map(Cluster.Jar::path).allMatch(Files::exists)
        || Fingerprint.of(jars) != fingerprint) {
      throw new ZipException("It does not hold the release that it is named for");
    }
    return jars;
  }
}
