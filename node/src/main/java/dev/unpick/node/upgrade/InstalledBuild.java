package dev.unpick.node.upgrade;

import dev.unpick.model.Json;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.NodeSpec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A distribution that the machine's owner has put into {@code builds/}, beside the cluster file. An
 * order gives only its name, so it can run nothing else.
 */
public record InstalledBuild(Cluster cluster, String name) {
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");
  private static final Duration PATIENCE = Duration.ofMinutes(30);
  private static final int LONGEST_REFUSAL = 600;

  public InstalledBuild {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "Name a folder in builds/, beside the cluster file, with up to 64 letters, digits, dots,"
              + " hyphens and underscores. It is no path");
    }
  }

  private Path launcher() {
    return cluster.file().resolveSibling("builds").resolve(name).resolve("unpick");
  }

  boolean exists() {
    return Files.isRegularFile(launcher()) && Files.isExecutable(launcher());
  }

  /** Throws unless it exists. */
  public void require() {
    if (!exists()) {
      throw new IllegalArgumentException(
          "%s cannot be run. Unpack the release there, or link to it".formatted(launcher()));
    }
  }

  /** Changes if the owner installs another, or edits a file that its check has read. */
  List<Object> state() {
    var state = new ArrayList<Object>();
    try {
      Path launcher = launcher().toRealPath();
      state.add(launcher);
      for (Path file : List.of(launcher, launcher.resolveSibling("lib"), cluster.file())) {
        state.add(file.toFile().lastModified());
      }
    } catch (IOException _) {
      return List.of();
    }
    cluster.jars().forEach(jar -> state.add(jar.path().toFile().lastModified()));
    return state;
  }

  /**
   * Has it make its {@link BuildCheck}. Every later release must take this command line.
   *
   * @param stores null to leave them out
   * @throws IllegalArgumentException naming why it could not run the node
   */
  BuildCheck.Passed check(NodeSpec node, @Nullable Path stores)
      throws IOException, InterruptedException {
    require();
    var command = new ArrayList<>(stores == null ? List.<String>of() : List.of("nice", "-n", "4"));
    command.addAll(
        List.of(launcher().toString(), "node", "check", cluster.file().toString(), node.name()));
    command.add("--json");
    if (stores != null) {
      command.add("--stores=" + stores);
    }
    Path out = node.data().resolve("upgrade-check.log");
    Process process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(out.toFile()).start();
    try {
      process.getOutputStream().close();
      if (!process.waitFor(PATIENCE)) {
        throw new IllegalArgumentException(
            "Its check has not ended in " + PATIENCE.toMinutes() + " minutes");
      }
    } finally {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
    }
    return verdictIn(new String(Files.readAllBytes(out), StandardCharsets.UTF_8), process, out);
  }

  private record Failure(String error) {}

  private static BuildCheck.Passed verdictIn(String output, Process process, Path log) {
    String last = output.lines().filter(it -> it.startsWith("{")).reduce("", (_, later) -> later);
    String why;
    try {
      if (process.exitValue() == 0) {
        return Json.readAnswer(last, BuildCheck.Passed.class);
      }
      why = Json.readAnswer(last, Failure.class).error;
    } catch (IllegalArgumentException _) {
      why = "It did not answer as a release of Unpick does, and exited with " + process.exitValue();
    }
    throw new IllegalArgumentException(
        why.substring(0, Math.min(why.length(), LONGEST_REFUSAL)) + " (see " + log + ")");
  }
}
