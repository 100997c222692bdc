package dev.unpick.node.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.model.Json;
import dev.unpick.replication.disk.Durable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * What a node last started with, if it knew of no deployment.
 *
 * @param contents see {@link AcceptedRollout#contentsOf}
 * @param wereReplaced whether somebody has given it these in place of others
 */
record OwnFiles(List<Long> contents, boolean wereReplaced) {
  private static final String FILE = "own-files.json";

  static OwnFiles after(Path data, List<Long> contents) throws IOException {
    if (!Files.exists(data.resolve(FILE))) {
      return new OwnFiles(contents, false);
    }
    try {
      OwnFiles last =
          Json.read(new String(Files.readAllBytes(data.resolve(FILE)), UTF_8), OwnFiles.class);
      return last.contents.equals(contents) ? last : new OwnFiles(contents, true);
    } catch (IllegalArgumentException _) {
      return new OwnFiles(contents, true); // At worst a person is asked.
    }
  }

  void save(Path data) throws IOException {
    Durable.replace(data.resolve(FILE), Json.write(this).getBytes(UTF_8));
  }
}
