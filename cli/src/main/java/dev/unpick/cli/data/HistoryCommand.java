package dev.unpick.cli.data;

import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.PageOptions;
import dev.unpick.model.view.ActionRecord;
import dev.unpick.model.view.Inspector;
import dev.unpick.terminal.Terminal;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code unpick history}. */
@Command(
    name = "history",
    description = "Show who wrote a row or a field, newest first, or one action's whole record.")
public final class HistoryCommand extends ConnectedCommand {
  @Mixin private Subject subject = new Subject();
  @Mixin private PageOptions page = new PageOptions();

  @Override
  protected Object run(Terminal terminal, Connection connection) {
    Inspector inspector = connection.listings();
    return subject.<Object>ask(
        action -> {
          ActionRecord record = inspector.action(action);
          terminal.say(HistoryText.action(record));
          return record;
        },
        cell ->
            page.show(terminal, paging -> inspector.history(cell, paging), HistoryText::version));
  }
}
