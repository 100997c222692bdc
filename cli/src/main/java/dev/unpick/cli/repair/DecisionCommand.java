package dev.unpick.cli.repair;

import static dev.unpick.client.UnpickClient.await;

import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.PageOptions;
import dev.unpick.cli.access.ReasonOption;
import dev.unpick.client.RefusedException;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Question;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.AmendmentOrder;
import dev.unpick.model.view.Decided;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.QuestionItem;
import dev.unpick.terminal.ChangeText;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.DecisionText;
import dev.unpick.terminal.QuestionText;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TerminalCommand;
import dev.unpick.terminal.Words;
import java.util.ArrayList;
import java.util.LinkedHashSet;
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
      QuestionCommands.Show.class,
      DecisionCommand.Keep.class,
      DecisionCommand.Undo.class,
      DecisionCommand.Replace.class,
      DecisionCommand.Rerun.class,
      DecisionCommand.Run.class,
      DecisionCommand.Resolve.class,
      QuestionCommands.Close.class,
      DecisionCommand.Reopen.class
    })
@SuppressWarnings("NullAway.Init") // Picocli sets what is required.
public final class DecisionCommand {
  @Command(
      name = "list",
      description =
          "List the open decisions by cause and the repairs' questions, or one group's members.")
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

    record Groups(List<DecisionGroup> groups, List<Question> questions) {}

    @Override
    protected Object run(Terminal terminal, Connection connection) {
      var filter = new DecisionFilter(plan, group, principal);
      Inspector inspector = connection.listings();
      if (group != null) {
        return page.show(
            terminal, paging -> inspector.decisions(filter, paging), DecisionText::decision);
      }
      List<DecisionGroup> groups = inspector.decisionGroups(filter);
      List<Question> questions = questions(inspector);
      var parts = new ArrayList<String>();
      if (!groups.isEmpty() || questions.isEmpty()) {
        parts.add(DecisionText.groups(groups));
      }
      parts.addAll(QuestionText.questions(questions));
      var next = new ArrayList<String>();
      groups.stream().limit(1).forEach(first -> next.addAll(examples(first)));
      questions.stream().limit(1).forEach(first -> next.add(toShow(first)));
      if (!next.isEmpty()) {
        parts.add(ChangeText.block("Next, for example", next));
      }
      terminal.say(String.join("\n\n", parts));
      return new Groups(groups, questions);
    }

    /** They belong to no principal, so staff and agents, who list only their own, have none. */
    private List<Question> questions(Inspector inspector) {
      try {
        return principal != null
            ? List.of()
            : inspector.questions().stream()
                .filter(each -> plan == null || each.repair() == plan)
                .toList();
      } catch (RefusedException refused) {
        if (refused.problem() != Problem.FORBIDDEN) {
          throw refused;
        }
        return List.of();
      }
    }

