package dev.unpick.cli.data;

import dev.unpick.cli.access.QualifiedName;
import dev.unpick.model.ActionId;
import dev.unpick.model.view.CellName;
import dev.unpick.terminal.CommandFailure;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Parameters;

/** What a question is about: an action, or a row or one of its fields. */
@SuppressWarnings("NullAway.Init") // Picocli sets what is required.
final class Subject {
  @Parameters(
      index = "0",
      paramLabel = "ACTION|SERVICE.TABLE",
      description = "An action's id, or a table.")
  private String first;

  @Parameters(index = "1", arity = "0..1", paramLabel = "KEY", description = "The table's row.")
  private @Nullable String key;

  @Parameters(
      index = "2",
      arity = "0..1",
      paramLabel = "FIELD",
      description = "Default: the whole row.")
  private @Nullable String field;

  <T> T ask(Function<ActionId, T> aboutAction, Function<CellName, T> aboutCell) {
    if (key != null) {
      // An attached database's table can have a schema, and so a dot of its own.
      String[] names = first.split("\\.", 2);
      QualifiedName table =
          names.length == 2 && names[1].contains(".")
              ? new QualifiedName(names[0], names[1])
              : QualifiedName.parse(first);
      return aboutCell.apply(new CellName(table.service(), table.name(), key, field));
    }
    if (first.isEmpty() || !Character.isDigit(first.charAt(0))) {
      throw new CommandFailure("Give an action's id, or a table and a row's key");
    }
    // An outside effect's id is its action's and then its name, and it has the same cause.
    return aboutAction.apply(ActionId.parse(first.split(":", -1)[0]));
  }
}
