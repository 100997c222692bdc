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
import picocli.CommandLine.Option;

/** The options that say what is recorded, and what follows from them. */
final class Coverage {
  @Option(
      names = "--pool",
      paramLabel = "ROLE",
      description = "A role that may name its principal with SET LOCAL unpick.principal.")
  List<String> pools = new ArrayList<>();

  @Option(
      names = "--exclude",
      paramLabel = "[SCHEMA.]TABLE",
      description = "A table not to record, such as a cache or a queue. Leave out `public.`")
  List<String> excluded = new ArrayList<>();

  Survey survey(Sql sql, Terminal terminal) throws SQLException {
    Survey survey = Survey.of(sql, pools, excluded);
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
    Installation.install(sql, name, pools, excluded);
    terminal.say("\nInstalled. Each transaction is recorded from now on.");
    return Installation.require(sql, name);
  }
}
