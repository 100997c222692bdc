package dev.unpick.model.api;

import java.util.HashSet;
import java.util.List;
import java.util.regex.Pattern;

/**
 * A label, such as {@code model=v7}, is one more name in a caller's {@link Caller#via}. So it is
 * recorded, indexed, blocked and revoked as a grant is. No principal or grant has an equals sign.
 */
public final class Labels {
  private static final int MAX_COUNT = 8;
  private static final Pattern FORM = Pattern.compile("[A-Za-z][\\w.-]{0,31}=[\\w.:@+/-]{1,96}");

  private Labels() {}

  public static boolean isLabel(String name) {
    return name.indexOf('=') >= 0;
  }

  public static List<String> among(List<String> names) {
    return names.stream().filter(Labels::isLabel).toList();
  }

  /** The principals and grants among some names. */
  public static List<String> without(List<String> names) {
    return names.stream().filter(name -> !isLabel(name)).toList();
  }

  /** A name for people, such as {@code bot-7 (model=v7 prompt=12)}. */
  public static String after(String name, List<String> labels) {
    return labels.isEmpty() ? name : name + " (" + String.join(" ", labels) + ")";
  }

  /** Returns the label, or throws an {@link IllegalArgumentException} if it is none. */
  public static String checked(String label) {
    if (!FORM.matcher(label).matches()) {
      throw new IllegalArgumentException(
          ("The label \"%.160s\" must be KEY=VALUE in ASCII. A key is a letter and up to 31"
                  + " letters, digits or _.-, and a value is up to 96 letters, digits or _.:@+/-")
              .formatted(label));
    }
    return label;
  }

  /** Throws an {@link IllegalArgumentException} unless one token can carry these. */
  public static void check(List<String> labels) {
    if (labels.size() > MAX_COUNT) {
      throw new IllegalArgumentException("A token has at most " + MAX_COUNT + " labels");
    }
    var keys = new HashSet<String>();
    for (String label : labels) {
      String key = checked(label).substring(0, label.indexOf('='));
      if (!keys.add(key)) {
        throw new IllegalArgumentException("A token has only one value for the label " + key);
      }
    }
  }
}
