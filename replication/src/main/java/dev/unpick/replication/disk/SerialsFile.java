package dev.unpick.replication.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The serial numbers of marks that a replica has heard of, so that they go on rising after every
 * machine has rebooted. It may be old or damaged: a number that is too low is one that was not
 * heard, and one that is too high makes its replica prove its disk again.
 */
final class SerialsFile {
  private static final Pattern LINE = Pattern.compile("(?m)^(\\d{1,18}) ([\\w.-]+)$");

  private final Path directory;

  SerialsFile(Path directory) {
    this.directory = directory;
  }

  static byte[] encode(Map<String, Long> serials) {
    var lines = new StringBuilder();
    serials.forEach((node, serial) -> lines.append(serial + " " + node + "\n"));
    return lines.toString().getBytes(UTF_8);
  }

  static Map<String, Long> decode(String lines) {
    var serials = new HashMap<String, Long>();
    for (Matcher line = LINE.matcher(lines); line.find(); ) {
      serials.put(line.group(2), Long.parseLong(line.group(1)));
    }
    return serials;
  }

  Map<String, Long> read() throws IOException {
    Path file = directory.resolve("serials");
    return Files.exists(file) ? decode(new String(Files.readAllBytes(file), UTF_8)) : Map.of();
  }

  void save(Map<String, Long> serials) throws IOException {
    Durable.replace(directory.resolve("serials"), encode(serials));
    Durable.sync(directory);
  }
}
