package dev.unpick.cli.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.model.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.UUID;

/** Where commands keep what they have shown their user, for the commands that follow. */
public final class StateFolder {
  private StateFolder() {}

  public static Path of(String kind) {
    String configured = System.getenv().getOrDefault("XDG_STATE_HOME", "");
    Path state =
        configured.isEmpty()
            ? Path.of(System.getProperty("user.home"), ".local", "state")
            : Path.of(configured);
    return state.resolve("unpick", kind);
  }

  /** A file's name for anything that can be written as JSON. */
  public static String name(Object subject) {
    String text = Json.escapeSurrogates(Json.write(subject));
    return UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).toString();
  }

  /** The file appears whole, and is private from its first byte. */
  public static void write(Path folder, String name, String text) throws IOException {
    Path draft = Files.createTempFile(Files.createDirectories(folder), ".", ".tmp");
    Files.move(
        Files.writeString(draft, text), folder.resolve(name), StandardCopyOption.ATOMIC_MOVE);
  }
}
