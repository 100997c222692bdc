package dev.unpick.client;

import dev.unpick.model.json.JsonScanner;
import io.vertx.core.buffer.Buffer;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;

/** Cuts an answer that comes in pieces into its results. */
final class ResultReader {
  private final Consumer<Lines.Result> receiver;
  private ByteArrayOutputStream partial = new ByteArrayOutputStream(0);

  ResultReader(Consumer<Lines.Result> receiver) {
    this.receiver = receiver;
  }

  /** Throws an {@link IllegalArgumentException} if the answer is malformed. */
  void read(Buffer chunk) {
    byte[] bytes = chunk.getBytes();
    int whole = bytes.length;
    while (whole > 0 && bytes[whole - 1] != '\n') {
      whole--;
    }
    if (whole > 0 && partial.size() > 0) {
      partial.write(bytes, 0, whole);
      String text = partial.toString(StandardCharsets.UTF_8);
      partial = new ByteArrayOutputStream(0);
      read(text);
    } else {
      read(new String(bytes, 0, whole, StandardCharsets.UTF_8));
    }
    partial.write(bytes, whole, bytes.length - whole);
  }

  private void read(String lines) {
    try {
      for (var in = JsonScanner.ofSaved(lines); !in.isAtEnd(); ) {
        receiver.accept(Lines.decode(in));
      }
    } catch (JsonScanner.Unexpected e) {
      throw new IllegalArgumentException("It is not a result's JSON", e);
    }
  }
}
