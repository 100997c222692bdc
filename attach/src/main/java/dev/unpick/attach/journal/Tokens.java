package dev.unpick.attach.journal;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of SQL. A constant starts with {@code '}, a quoted name with {@code "}, and other words
 * are in lower case. Words are looked for only outside brackets.
 */
record Tokens(List<String> all) {
  private static final String CONSTANT = "'";

  private static final String ESCAPING = "(?:'(?:[^'\\\\]++|\\\\.)*+')++";

  /** With {@code standard_conforming_strings}, and without. */
  private static final Pattern STANDARD = token("(?:'[^']*+')++");

  private static final Pattern LEGACY = token(ESCAPING);

  private static final Set<String> HARMLESS = Set.of("begin", "start", "set", "commit", "end");

  private static final Set<String> WHOLE_TYPES =
      Set.of("int", "int2", "int4", "int8", "smallint", "integer", "bigint");

  /** What follows {@code SET} in an update, an upsert or a merge. */
  record SetList(String table, Tokens assignments) {}

  private static Pattern token(String string) {
    return Pattern.compile(
        """
        \\s*+(?: (?![eE]')([\\p{L}_][\\p{L}\\d_$]*+)
          | ( \\$\\d++ | \\d++(?:\\.\\d*+)? | %s | [eE]%s )
          | ( (?:"[^"]*+")++ )
          | ( --[^\\r\\n]*+ | /\\*(?:[^*/]++|\\*(?!/)|/(?!\\*))*+\\*/ | \\z )
          | ( :: | (?!/\\*)[^'"$] )
          | ( \\$[\\p{L}\\d_]*+\\$ ) .*? \\6 )
        """
            .formatted(string, ESCAPING),
        Pattern.COMMENTS | Pattern.DOTALL);
  }

  /** Null unless the text has just one reading, whatever its session's settings were. */
  static @Nullable Tokens of(String text) {
    Tokens standard = of(text, STANDARD);
    Tokens legacy = text.contains("\\'") ? of(text, LEGACY) : null;
    if (standard == null) {
      return legacy;
    }
    return legacy == null || legacy.equals(standard) ? standard : null;
  }

  private static @Nullable Tokens of(String text, Pattern token) {
    var tokens = new ArrayList<String>();
    Matcher next = token.matcher(text);
    for (int at = 0; at < text.length(); at = next.end()) {
      if (!next.region(at, text.length()).lookingAt()) {
        return null;
      }
      if (next.start(1) >= 0) {
        tokens.add(next.group(1).toLowerCase(Locale.ROOT));
      } else if (next.start(2) >= 0) {
        String constant = next.group(2);
        tokens.add(
            constant.startsWith(CONSTANT)
                ? constant.substring(0, constant.length() - 1)
                : CONSTANT + constant);
      } else if (next.start(6) >= 0) {
        tokens.add(CONSTANT);
      } else if (next.start(3) >= 0) {
        tokens.add('"' + text.substring(next.start(3) + 1, next.end() - 1).replace("\"\"", "\""));
      } else if (next.start(5) >= 0) {
        tokens.add(next.group(5));
      }
    }
    return new Tokens(tokens);
  }

  List<SetList> setLists() {
    var lists = new ArrayList<SetList>();
    String into = "";
    String target = null;
    for (int at = 0; at < all.size(); at++) {
      switch (all.get(at)) {
        case "into" -> into = from(at + 1).tableName();
        case "update" -> target = from(at + 1).startsWith("set") ? into : from(at + 1).tableName();
        case ";" -> target = null;
        case "set" -> {
          if (target != null) {
            lists.add(new SetList(target, from(at + 1).assignments()));
          }
          target = null;
        }
        default -> {}
      }
    }
    return lists;
  }

  private Tokens from(int start) {
    return new Tokens(all.subList(start, all.size()));
  }

  /** A merge's next {@code WHEN} stays with the last value, since it has no comma of its own. */
  private Tokens assignments() {
    return new Tokens(
        all.subList(0, find(Set.of(";", ")", "from", "where", "returning", "set")::contains)));
  }

  /** Null unless it has just one statement that can change rows. */
  @Nullable Tokens onlyStatement() {
    List<Tokens> statements = split(";");
    statements.removeIf(each -> each.all.isEmpty() || HARMLESS.contains(each.all.getFirst()));
    // That is how the trigger gives one EXECUTE.
    if (statements.stream()
        .map(each -> each.all.getFirst())
        .toList()
        .equals(List.of("do", "prepare", "execute"))) {
      return statements.get(1).after("as");
    }
    return statements.size() == 1 ? statements.getFirst() : null;
  }

  boolean startsWith(String word) {
    return !all.isEmpty() && all.getFirst().equals(word);
  }

  boolean has(String word) {
    return find(word) < all.size();
  }

  /** All of it, if it lacks the word. */
  Tokens before(String word) {
    return new Tokens(all.subList(0, find(word)));
  }

  /** Nothing, if it lacks the word. */
  Tokens after(String word) {
    return new Tokens(all.subList(Math.min(find(word) + 1, all.size()), all.size()));
  }

  List<Tokens> split(String word) {
    var parts = new ArrayList<Tokens>();
    for (Tokens rest = this; !rest.all.isEmpty(); rest = rest.after(word)) {
      parts.add(rest.before(word));
    }
    return parts;
  }

  private int find(String word) {
    return find(word::equals);
  }

  private int find(Predicate<String> wanted) {
    int depth = 0;
    for (int at = 0; at < all.size(); at++) {
      String token = all.get(at);
      if (depth == 0 && wanted.test(token) && (at == 0 || !all.get(at - 1).equals("distinct"))) {
        return at;
      }
      switch (token.charAt(0)) {
        case '(', '[' -> depth++;
        case ')', ']' -> depth--;
        default -> {}
      }
    }
    return all.size();
  }

  /** Of an update's target, without its schema. */
  String tableName() {
    int at = tableNameAt();
    return at < all.size() ? nameOf(all.get(at)) : "";
  }

  /** Of an update's target. It is empty if none is given. */
  String schemaName() {
    int at = tableNameAt();
    return at < 2 ? "" : nameOf(all.get(at - 2));
  }

  private int tableNameAt() {
    int at = startsWith("only") ? 1 : 0;
    while (at + 2 < all.size() && all.get(at + 1).equals(".")) {
      at += 2;
    }
    return at;
  }

  /** Whether it is a column or a part of it, or a list in brackets that has one. */
  boolean lists(String column) {
    return startsWith("(")
        ? from(1).before(")").split(",").stream().anyMatch(member -> member.lists(column))
        : !all.isEmpty() && nameOf(all.getFirst()).equals(column);
  }

  /** The text of each constant. It is empty if a cast may change the value. */
  List<String> constants() {
    var constants = new ArrayList<String>();
    for (int at = 0; at < all.size(); at++) {
      if (all.get(at).startsWith(CONSTANT)) {
        String text = all.get(at).substring(1);
        String type =
            at + 2 < all.size() && all.get(at + 1).equals("::") ? all.get(at + 2) : "numeric";
        boolean exact =
            type.equals("numeric") || (WHOLE_TYPES.contains(type) && !text.contains("."));
        constants.add(exact && !hasModifier(at) ? text : "");
      }
    }
    return constants;
  }

  /**
   * An expression without its brackets, qualifiers and constants' casts: {@code c} for the column,
   * {@code k} for a constant, {@code z} and {@code )} around a coalesce, and {@code ?} for any
   * other word.
   */
  String sketch(String column) {
    var sketch = new StringBuilder();
    int coalesceEnd = -1;
    for (int at = 0; at < all.size(); at++) {
      String token = all.get(at);
      String following = at + 1 < all.size() ? all.get(at + 1) : "";
      if (token.startsWith(CONSTANT)) {
        sketch.append('k');
        at += hasModifier(at) ? 4 + from(at + 4).find(")") : following.equals("::") ? 2 : 0;
      } else if (following.equals(".")) {
        at++;
      } else if (token.equals("coalesce") && following.equals("(")) {
        sketch.append('z');
        coalesceEnd = at + 2 + from(at + 2).find(")");
      } else if ("+-=,".contains(token) || at == coalesceEnd) {
        sketch.append(token);
      } else if (!"()".contains(token)) {
        sketch.append(nameOf(token).equals(column) && !following.equals("(") ? 'c' : '?');
      }
    }
    return sketch.toString();
  }

  /** Whether a constant is cast to a type such as {@code numeric(10, 2)}. */
  private boolean hasModifier(int at) {
    return at + 3 < all.size() && all.get(at + 1).equals("::") && all.get(at + 3).equals("(");
  }

  private static String nameOf(String token) {
    return token.startsWith("\"") ? token.substring(1) : token;
  }
}
