package dev.unpick.lab.postgres;

import dev.unpick.terminal.CommandFailure;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The installed PostgreSQL's programs. They refuse to run as root, so root runs them as its user.
 */
public record Programs(Path bin) {
  private static final List<String> NEEDED =
      List.of("initdb", "postgres", "pg_basebackup", "pg_ctl");
  private static final String SERVER_USER = "postgres";
  private static final boolean IS_ROOT = "root".equals(System.getProperty("user.name"));

  /** On the path, or else the newest where Debian puts them. */
  public static Optional<Programs> find() {
    File[] debian = new File("/usr/lib/postgresql").listFiles();
    return Stream.concat(
            Arrays.stream(String.valueOf(System.getenv("PATH")).split(File.pathSeparator, -1))
                .map(Path::of),
            Arrays.stream(debian == null ? new File[0] : debian)
                .sorted(Comparator.reverseOrder())
                .map(version -> version.toPath().resolve("bin")))
        .filter(folder -> NEEDED.stream().map(folder::resolve).allMatch(Files::isExecutable))
        .findFirst()
        .map(Programs::new);
  }

  /** Lets the programs use a file or folder that this process made. */
  public static void handOver(Path path) throws IOException {
    if (IS_ROOT) {
      var users = path.getFileSystem().getUserPrincipalLookupService();
      Files.setOwner(path, users.lookupPrincipalByName(SERVER_USER));
    }
  }

  public ProcessBuilder command(String program, Object... arguments) {
    var command = new ArrayList<String>();
    if (IS_ROOT) {
      command.addAll(
          List.of("setpriv", "--reuid", SERVER_USER, "--regid", SERVER_USER, "--clear-groups"));
    }
    command.add(bin.resolve(program).toString());
    Arrays.stream(arguments).map(String::valueOf).forEach(command::add);
    var builder = new ProcessBuilder(command).directory(bin.toFile()).redirectErrorStream(true);
    // These would point the programs at somebody else's server.
    builder.environment().keySet().removeIf(name -> name.startsWith("PG"));
    return builder;
  }

  public static void run(ProcessBuilder command) throws IOException, InterruptedException {
    Process process = command.start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new CommandFailure(String.join(" ", command.command()) + " failed:\n" + output.strip());
    }
  }
}