    private List<String> examples(DecisionGroup first) {
      String which =
          "--group " + Words.quoted(first.id()) + (plan == null ? "" : " --plan " + plan);
      if (first.options().stream().anyMatch(it -> it.choice().equals("holds"))) {
        return List.of(
            "unpick decision list " + which,
            "unpick decision holds " + which + " --file FILE --others unchanged --reason TEXT");
      }
      String choice = first.outside() ? "resolve --outcome CHOICE" : "CHOICE";
      return List.of(
          "unpick decision list " + which,
          "unpick decision %s %s --seen %s --reason TEXT"
              .formatted(choice, which, Words.quoted(first.seen())));
    }
  }

  static String toShow(Question question) {
    return "unpick decision show " + Words.quoted(question.id());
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

    @Mixin ReasonOption reason = new ReasonOption();

    boolean namesOnlyIds() {
      return !ids.isEmpty() && group == null && plan == null && seen == null && !cascades();
    }

    boolean cascades() {
      return false;
    }

    Outcome decide(Terminal terminal, Connection connection, String choice, @Nullable String input)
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
      Outcome outcome = follow(terminal, connection, decided);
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
      return outcome;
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

    @Option(
        names = "--question",
        paramLabel = "QUESTION",
        description = "The ids are of actions in this question's list. It stays open.")
    private @Nullable String question;

    @Override
    boolean cascades() {
      return cascade;
    }

    @Override
    protected Object run(Terminal terminal, Connection connection) throws InterruptedException {
      return question == null
          ? decide(terminal, connection, "undo", null)
          : undoListed(terminal, connection, question);
    }

    private Object undoListed(Terminal terminal, Connection connection, String id)
        throws InterruptedException {
      if (!namesOnlyIds()) {
        throw new CommandFailure(
            "With --question, give only a reason and ids from `unpick decision show`");
      }
      List<ActionId> actions = ids.stream().map(ActionId::parse).distinct().toList();
      var unlisted = new LinkedHashSet<>(actions);
      String cursor = null;
      do {
        Page<QuestionItem> page =
            connection.inspector().questionItems(id, new Paging(cursor, Paging.MAX_LIMIT));
        page.items().forEach(item -> unlisted.remove(item.action()));
        cursor = page.next();
      } while (cursor != null && !unlisted.isEmpty());
      if (!unlisted.isEmpty()) {
        throw new CommandFailure(
            id + " does not list " + unlisted.getFirst() + ". Nothing was undone");
      }
      String why = reason.text() + " (" + id + ")";
      var order =
          new AmendmentOrder(actions.stream().map(Amendment::undo).toList(), why, null, null);
      long repair = await(connection.operator().amend(order)).id();
      await(connection.operator().apply(repair, new Orders.Apply(why, null, null)));
      return new Following(terminal, connection, repair).finish();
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

    @Option(
        names = "--cascade",
        description =
            "With a wrong-row --group: also replace each new member that this causes, to the end."
                + " It drafts a plan, for you to apply.")
    private boolean cascade;

    @Override
    boolean cascades() {
      return cascade;
    }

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

  @Command(
      name = "rerun",
      description = "Run actions again on the right values, with their own input.")
  static final class Rerun extends Deciding {
    @Override
    protected Object run(Terminal terminal, Connection connection) throws InterruptedException {
      return decide(terminal, connection, "rerun", null);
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

    @Option(
        names = "--sent-key",
        paramLabel = "KEY",
        description = "With send, the key that the effect left under, if a resume has lost it.")
    private @Nullable String sentKey;

    @Override
    protected Object run(Terminal terminal, Connection connection) throws InterruptedException {
      String input = repair == null ? answer : Json.write(Map.of("repair", repair));
      input = sentKey == null ? input : Json.write(Map.of("key", sentKey));
      return decide(
          terminal,
          connection,
          choice,
          receiver == null ? input : Json.write(Map.of("receiver", receiver)));
    }
  }

  @Command(
      name = "reopen",
      description = "Take back a repair's decisions and amendments. Its questions are asked again.")
  static final class Reopen extends RepairCommand.OneRepair {
    @Mixin private ReasonOption reason = new ReasonOption();

    @Override
    protected Object run(Terminal terminal, Connection connection) throws InterruptedException {
      Decided reopened = connection.inspector().reopen(id, reason.text());
      terminal.say("Took back " + Words.count(reopened.count(), "decision") + ".");
      Outcome outcome = follow(terminal, connection, reopened);
      if (reopened.remaining() > 0) {
        terminal.say(
            "It leaves "
                + Words.count(reopened.remaining(), "decision")
                + " standing, whose actions have expired.");
      }
      return outcome;
    }
  }

  record Outcome(@JsonValue Decided decided, int exitCode) implements TerminalCommand.Judged {}

  private static Outcome follow(Terminal terminal, Connection connection, Decided decided)
      throws InterruptedException {
    if (decided.repair() == null) {
      return new Outcome(decided, 0);
    }
    terminal.say("");
    return new Outcome(
        decided, new Following(terminal, connection, decided.repair()).finish().exitCode());
  }
}
