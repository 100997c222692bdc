package dev.unpick.attach.journal;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of SQL. A constant is {@code '}, a quoted name starts with {@code "}, and other words
 * are in lower case. Words are looked for only outside brackets.
 */
record Tokens(List<String> all) {
  private static final String CONSTANT = "'";

  /** A string with a backslash before a quote matches nothing, since settings decide its end. */
  private static final Pattern TOKEN =
      Pattern.compile(
          """
          \\s*+(?: ([\\p{L}_][\\p{L}\\d_$]*+)
            | ( \\$\\d++ | \\d++(?:\\.\\d*+)? | (?:'[^']*+(?<!\\\\)')++ )
            | ( (?:"[^"]*+")++ )
            | ( --[^\\r\\n]*+ | /\\*(?:[^*/]++|\\*(?!/)|/(?!\\*))*+\\*/ | \\z )
            | ( :: | (?!/\\*)[^'"$] ) )
          """,
          Pattern.COMMENTS);

  private static final Set<String> HARMLESS = Set.of("begin", "start", "set", "commit", "end");

  /** Null unless the text is understood, and has just one statement that can change rows. */
  static @Nullable Tokens ofOnlyStatement(String text) {
    var tokens = new ArrayList<String>();
    Matcher next = TOKEN.matcher(text);
    for (int at = 0; at < text.length(); at = next.end()) {
      if (!next.region(at, text.length()).lookingAt()) {
        return null;
      }
      if (next.start(1) >= 0) {
        tokens.add(next.group(1).toLowerCase(Locale.ROOT));
      } else if (next.start(2) >= 0) {
        tokens.add(CONSTANT);
      } else if (next.start(3) >= 0) {
        tokens.add('"' + text.substring(next.start(3) + 1, next.end() - 1).replace("\"\"", "\""));
      } else if (next.start(5) >= 0) {
        tokens.add(next.group(5));
      }
    }
    List<Tokens> statements = new Tokens(tokens).split(";");
    statements.removeIf(each -> each.all.isEmpty() || HARMLESS.contains(each.all.getFirst()));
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
    int depth = 0;
    for (int at = 0; at < all.size(); at++) {
      String token = all.get(at);
      if (depth == 0 && token.equals(word) && (at == 0 || !all.get(at - 1).equals("distinct"))) {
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
    int at = startsWith("only") ? 1 : 0;
    while (at + 2 < all.size() && all.get(at + 1).equals(".")) {
      at += 2;
    }
    return at < all.size() ? nameOf(all.get(at)) : "";
  }

  /** Whether it is a whole column, or a list in brackets that has it. */
  boolean lists(String column) {
    return all.size() == 1
        ? nameOf(all.getFirst()).equals(column)
        : startsWith("(")
            && new Tokens(all.subList(1, all.size() - 1))
                .split(",").stream().anyMatch(member -> member.lists(column));
  }

  /**
   * An expression without its brackets, qualifiers and constants' casts: {@code c} for the column,
   * {@code k} for a constant, {@code z} for coalesce, and {@code ?} for any other word.
   */
  String sketch(String column) {
    var sketch = new StringBuilder();
    for (int at = 0; at < all.size(); at++) {
      String token = all.get(at);
      String following = at + 1 < all.size() ? all.get(at + 1) : "";
      if (token.equals(CONSTANT)) {
        sketch.append('k');
        at += following.equals("::") ? 2 : 0;
      } else if (following.equals(".")) {
        at++;
      } else if ("+-=,".contains(token)) {
        sketch.append(token);
      } else if (!"()".contains(token)) {
        boolean isColumn = nameOf(token).equals(column) && !following.equals("(");
        sketch.append(isColumn ? 'c' : token.equals("coalesce") ? 'z' : '?');
      }
    }
    return sketch.toString();
  }

  private static String nameOf(String token) {
    return token.startsWith("\"") ? token.substring(1) : token;
  }
}
