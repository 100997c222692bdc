package dev.unpick.attach.journal;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.model.Limits;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Roles and labels can be any text. One that is no principal's name goes by its bytes. */
public final class Principals {
  private static final String ENCODED = "hex:";
  private static final Pattern NAME = Pattern.compile("[\\p{L}\\p{N}][\\p{L}\\p{N}_.:@+/~-]*");
  private static final Pattern BYTES = Pattern.compile(ENCODED + "(\\p{XDigit}{2})++");

  private Principals() {}

  public static String of(String name) {
    String principal =
        NAME.matcher(name).matches() && !name.startsWith(ENCODED)
            ? name
            : ENCODED + HexFormat.of().formatHex(name.getBytes(UTF_8));
    return principal.substring(0, Math.min(principal.length(), Limits.KEY_CHARS));
  }

  public static String nameOf(String principal) {
    return BYTES.matcher(principal).matches()
        ? new String(HexFormat.of().parseHex(principal.substring(ENCODED.length())), UTF_8)
        : principal;
  }

  /**
   * What the names of a principal and of its delegates start with, if {@code ~} is put after each.
   */
  public static String startOf(String principal) {
    if (principal.length() < Limits.KEY_CHARS) {
      return nameOf(principal) + "~";
    }
    // One that was cut stands for every longer name, and may end inside a byte or a character.
    Matcher bytes = BYTES.matcher(principal);
    return bytes.lookingAt() && bytes.end() >= principal.length() - 1
        ? nameOf(bytes.group()).replaceFirst("\ufffd$", "")
        : principal;
  }

  /** All whose revocation cancels a commit. The first is its principal. */
  public static List<String> behind(Commit commit) {
    var names = new LinkedHashSet<>(commit.labels());
    for (String label : commit.labels()) {
      for (int mark = label.indexOf('~', 1); mark > 0; mark = label.indexOf('~', mark + 1)) {
        names.add(label.substring(0, mark));
      }
    }
    names.add(commit.role());
    return names.stream().map(Principals::of).toList();
  }
}
