package dev.unpick.model.json;

import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads a stretch of JSON text in place, and holds it to the limits on inputs. A method that does
 * not find what it is asked for throws {@link Unexpected}, and leaves the scanner spoilt.
 */
public final class JsonScanner {
  /** What {@link #peek} gives at the end of the text. */
  private static final char END = '\uFFFF';

  private static final int LONG_DIGITS = 18;
  private static final int EXPONENT_DIGITS = 9;
  private static final int NAMES_COMPARED_IN_PLACE = 8;

  private final String text;
  private final int end;
  private boolean limited = true;
  private int at;

  /** Whether an object or an array has just been opened, so that no comma is due. */
  private boolean opened;

  /** It has no trace, and a message only if it is about a limit. See {@link Json#explain}. */
  public static final class Unexpected extends RuntimeException {
    private static final long serialVersionUID = 1;

    Unexpected() {
      this(null);
    }

    Unexpected(@Nullable String limit) {
      super(limit, null, false, false);
    }
  }

  public JsonScanner(String text) {
    this(text, 0, text.length());
  }

  public JsonScanner(String text, int from, int to) {
    this.text = text;
    at = from;
    end = to;
  }

  /** For what a cluster has saved, which an earlier release may have let past the limits. */
  public static JsonScanner ofSaved(String text) {
    var scanner = new JsonScanner(text);
    scanner.limited = false;
    return scanner;
  }

  /** The first character of the next token. */
  public char peek() {
    for (; at < end; at++) {
      char next = text.charAt(at);
      if (next > ' ' || (next != ' ' && next != '\n' && next != '\r' && next != '\t')) {
        return next;
      }
    }
    return END;
  }

  public boolean isAtEnd() {
    peek();
    return at == end;
  }

  public void beginObject() {
    expect('{');
    opened = true;
  }

  /** Moves to the next member's name, or past the object's end. */
  public boolean hasMember() {
    return hasNext('}');
  }

  public void beginArray() {
    expect('[');
    opened = true;
  }

  /** Moves to the next element, or past the array's end. */
  public boolean hasElement() {
    return hasNext(']');
  }

  private boolean hasNext(char close) {
    boolean first = opened;
    opened = false;
    if (peek() == close) {
      at++;
      return false;
    }
    if (!first) {
      expect(',');
    }
    return true;
  }

  /** The caller refuses a name that comes twice. */
  public String name() {
    peek();
    int from = at;
    String name = string();
    boolean escaped = name.length() < at - from - 2;
    require(!escaped || !limited || StandardCharsets.UTF_8.newEncoder().canEncode(name));
    expect(':');
    return name;
  }

  /** Moves past these very characters, if they come next. */
  public boolean take(String expected) {
    boolean found = expected.length() <= end - at && text.startsWith(expected, at);
    at += found ? expected.length() : 0;
    return found;
  }

  public String string() {
    expect('"');
    int from = at;
    at = plainUntil(from);
    if (text.charAt(at++) == '"') {
      return text.substring(from, at - 1);
    }
    var unescaped = new StringBuilder().append(text, from, at - 1);
    do {
      unescaped.append(escaped());
      from = at;
      at = plainUntil(from);
      unescaped.append(text, from, at);
    } while (text.charAt(at++) != '"');
    return unescaped.toString();
  }

  /** Where the next quote or backslash of a string is. */
  private int plainUntil(int from) {
    String chars = text;
    for (int index = from, limit = end; index < limit; index++) {
      char next = chars.charAt(index);
      if (next == '"' || next == '\\') {
        return index;
      }
      if (next < ' ') {
        break;
      }
    }
    throw new Unexpected();
  }

  private char escaped() {
    char letter = at < end ? text.charAt(at++) : END;
    if (letter != 'u') {
      int known = "\"\\/bfnrt".indexOf(letter);
      require(known >= 0);
      return "\"\\/\b\f\n\r\t".charAt(known);
    }
    for (int digit = 0; digit < 4; digit++) {
      require(at < end && HexFormat.isHexDigit(text.charAt(at++)));
    }
    return (char) HexFormat.fromHexDigits(text, at - 4, at);
  }

  /** A number without a fraction or an exponent, which fits. */
  public long whole() {
    peek();
    int from = at;
    require(skipNumber());
    if (at - from > LONG_DIGITS) {
      BigDecimal large = new BigDecimal(text.substring(from, at));
      require(large.unscaledValue().bitLength() < Long.SIZE);
      return large.longValue();
    }
    boolean negative = text.charAt(from) == '-';
    long value = 0;
    for (int index = negative ? from + 1 : from; index < at; index++) {
      value = 10 * value + (text.charAt(index) - '0');
    }
    return negative ? -value : value;
  }

