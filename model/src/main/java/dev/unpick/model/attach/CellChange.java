package dev.unpick.model.attach;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.math.BigDecimal;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction did with one cell. Values are the database's text, or null for its null.
 *
 * @param slot the column's number in its table, which a rename keeps
 * @param scale the decimal places of an exact number, {@link #ANY_SCALE}, or null for other types
 * @param addition of an add, unless it is plainly the difference between the values
 * @param perhapsSet true if it left the value as it was, and its SQL may have assigned that
 */
public record CellChange(
    String column,
    int slot,
    @Nullable Integer scale,
    How how,
    @Nullable String before,
    @Nullable String after,
    @Nullable Addition addition,
    @Nullable Boolean perhapsSet) {
  public static final int ANY_SCALE = -1;

  /** Longer values are reported by a digest, and a change of one is never an add. */
  public static final int MOST_CHARS = 100;

  /** No text of PostgreSQL's has it. */
  private static final String MARK = "\0";

  private static final String DIGEST = MARK + "digest";
  private static final String FORMERLY = MARK + "was ";

  private static final Pattern FINITE = Pattern.compile("-?\\d++(\\.\\d++)?");

  /** What it did. */
  public enum How {
    @JsonProperty("saw")
    SAW,
    @JsonProperty("set")
    SET,
    @JsonProperty("add")
    ADD;

    /** What this is in an update that a person has recast. */
    public How as(
        @Nullable Recast recast, boolean exact, @Nullable String before, @Nullable String after) {
      if ((recast != Recast.CHANGES && recast != Recast.ADDS) || this != SET) {
        return this;
      }
      if (Objects.equals(before, after)) {
        return SAW;
      }
      return recast == Recast.ADDS && exact && difference(before, after) != null ? ADD : SET;
    }
  }

  public CellChange(
      String column,
      int slot,
      @Nullable Integer scale,
      How how,
      @Nullable String before,
      @Nullable String after,
      @Nullable Addition addition) {
    this(column, slot, scale, how, before, after, addition, null);
  }

  /** For a digest, or a value that looks like one. Release 0.5.0 marked neither. */
  public static String marked(String text, boolean isDigest) {
    return text + (isDigest ? DIGEST : MARK);
  }

  public static boolean isDigest(@Nullable String value) {
    return value != null && value.endsWith(DIGEST);
  }

  public static @Nullable String unmarked(@Nullable String value) {
    return value == null || value.indexOf(MARK) < 0
        ? value
        : value.substring(0, value.indexOf(MARK));
  }

  /** For an enum's value that had another name at first. */
  public static String renamed(String name, String first) {
    return name + FORMERLY + first;
  }

  /** What a value is called whenever it is reported. */
  public static @Nullable String identity(@Nullable String value) {
    int at = value == null ? -1 : value.indexOf(FORMERLY);
    return value == null || at < 0 ? unmarked(value) : value.substring(at + FORMERLY.length());
  }

  public static boolean areSame(@Nullable String one, @Nullable String other) {
    if (one == null || other == null) {
      return Objects.equals(one, other);
    }
    return Objects.equals(identity(one), identity(other))
        && !isDigestOf(one, other)
        && !isDigestOf(other, one);
  }

  private static boolean isDigestOf(String digest, String checksum) {
    return digest.endsWith(DIGEST) && checksum.endsWith(MARK);
  }

  /** Null unless both are finite numbers, and short. */
  public static @Nullable BigDecimal difference(@Nullable String before, @Nullable String after) {
    BigDecimal from = number(before);
    BigDecimal to = number(after);
    return from == null || to == null || isLong(before) || isLong(after) ? null : to.subtract(from);
  }

  private static boolean isLong(@Nullable String value) {
    return value != null && value.length() > MOST_CHARS;
  }

  /** As in SQL, an add leaves null, NaN and the infinities as they are. */
  public static @Nullable String plus(@Nullable String value, BigDecimal amount) {
    BigDecimal number = number(value);
    return number == null ? value : number.add(amount).toPlainString();
  }

  /** A number with so many decimal places, or as many more as it needs. */
  public static @Nullable String withPlaces(@Nullable String value, int places) {
    BigDecimal number = number(value);
    return number == null
        ? value
        : number.setScale(Math.max(places, number.stripTrailingZeros().scale())).toPlainString();
  }

  /** For the text of an exact number's column. */
  public static @Nullable BigDecimal number(@Nullable String text) {
    return text != null && FINITE.matcher(text).matches() ? new BigDecimal(text) : null;
  }

  public static CellChange saw(Shape.Column column, @Nullable String value) {
    return new CellChange(column.name(), column.slot(), column.scale(), How.SAW, value, null, null);
  }

  public Shape.Column place() {
    return new Shape.Column(slot, column, scale);
  }

  /** The cell as a later transaction finds it. */
  public CellChange left() {
    return saw(place(), how == How.SAW ? before : after);
  }
}
