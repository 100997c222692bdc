package dev.unpick.cli.data;

import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.RangeOptions;
import dev.unpick.model.Json;
import dev.unpick.model.view.HandlerOutputs;
import dev.unpick.model.view.Page;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code unpick declarations}. */
@Command(
    name = "declarations",
    description = "Print the writes and calls that history suggests, for the cluster file.")
public final class DeclarationsCommand extends ConnectedCommand {
  @Parameters(arity = "0..1", paramLabel = "SERVICE", description = "Default: all.")
  private @Nullable String service;

  @Mixin private RangeOptions range = new RangeOptions();

  record Found(List<HandlerOutputs> handlers) {}

  @Override
  protected Found run(Terminal terminal, Connection connection) {
    List<HandlerOutputs> all = List.of();
    String cursor = null;
    do {
      Page<HandlerOutputs> page = connection.listings().outputs(service, range.range(), cursor);
      all = HandlerOutputs.merged(Stream.concat(all.stream(), page.items().stream()));
      cursor = page.next();
      long actions = all.stream().mapToLong(HandlerOutputs::actions).sum();
      terminal.progress("Read " + Words.count(actions, "action"));
    } while (cursor != null);
    List<HandlerOutputs> undeclared = all.stream().filter(it -> it.declared() == null).toList();
    terminal.say(undeclared.isEmpty() ? "# No handler lacks a declaration." : yaml(undeclared));
    return new Found(all);
  }

  private static String yaml(List<HandlerOutputs> handlers) {
    var text =
        new StringBuilder(
            """
            # History shows only the branches that were taken. Check this against the code:
            # a handler fails if it writes or calls anything else.
            services:\
            """);
    String last = "";
    for (HandlerOutputs each : handlers) {
      if (!each.service().equals(last)) {
        last = each.service();
        text.append("\n  - name: ").append(last).append("\n    handlers:");
      }
      text.append("\n      ")
          .append(
              each.actions() == 0
                  ? "# %s has not run. While it is undeclared, it may call anything."
                      .formatted(each.handler())
                  : "%s: {writes: %s, calls: %s}  # %s"
                      .formatted(
                          each.handler(),
                          Json.write(each.seen().writes()),
                          Json.write(each.seen().calls()),
                          Words.count(each.actions(), "action")));
    }
    return text.toString();
  }
}