  public BigDecimal decimal() {
    peek();
    int from = at;
    skipNumber();
    try {
      return new BigDecimal(text.substring(from, at));
    } catch (NumberFormatException _) {
      throw new Unexpected(); // Its exponent is out of range.
    }
  }

  /** Whether a number without a fraction or an exponent comes next. */
  public boolean isAtWhole() {
    char first = peek();
    int from = at;
    boolean whole = (first == '-' || isDigit(first)) && skipNumber();
    at = from;
    return whole;
  }

  /** Returns whether it is whole. */
  private boolean skipNumber() {
    takeChar('-');
    int digits = takeChar('0') ? 0 : skipDigits();
    int wholeUntil = at;
    if (takeChar('.')) {
      digits += digits == 0 ? skipSignificantDigits() : skipDigits();
    }
    int exponentDigits = 0;
    if (takeChar('e') || takeChar('E')) {
      var _ = takeChar('+') || takeChar('-');
      exponentDigits = skipSignificantDigits();
    }
    if (limited && (digits > Limits.DECIMAL_DIGITS || exponentDigits > EXPONENT_DIGITS)) {
      throw new Unexpected(
          "A number has at most %d digits, and %d in its exponent"
              .formatted(Limits.DECIMAL_DIGITS, EXPONENT_DIGITS));
    }
    return at == wholeUntil;
  }

  /** Zeros in front do not count, so a number has as many digits however it is written. */
  private int skipSignificantDigits() {
    int first = at;
    skipDigits();
    while (first < at && text.charAt(first) == '0') {
      first++;
    }
    return at - first;
  }

  private int skipDigits() {
    int from = at;
    while (at < end && isDigit(text.charAt(at))) {
      at++;
    }
    require(at > from);
    return at - from;
  }

  public boolean flag() {
    boolean value = peek() == 't';
    require(take(value ? "true" : "false"));
    return value;
  }

  /** Moves past a null, if one comes next. */
  public boolean takeNull() {
    if (peek() != 'n') {
      return false;
    }
    require(take("null"));
    return true;
  }

  /** Moves past any value that an input may be, and returns it as it was written. */
  public String raw() {
    peek();
    int from = at;
    skip();
    return text.substring(from, at);
  }

  public void skip() {
    skip(limited ? Limits.JSON_DEPTH : Json.SAVED_DEPTH);
  }

  public void skip(int levels) {
    switch (peek()) {
      case '{' -> skipObject(levels - 1);
      case '[' -> {
        requireDepth(levels - 1);
        for (beginArray(); hasElement(); ) {
          skip(levels - 1);
        }
      }
      case '"' -> {
        for (at = plainUntil(at + 1); text.charAt(at++) != '"'; at = plainUntil(at)) {
          escaped();
        }
      }
      case 't', 'f' -> flag();
      case 'n' -> takeNull();
      default -> skipNumber();
    }
  }

  private void skipObject(int levels) {
    requireDepth(levels);
    var few = new String[NAMES_COMPARED_IN_PLACE];
    @Nullable Set<String> many = null;
    beginObject();
    for (int count = 0; hasMember(); count++) {
      String name = name();
      for (int earlier = Math.min(count, few.length) - 1; earlier >= 0; earlier--) {
        require(!name.equals(few[earlier]));
      }
      if (count < few.length) {
        few[count] = name;
      } else {
        many = many == null ? new HashSet<>() : many;
        require(many.add(name));
      }
      skip(levels);
    }
  }

  private static void requireDepth(int levelsLeft) {
    if (levelsLeft < 0) {
      throw new Unexpected(
          "The nesting depth is too great: a value is at most " + Limits.JSON_DEPTH + " deep");
    }
  }

  private boolean takeChar(char wanted) {
    boolean found = at < end && text.charAt(at) == wanted;
    at += found ? 1 : 0;
    return found;
  }

  private void expect(char wanted) {
    require(peek() == wanted);
    at++;
  }

  private static boolean isDigit(char next) {
    return next >= '0' && next <= '9';
  }

  /** For what a caller expects of the text. */
  public static void require(boolean expected) {
    if (!expected) {
      throw new Unexpected();
    }
  }
}
