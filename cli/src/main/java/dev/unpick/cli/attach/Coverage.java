package dev.unpick.cli.attach;

import dev.unpick.attach.journal.Journal;
import dev.unpick.attach.journal.TableRules;
import dev.unpick.attach.rules.RuleFile;
import dev.unpick.attach.rules.RuleSet;
import dev.unpick.attach.rules.RuleShares;
import dev.unpick.attach.setup.Installation;
import dev.unpick.attach.setup.Survey;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.attach.Sending;
import dev.unpick.postgres.Sql;
import dev.unpick.terminal.ChangeText;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say what is recorded, and what follows from them. */
final class Coverage {
  @Option(
      names = "--pool",
      paramLabel = "ROLE",
      description = "A role that may name its principal with SET LOCAL unpick.principal.")
  private List<String> pools = new ArrayList<>();

  @Option(
      names = "--exclude",
      paramLabel = "[SCHEMA.]TABLE",
      description =
          "A table not to record, such as a cache or a queue, or SCHEMA.* for all of a schema's."
              + " Leave out `public.`")
  private List<String> excluded = new ArrayList<>();

  @Option(
      names = "--no-pool",
      paramLabel = "ROLE",
      description = "A role that is a pool no longer.")
  private List<String> formerPools = new ArrayList<>();

  @Option(
      names = "--include",
      paramLabel = "[SCHEMA.]TABLE",
      description = "A table that is excluded no longer.")
  private List<String> included = new ArrayList<>();

  @Option(
      names = "--require-name",
      negatable = true,
      description = "Refuse a pool's writes unless it has named its principal.")
  private @Nullable Boolean requiresName;

  @Option(
      names = "--touch",
      paramLabel = "[SCHEMA.]TABLE.COLUMN",
      description = "A timestamp that an undo sets to the present, so that copies hear of it.")
  private List<String> touched = new ArrayList<>();

  @Option(
      names = "--no-touch",
      paramLabel = "[SCHEMA.]TABLE.COLUMN",
      description =
          "One that is touched no longer. Its table's earlier work can then not be undone.")
  private List<String> untouched = new ArrayList<>();

  /** SQL that changes the naming of principals and the touched columns, as far as that is asked. */
  String settings(Sql sql) throws SQLException {
    String calls =
        "select format(E'select unpick.touch(%L, %L);\\n', unnest(?::text[]), ?::boolean)";
    return (requiresName == null
            ? ""
            : "update unpick.installation set requires_name = " + requiresName + ";\n")
        + String.join("", sql.texts(calls, touched, true))
        + String.join("", sql.texts(calls, untouched, false));
  }

  @Option(
      names = "--rules",
      paramLabel = "FILE",
      description =
          "Which columns are copies or sums, and which inserted rows call a service. They replace"
              + " the rules that are installed.")
  private @Nullable Path rules;

  /** SQL that replaces the rules, or nothing if none are given. */
  String rules(Sql sql, Supplier<Sending.Callees> cluster) throws SQLException {
    return rules == null
        ? ""
        : RuleSet.compile(sql, RuleFile.read(rules), excluded(sql), cluster).script();
  }

  /** Of the rules that are given, or else of those that are installed. */
  List<RuleShares.Share> shares(Sql sql, Terminal terminal) throws SQLException {
    Map<String, TableRules> tables =
        rules == null
            ? null
            : RuleSet.compile(sql, RuleFile.read(rules), excluded(sql), () -> null).byTable();
    Installation installed = Installation.find(sql);
    if (installed == null || installed.format() < Journal.FORMAT) {
      if (tables != null) {
        terminal.say(
            "\n"
                + "The rules fit the tables. Once writes are recorded, this says how many each"
                + " explains.");
      }
      return List.of();
    }
    List<RuleShares.Share> shares =
        RuleShares.of(sql, tables != null ? tables : RuleShares.installed(sql));
    say(
        terminal,
        "Recent writes that each rule explains",
        shares.stream().map(Coverage::line).toList());
    return shares;
  }

  private static String line(RuleShares.Share share) {
    return share.writes() == 0
        ? share.rule() + ": there were none"
        : "%s: %d of %d (%d%%)%s"
            .formatted(
                share.rule(),
                share.explained(),
                share.writes(),
                100 * share.explained() / share.writes(),
                share.example() == null ? "" : ". For example, " + share.example());
  }

  List<String> pools(Sql sql) throws SQLException {
    return merged(sql, Installation::pools, pools, formerPools);
  }

  List<String> excluded(Sql sql) throws SQLException {
    return merged(sql, Installation::excluded, excluded, included);
  }

  /** What is installed stays, unless it is taken away by name. */
  private static List<String> merged(
      Sql sql,
      Function<Installation, List<String>> stored,
      List<String> added,
      List<String> removed)
      throws SQLException {
    return Stream.concat(
            Stream.ofNullable(Installation.find(sql)).map(stored).flatMap(List::stream),
            added.stream())
        .filter(name -> !removed.contains(name))
        .distinct()
        .toList();
  }

  Survey survey(Sql sql, Terminal terminal) throws SQLException {
    Survey survey = Survey.of(sql, pools(sql), excluded(sql));
    terminal.say(
        Words.count(survey.tables(), "table") + " to record, and any that are added later.");
    say(terminal, "Fails once it is installed", survey.failing());
    say(terminal, "Not repaired, or only in part", survey.unrepairable());
    if (!survey.obstacles().isEmpty()) {
      throw new CommandFailure(
          ChangeText.block("This database cannot be attached", survey.obstacles()));
    }
    return survey;
  }

  private static void say(Terminal terminal, String heading, List<String> lines) {
    if (!lines.isEmpty()) {
      terminal.say("\n" + ChangeText.block(heading, lines));
    }
  }

  Installation install(
      Sql sql, String service, Supplier<Sending.Callees> cluster, Terminal terminal)
      throws SQLException, InterruptedException {
    String name = Attached.service(service).name();
    survey(sql, terminal);
    Installation.install(sql, name, pools(sql), excluded(sql), settings(sql) + rules(sql, cluster));
    terminal.say("\nInstalled. Each transaction is recorded from now on.");
    return Installation.require(sql, name);
  }
}
