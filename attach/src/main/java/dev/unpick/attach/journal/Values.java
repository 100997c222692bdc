package dev.unpick.attach.journal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.unpick.model.attach.CellChange;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's text for rows and values, and the short forms that stand for long ones. */
public final class Values {
  private static final String DIGEST = "sha256:";

  /** Before a digest that stands for a long value. No text of PostgreSQL's has this character. */
  private static final String ABRIDGED = "\0=";

  /** Format 1 did not say whether such a text was a digest, or the value itself. */
  private static final String PERHAPS_ABRIDGED = "\0?";

  private static final int DIGEST_CHARS = DIGEST.length() + 64;
  private static final int KEY_CHARS = 200;

  private Values() {}

  /** Splits a row as {@code record_out} writes it. */
  static List<@Nullable String> fields(String row) {
    List<@Nullable String> fields = new ArrayList<>();
    int at = 1;
    while (at < row.length()) {
      if (row.charAt(at) != '"') {
        int comma = row.indexOf(',', at);
        int end = comma < 0 ? row.length() - 1 : comma;
        fields.add(end == at ? null : row.substring(at, end));
        at = end + 1;
        continue;
      }
      var field = new StringBuilder();
      for (at++; row.charAt(at) != '"' || row.charAt(at + 1) == '"'; at++) {
        at += row.charAt(at) == '"' || row.charAt(at) == '\\' ? 1 : 0;
        field.append(row.charAt(at));
      }
      fields.add(field.toString());
      at += 2;
    }
    return fields;
  }

  /** The reverse. */
  static String row(List<@Nullable String> fields) {
    return fields.stream().map(Values::field).collect(joining(",", "(", ")"));
  }

  static String field(@Nullable String value) {
    return value == null ? "" : '"' + value.replace("\\", "\\\\").replace("\"", "\"\"") + '"';
  }

  static String abridged(String digest) {
    return ABRIDGED + digest;
  }

  /** For a value that an update of format 1 left as it was. */
  static String perhapsAbridged(String value) {
    return isLikeADigest(value) ? PERHAPS_ABRIDGED + value : value;
  }

  public static boolean isAbridged(@Nullable String value) {
    return value != null && (value.startsWith(ABRIDGED) || value.startsWith(PERHAPS_ABRIDGED));
  }

  /** The value itself, or its digest if it is too long for Unpick's cells. */
  public static @Nullable String brief(@Nullable String value) {
    if (value != null && isAbridged(value)) {
      return value.substring(ABRIDGED.length());
    }
    return value != null && isLong(value) ? digest(value) : value;
  }

  /** The same, with a mark wherever it could be either. */
  public static @Nullable String reported(@Nullable String value) {
    String brief = brief(value);
    return value == null
            || value.startsWith(PERHAPS_ABRIDGED)
            || !isLikeADigest(requireNonNull(brief))
        ? brief
        : CellChange.marked(requireNonNull(brief), isLong(value));
  }

  private static boolean isLikeADigest(String value) {
    return value.length() == DIGEST_CHARS && value.startsWith(DIGEST);
  }

  static boolean isLong(String value) {
    return value.length() > CellChange.MOST_CHARS || value.startsWith(ABRIDGED);
  }

  private static String digest(String value) {
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(value.getBytes(UTF_8));
      return DIGEST + HexFormat.of().formatHex(hash);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  public static boolean areSame(@Nullable String one, @Nullable String other) {
    if (one == null || other == null || !(isAbridged(one) || isAbridged(other))) {
      return Objects.equals(one, other);
    }
    return Objects.equals(brief(one), brief(other))
        && (isLong(one) == isLong(other)
            || one.startsWith(PERHAPS_ABRIDGED)
            || other.startsWith(PERHAPS_ABRIDGED));
  }

  /** One value as it is, or several with commas between them and quotes where those are needed. */
  public static String key(Image row, List<Integer> slots) {
    String only = slots.size() == 1 ? row.get(slots.getFirst()) : null;
    String key =
        only != null && !only.isEmpty() && !only.startsWith("\"")
            ? only
            : slots.stream().map(slot -> quoted(row.get(slot))).collect(joining(","));
    if (key.length() <= KEY_CHARS) {
      return key;
    }
    return key.substring(0, key.offsetByCodePoints(0, (KEY_CHARS - DIGEST_CHARS) / 2))
        + digest(key);
  }

  private static String quoted(@Nullable String value) {
    if (value == null) {
      return "";
    }
    return value.isEmpty() || value.contains(",") || value.contains("\"")
        ? '"' + value.replace("\"", "\"\"") + '"'
        : value;
  }
}
