package dev.unpick.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Keeps the machine's locale out. Unpick's own processes pin theirs. A library runs in other
 * people's, so there only a sentence for people may format a number without naming a locale.
 */
class LocaleLintTest {
  private static final Pattern UNPINNED_MAIN =
      Pattern.compile("void main\\([^{]*\\{\\s*+(?!ProcessLocale\\.pin\\(\\);)");

  private static final String NUMERIC_FORMAT = "\"[^\" \\n]*%[-0-9,.$+(#]*[dfegt][^\" \\n]*\"";

  private static final Pattern LOCAL_FORMAT =
      Pattern.compile(
          String.join(
              "|",
              NUMERIC_FORMAT + "\\s*\\.formatted\\(",
              "\\b(format|printf)\\(\\s*" + NUMERIC_FORMAT,
              "\\bofPattern\\(\"[^\"]*\"\\)",
              "\\b(Decimal|Message|SimpleDate|Number)Format\\b"));

  private static final List<String> LIBRARIES =
      List.of(
          "sdk",
          "model",
          "core/protocol",
          "core/outbox",
          "core/partition",
          "core/coordinator",
          "core/inspect",
          "core/upgrade",
          "storage",
          "replication",
          "connectors",
          "client",
          "terminal",
          "testkit",
          "node");

  @Test
  void everyProcessPinsItsLocaleFirst() throws IOException {
    assertThat(find(UNPINNED_MAIN, List.of("cli", "lab"))).isEmpty();
    assertThat(find(UNPINNED_MAIN, LIBRARIES)).isEmpty();
  }

  @Test
  void noLibraryMakesANameOrANumberInTheDefaultLocale() throws IOException {
    assertThat(find(LOCAL_FORMAT, LIBRARIES)).isEmpty();
  }

  private static List<String> find(Pattern fault, List<String> modules) throws IOException {
    var found = new ArrayList<String>();
    for (String module : modules) {
      try (Stream<Path> files = Files.walk(Path.of("..", module, "src/main/java"))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          fault
              .matcher(Files.readString(file))
              .results()
              .map(MatchResult::group)
              .forEach(text -> found.add(file + ": " + text));
        }
      }
    }
    return found;
  }
}
