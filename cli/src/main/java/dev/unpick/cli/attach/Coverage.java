package dev.unpick.cli.attach;

import dev.unpick.attach.setup.Installation;
import dev.unpick.attach.setup.Survey;
import dev.unpick.model.attach.Attached;
import dev.unpick.postgres.Sql;
import dev.unpick.terminal.ChangeText;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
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

  /** SQL that changes whether pools must name their principals, if that is asked for. */
  String naming() {
    return requiresName == null
        ? ""
        : "update unpick.installation set requires_name = " + requiresName + ";\n";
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

  Installation install(Sql sql, String service, Terminal terminal)
      throws SQLException, InterruptedException {
    String name = Attached.service(service).name();
    survey(sql, terminal);
    Installation.install(sql, name, pools(sql), excluded(sql), naming());
    terminal.say("\nInstalled. Each transaction is recorded from now on.");
    return Installation.require(sql, name);
  }
}
