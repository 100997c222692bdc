package dev.unpick.attach.journal;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the enums' values within one type have been called. No name has meant two of them.
 *
 * @param names by any of them, all names that a value has had, oldest first
 * @param parts an array's element, or a composite type's fields
 */
public record Renames(Map<String, List<String>> names, List<Renames> parts, boolean isArray) {
  static final Renames NONE = new Renames(Map.of(), List.of(), false);

  /** An array's bounds are followed by {@code =} and its first brace. */
  private static final Pattern ELEMENT =
      Pattern.compile("(?<=[{,])(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"|[^{},\"]++)", Pattern.DOTALL);

  private static final Pattern QUOTED_ELEMENT = Pattern.compile("(?si)|null|.*[\"\\\\{},\\s].*");
  private static final Pattern QUOTED_FIELD = Pattern.compile("(?s)|.*[\"\\\\(),\\s].*");

  /** Where a type has enums, as {@code unpick.form_of} gives it. */
  @JsonIgnoreProperties("opaque")
  public record Form(
      @Nullable List<String> labels, @Nullable Form element, @Nullable List<Form> fields) {
    private List<Form> parts() {
      return element != null ? List.of(element) : requireNonNullElse(fields, List.of());
    }
  }

  /** With what one migration has renamed. */
  Renames then(Form was, Form now) {
    if (was.labels != null && now.labels != null && was.labels.size() == now.labels.size()) {
      var all = new HashMap<>(names);
      for (int at = 0; at < was.labels.size(); at++) {
        String old = was.labels.get(at);
        if (!now.labels.contains(old)) {
          var known = new ArrayList<>(names.getOrDefault(old, List.of(old)));
          known.add(now.labels.get(at));
          known.forEach(name -> all.put(name, known));
        }
      }
      return all.isEmpty() ? NONE : new Renames(all, List.of(), false);
    }
    if (now.parts().isEmpty() || was.parts().size() != now.parts().size()) {
      return this;
    }
    List<Renames> next =
        IntStream.range(0, now.parts().size())
            .mapToObj(at -> part(at).then(was.parts().get(at), now.parts().get(at)))
            .toList();
    return next.stream().allMatch(NONE::equals)
        ? NONE
        : new Renames(Map.of(), next, now.element != null);
  }

  private Renames part(int at) {
    return at < parts.size() ? parts.get(at) : NONE;
  }

  /** A value's text, with one name chosen for each enum's value in it. */
  @Nullable String spell(@Nullable String value, Function<List<String>, String> choice) {
    if (value == null || value.startsWith(Layout.UNKNOWN)) {
      return value;
    }
    if (parts.isEmpty()) {
      List<String> known = names.get(value);
      return known == null ? value : choice.apply(known);
    }
    return isArray ? spellElements(value, choice) : spellFields(value, choice);
  }

  /** As {@code array_out} does. */
  private String spellElements(String array, Function<List<String>, String> choice) {
    return ELEMENT
        .matcher(array)
        .replaceAll(
            found -> {
              if (found.group().equals("NULL")) {
                return "NULL";
              }
              String given =
                  found.group(1) == null
                      ? found.group()
                      : found.group(1).replaceAll("(?s)\\\\(.)", "$1");
              String text = String.valueOf(part(0).spell(given, choice));
              return Matcher.quoteReplacement(
                  QUOTED_ELEMENT.matcher(text).matches()
                      ? '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"'
                      : text);
            });
  }

  /** As {@code record_out} does. */
  private String spellFields(String row, Function<List<String>, String> choice) {
    List<@Nullable String> fields = Values.fields(row);
    return IntStream.range(0, fields.size())
        .mapToObj(at -> field(part(at).spell(fields.get(at), choice)))
        .collect(joining(",", "(", ")"));
  }

  private static String field(@Nullable String text) {
    return text != null && !QUOTED_FIELD.matcher(text).matches() ? text : Values.field(text);
  }
}
