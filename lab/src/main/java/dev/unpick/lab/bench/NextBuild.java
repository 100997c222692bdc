package dev.unpick.lab.bench;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.unpick.client.Operator;
import dev.unpick.client.RefusedException;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.NodeList;
import dev.unpick.node.local.LocalNode;
import dev.unpick.node.local.NodeCommandLine;
import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A release to upgrade to: this one, but for the version in its handshake. */
public record NextBuild(Path folder) {
  private static final String NAME = "next";
  private static final String HANDSHAKE = "dev/unpick/replication/link/Handshake.class";

  /** Puts it into {@code builds/}, as a machine's owner does. */
  public static NextBuild install(Testbed bed) throws IOException {
    var build = new NextBuild(bed.folder().resolve("builds").resolve(NAME));
    Path lib = Files.createDirectories(build.lib());
    List<Path> jars = ownJars();
    for (Path jar : jars) {
      Path copy = lib.resolve(jar.getFileName());
      if (jar.getFileName().toString().startsWith("unpick-replication")) {
        changeHandshake(Files.copy(jar, copy));
      } else {
        Files.copy(jar, copy);
      }
    }
    // Its start cache is to go with the run's folder.
    String launcher =
        Files.readString(
                Objects.requireNonNull(jars.getFirst().getParent()).resolveSibling("unpick"))
            .replaceFirst("\n", "\nXDG_CACHE_HOME='%s'\n".formatted(build.folder.resolve("cache")));
    Files.setPosixFilePermissions(
        Files.writeString(build.folder.resolve("unpick"), launcher),
        PosixFilePermissions.fromString("rwx------"));
    return build;
  }

  private static List<Path> ownJars() {
    return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
        .map(Path::of)
        .toList();
  }

  private static void changeHandshake(Path jar) throws IOException {
    try (FileSystem files = FileSystems.newFileSystem(jar)) {
      Path file = files.getPath(HANDSHAKE);
      String version = LocalNode.LINK_VERSION;
      String next = version.substring(0, version.length() - 1) + "x";
      Files.writeString(
          file, Files.readString(file, ISO_8859_1).replace(version, next), ISO_8859_1);
    }
  }

  private Path lib() {
    return folder.resolve("lib");
  }

  public void order(Operator operator) {
    var _ = UnpickClient.await(operator.upgrade(NAME, "A new release"));
  }

  /** How far that has got. Null while no node says. */
  public static NodeList.@Nullable Upgrade progress(Operator operator) {
    try {
      return UnpickClient.await(operator.nodes()).upgrade();
    } catch (RefusedException e) {
      if (!e.problem().retryable()) {
        throw e;
      }
      return null;
    }
  }

  /** Changes a {@link NodeCommandLine} to start this build, with no start cache. */
  public void runBy(List<String> command) {
    command.removeIf(word -> word.startsWith("-XX:AOTCache="));
    command.set(
        command.indexOf("-cp") + 1,
        ownJars().stream()
            .map(jar -> lib().resolve(jar.getFileName()).toString())
            .collect(Collectors.joining(File.pathSeparator)));
  }
}
