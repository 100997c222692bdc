package dev.unpick.cli.repair;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.PageOptions;
import dev.unpick.cli.access.ReasonOption;
import dev.unpick.model.Json;
import dev.unpick.model.view.Decided;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Inspector;
import dev.unpick.terminal.ChangeText;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.DecisionText;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code unpick decision}. */
@Command(
    name = "decision",
    description = "List and settle what a repair left to a person.",
    subcommands = {
      DecisionCommand.Listing.class,
      DecisionCommand.Keep.class,
      DecisionCommand.Undo.class,
      DecisionCommand.Replace.class,
      DecisionCommand.Run.class,
      DecisionCommand.Resolve.class,
      DecisionCommand.Reopen.class
    })
@SuppressWarnings("NullAway.Init") // Picocli sets what is required.
public final class DecisionCommand {
  @Command(
      name = "list",
      description = "List the open decisions by cause, or the members of one group.")
  static final class Listing extends ConnectedCommand {
    @Option(
        names = "--plan",
        paramLabel = "ID",
        description = "What this unapplied plan would ask.")
    private @Nullable Long plan;

    @Option(names = "--group", paramLabel = "GROUP", description = "List this group's members.")
    private @Nullable String group;

    @Option(
        names = "--principal",
        paramLabel = "NAME",
        description = "Only about this principal's requests.")
    private @Nullable String principal;

    @Mixin private PageOptions page = new PageOptions();

    record Groups(List<DecisionGroup> groups) {}

    @Override
    protected Object run(Terminal terminal, Connection connection) {
      var filter = new DecisionFilter(plan, group, principal);
      Inspector inspector = connection.inspector();
      if (group != null) {
        return page.show(
            terminal, paging -> inspector.decisions(filter, paging), DecisionText::decision);
      }
      List<DecisionGroup> groups = inspector.decisionGroups(filter);
      terminal.say(DecisionText.groups(groups));
      if (!groups.isEmpty()) {
        terminal.say("\n" + ChangeText.block("Next, for example", examples(groups.getFirst())));
      }
      return new Groups(groups);
    }

    private List<String> examples(DecisionGroup first) {
      String which =
          "--group " + Words.quoted(first.id()) + (plan == null ? "" : " --plan " + plan);
      String choice = first.outside() ? "resolve --outcome CHOICE" : "CHOICE";
      return List.of(
          "unpick decision list " + which,
          "unpick decision %s %s --seen %s --reason TEXT"
              .formatted(choice, which, Words.quoted(first.seen())));
    }
  }

  abstract static class Deciding extends ConnectedCommand {
    @Parameters(paramLabel = "ID", description = "The decisions, unless --group is given.")
    List<String> ids = new ArrayList<>();

    @Option(names = "--group", paramLabel = "GROUP", description = "Every member of this group.")
    private @Nullable String group;

    @Option(names = "--plan", paramLabel = "ID", description = "Decide on this unapplied plan.")
    private @Nullable Long plan;

    @Option(
        names = "--seen",
        paramLabel = "MARK",
        description =
            "From `decision list`: leaves out members that came later, and refuses if those shown"
                + " have changed.")
    private @Nullable String seen;

    @Mixin private ReasonOption reason = new ReasonOption();

    boolean cascades() {
      return false;
    }

    Decided decide(Terminal terminal, Connection connection, String choice, @Nullable String input)
        throws InterruptedException {
      if (ids.isEmpty() == (group == null)) {
        throw new CommandFailure(
            "Give either the decisions' ids or --group. `unpick decision list` shows them");
      }
      var order =
          new DecisionOrder(
              choice,
              reason.text(),
              plan,
              group,
              group == null ? ids : null,
              input == null ? null : Json.read(input, ObjectNode.class),
              seen,
              null,
              cascades() ? true : null);
      Decided decided = connection.inspector().decide(order);
      terminal.say(
          decided.repeated()
              ? "An earlier try had saved this."
              : "Saved \"" + choice + "\" for " + Words.count(decided.count(), "decision") + ".");
      follow(terminal, connection, decided);
      if (decided.refusal() != null) {
        throw new CommandFailure(
            "This order left %s as it found them. %s"
                .formatted(Words.count(decided.remaining(), "other"), decided.refusal()));
      }
      if (decided.remaining() > 0) {
        terminal.say(
            Words.number(decided.remaining())
                + " more did not fit into one order. List them and decide again.");
      }
      return decided;
    }
  }

