package dev.unpick.lab.standin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.model.Json;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** What one stand-in received, as JSON Lines. A line is in the file before the reply is sent. */
final class ReceiverLog implements Consumer<Received>, AutoCloseable {
  static final String MAIL = "mail.jsonl";
  static final String CARRIER = "carrier.jsonl";

  private final FileOutputStream out;

  ReceiverLog(Path file) throws IOException {
    Files.createDirectories(file.toAbsolutePath().getParent());
    out = new FileOutputStream(file.toFile(), true);
  }

  static void read(Path file, Consumer<Received> reader) throws IOException {
    if (Files.exists(file)) {
      try (Stream<String> lines = Files.lines(file)) {
        lines.forEach(line -> reader.accept(Json.read(line, Received.class)));
      }
    }
  }

  @Override
  public void accept(Received received) {
    byte[] line = (Json.write(received) + "\n").getBytes(UTF_8);
    try {
      synchronized (this) {
        out.write(line);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    out.close();
  }
}
