package dev.unpick.cli.data;

import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.client.RefusedException;
import dev.unpick.model.api.Problem;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Sources;
import dev.unpick.model.view.Why;
import dev.unpick.terminal.ChangeText;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code unpick why}. */
@Command(
    name = "why",
    description =
        "Trace a value or an action back to the principals behind it or, if it was repaired, to the"
            + " order that led to that.")
public final class WhyCommand extends ConnectedCommand {
  private static final int LINES_PER_STEP = 3;

  @Mixin private Subject subject = new Subject();

  @Option(
      names = {"--repair", "--plan"},
      paramLabel = "ID",
      description = "Default: the last applied repair that touched it.")
  private @Nullable Long repair;

  @Option(names = "--sources", description = "Show what it rests on now, even if it was repaired.")
  private boolean wantsSources;

  @Override
  protected Object run(Terminal terminal, Connection connection) {
    Inspector inspector = connection.listings();
    if (wantsSources && repair != null) {
      throw new CommandFailure("--sources shows history as it stands, so it takes no --repair");
    }
    try {
      return wantsSources ? sources(terminal, inspector) : ruling(terminal, inspector);
    } catch (RefusedException unrepaired) {
      if (wantsSources || repair != null || unrepaired.problem() != Problem.NOT_FOUND) {
        throw unrepaired;
      }
      return sources(terminal, inspector);
    }
  }

  private Sources sources(Terminal terminal, Inspector inspector) {
    Sources sources = subject.ask(inspector::sources, inspector::sources);
    terminal.say(SourcesText.of(sources));
    return sources;
  }

  private Why ruling(Terminal terminal, Inspector inspector) {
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
    if (repair == null) {
      terminal.say("\nFor what it rests on now, add --sources.");
    }
    return why;
  }
}
