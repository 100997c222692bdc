package dev.unpick.client.wire;

import dev.unpick.model.Json;
import dev.unpick.model.json.JsonScanner;
import org.jspecify.annotations.Nullable;

/**
 * The batch format: JSON Lines each way. Results come as they are ready, each with its request's
 * {@code index}, so that a request that waits holds up no other.
 */
public final class Batches {
  public static final String PATH = "/v1/batch";
  public static final String STREAM_PATH = "/v1/stream";
  public static final String MEDIA_TYPE = "application/jsonl";
  public static final int MAX_REQUESTS = 4096;
  public static final int MAX_BYTES = 8 * 1024 * 1024;

  /** On an answer from a node that had to pass requests on, since it does not lead their group. */
  public static final String FORWARDED = "Unpick-Forwarded";

  private Batches() {}

  /** The partition key in an input, if it has one. Throws unless the text is one JSON object. */
  public static @Nullable String keyOf(String input, String keyField) {
    var in = new JsonScanner(input);
    if (in.peek() != '{') {
      throw new IllegalArgumentException("input must be an object");
    }
    String key = null;
    try {
      for (in.beginObject(); in.hasMember(); ) {
        boolean isKey = in.name().equals(keyField);
        if (isKey && in.peek() == '"') {
          key = in.string();
        } else if (isKey && in.isAtWhole()) {
          key = in.decimal().toString();
        } else {
          in.skip();
        }
      }
    } catch (JsonScanner.Unexpected e) {
      throw Json.explain(input, e);
    }
    if (!in.isAtEnd()) {
      throw new IllegalArgumentException("input must be one object");
    }
    return key;
  }

  /**
   * Valid JSON with the same meaning, fit to stand inside a line of UTF-8. It has line breaks only
   * between tokens.
   */
  public static String embeddable(String json) {
    return Json.escapeSurrogates(json.replace('\n', ' ').replace('\r', ' '));
  }
}
