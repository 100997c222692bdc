package dev.unpick.client.wire;

import java.util.List;
import java.util.Locale;

/** What a request does: its {@code op} in a batch, and the end of its path when it is alone. */
public enum Op {
  INVOKE,
  GET,
  SET,
  INSERT,
  DELETE,
  SAVE,
  UPSERT,
  CITE;

  private static final List<Op> ALL = List.of(values());

  private final String text = name().toLowerCase(Locale.ROOT);

  public static Op parse(String text) {
    for (Op op : ALL) {
      if (op.text.equals(text)) {
        return op;
      }
    }
    throw new IllegalArgumentException(
        "There is no op \"%.40s\". The ops are: %s".formatted(text, ALL));
  }

  @Override
  public String toString() {
    return text;
  }
}
