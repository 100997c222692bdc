package dev.unpick.cli.data;

import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Why;
import dev.unpick.terminal.ChangeText;
import dev.unpick.terminal.Terminal;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code unpick why}. */
@Command(name = "why", description = "Trace a repaired action or cell back to the revoked action.")
public final class WhyCommand extends ConnectedCommand {
  private static final int LINES_PER_STEP = 3;

  @Mixin private Subject subject = new Subject();

  @Option(
      names = {"--repair", "--plan"},
      paramLabel = "ID",
      description = "Default: the last applied repair that touched it.")
  private @Nullable Long repair;

  @Override
  protected Why run(Terminal terminal, Connection connection) {
    Inspector inspector = connection.inspector();
    Why why =
        subject.ask(action -> inspector.why(action, repair), cell -> inspector.why(cell, repair));
    terminal.say(why.ruling());
    if (why.next() != null) {
      terminal.say(
          "For the steps before these: unpick why " + why.next() + " --repair " + why.repair());
    }
    for (Why.Step step : why.steps().reversed()) {
      terminal.say("  | " + step.because());
      if (step.read() != null) {
        terminal.say("  | " + ChangeText.change(step.read()));
      }
      terminal.say("  v\n" + ChangeText.affected(step.affected(), LINES_PER_STEP));
    }
    return why;
  }
}