  @Command(name = "keep", description = "Keep actions as they were recorded.")
  static final class Keep extends Deciding {
    @Override
    protected Object run(Terminal terminal, Connection connection) throws InterruptedException {
      return decide(terminal, connection, "keep", null);
    }
  }

  @Command(name = "undo", description = "Cancel actions, and repair what followed from them.")
  static final class Undo extends Deciding {
    @Option(
        names = "--cascade",
        description =
            "With --group: also undo each new member that this causes, to the end. It drafts a"
                + " plan, for you to apply.")
    private boolean cascade;

    @Override
    boolean cascades() {
      return cascade;
    }

    @Override
    protected Object run(Terminal terminal, Connection connection) throws InterruptedException {
      return decide(terminal, connection, "undo", null);
    }
  }

  @Command(name = "replace", description = "Run actions again with another input.")
  static final class Replace extends Deciding {
    @Option(
        names = "--input",
        required = true,
        paramLabel = "JSON",
        description = "The members to change in each input, as a JSON merge patch.")
    private String input;

    @Override
    protected Object run(Terminal terminal, Connection connection) throws InterruptedException {
      return decide(terminal, connection, "replace", input);
    }
  }

  @Command(
      name = "run",
      description = "Run actions that failed, are too deep, or whose code was not kept.")
  static final class Run extends Deciding {
    @Override
    protected Object run(Terminal terminal, Connection connection) throws InterruptedException {
      return decide(terminal, connection, "run", null);
    }
  }

  @Command(name = "resolve", description = "Settle outside effects that Unpick could not.")
  static final class Resolve extends Deciding {
    @Option(
        names = "--outcome",
        required = true,
        paramLabel = "CHOICE",
        description =
            "happened, send, leave or lost, as `decision list` explains; or failed, for a"
                + " compensation that was confirmed and has since failed.")
    private String choice;

    @Option(
        names = "--answer",
        paramLabel = "JSON",
        description = "With happened, what the receiver answered.")
    private @Nullable String answer;

    @Option(
        names = "--repair",
        paramLabel = "ID",
        description = "With failed, whose compensation, if several repairs have made one.")
    private @Nullable Long repair;

    @Option(
        names = "--receiver",
        paramLabel = "NAME",
        description = "With send, where the effect went, if that is what is asked.")
    private @Nullable String receiver;

    @Override
    protected Object run(Terminal terminal, Connection connection) throws InterruptedException {
      String input = repair == null ? answer : Json.write(Map.of("repair", repair));
      return decide(
          terminal,
          connection,
          choice,
          receiver == null ? input : Json.write(Map.of("receiver", receiver)));
    }
  }

  @Command(
      name = "reopen",
      description =
          "Take back a repair's decisions to keep and undo, so that they are asked again.")
  static final class Reopen extends RepairCommand.OneRepair {
    @Mixin private ReasonOption reason = new ReasonOption();

    @Override
    protected Object run(Terminal terminal, Connection connection) throws InterruptedException {
      Decided reopened = connection.inspector().reopen(id, reason.text());
      terminal.say("Took back " + Words.count(reopened.count(), "decision") + ".");
      follow(terminal, connection, reopened);
      if (reopened.remaining() > 0) {
        terminal.say(
            "It leaves "
                + Words.count(reopened.remaining(), "decision")
                + " standing: those to replace or run, and any whose actions have expired.");
      }
      return reopened;
    }
  }

  private static void follow(Terminal terminal, Connection connection, Decided decided)
      throws InterruptedException {
    if (decided.repair() != null) {
      terminal.say("");
      new Following(terminal, connection, decided.repair()).finish();
    }
  }
}
