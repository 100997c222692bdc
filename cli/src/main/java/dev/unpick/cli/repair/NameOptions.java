package dev.unpick.cli.repair;

import dev.unpick.client.Operator;
import dev.unpick.client.UnpickClient;
import dev.unpick.model.api.Labels;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Whom an order is about. */
final class NameOptions {
  @Parameters(arity = "0..*", paramLabel = "AGENT", description = "Principals or grants.")
  private List<String> principals = new ArrayList<>();

  @Option(
      names = "--label",
      paramLabel = "KEY=VALUE",
      description = "All work under this label, whoever did it. Repeat it to cover more.")
  private List<String> labels = new ArrayList<>();

  List<String> all() {
    return with(Stream.empty());
  }

  /** With all that a repair has revoked, if one is given. */
  List<String> andRevokedBy(@Nullable Long repair, Operator operator) {
    return repair == null
        ? all()
        : with(
            UnpickClient.await(operator.show(repair)).rulings().stream()
                .filter(Ruling.Revoke.class::isInstance)
                .map(ruling -> ((Ruling.Revoke) ruling).principal()));
  }

  private List<String> with(Stream<String> others) {
    List<String> names =
        Stream.of(principals.stream(), labels.stream().map(Labels::checked), others)
            .flatMap(each -> each)
            .distinct()
            .toList();
    if (names.isEmpty()) {
      throw new CommandFailure("This order is about nobody. Name an agent, or give --label");
    }
    // It reads as "this agent's work under that label", and would cover far more.
    if (!principals.isEmpty() && !labels.isEmpty()) {
      throw new CommandFailure(
          "--label covers every agent that has it, so it takes no agents beside it");
    }
    return names;
  }

  /** Says which names a repair has no ruling for. */
  static void warnOfLeftOut(Terminal terminal, List<String> names, RepairView repair) {
    var leftOut = new LinkedHashSet<>(names);
    for (Ruling ruling : repair.rulings()) {
      if (ruling instanceof Ruling.OnPrincipal named) {
        leftOut.remove(named.principal());
      }
    }
    if (!leftOut.isEmpty()) {
      terminal.warn("There is nothing to do for " + Words.some(List.copyOf(leftOut)) + ".");
    }
  }
}
