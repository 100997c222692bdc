package dev.unpick.cli.repair;

import static dev.unpick.client.UnpickClient.await;

import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.PageOptions;
import dev.unpick.cli.access.ReasonOption;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.ReleaseOrder;
import dev.unpick.model.view.RepairCost;
import dev.unpick.terminal.ChangeText;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.CostText;
import dev.unpick.terminal.RepairText;
import dev.unpick.terminal.RepairWatch;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TextTable;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code unpick repair}. */
@Command(
    name = "repair",
    description = "Read, apply, follow, stop and discard plans and repairs.",
    subcommands = {
      RepairCommand.Listing.class,
      RepairCommand.Show.class,
      RepairCommand.Effects.class,
      RepairCommand.Cost.class,
      RepairCommand.Apply.class,
      RepairCommand.Watch.class,
      RepairCommand.Release.class,
      RepairCommand.Stop.class,
      RepairCommand.Discard.class
    })
public final class RepairCommand {
  abstract static class OneRepair extends ConnectedCommand {
    @Parameters(paramLabel = "ID", description = "The repair's number.")
    long id;
  }

  @Command(name = "list", description = "List repairs, newest first.")
  static final class Listing extends ConnectedCommand {
    @Option(names = "--limit", paramLabel = "N", description = "Show at most N. Default: 20.")
    private int limit = 20;

    @Option(names = "--before", paramLabel = "ID", description = "Only older ones.")
    private long before = Long.MAX_VALUE;

    @Override
    protected Object run(Terminal terminal, Connection connection) {
      List<RepairView> repairs = await(connection.operator().list(before, limit));
      var table = new TextTable("Repair", "state", "ordered", "by", "actions", "what", "reason");
      for (RepairView repair : repairs) {
        RepairView.Order first = repair.orders().getFirst();
        table.add(
            Long.toString(repair.id()),
            RepairText.state(repair),
            Words.time(repair.createdMicros()),
            first.principal(),
            RepairText.sum(repair, Tally::actionCount),
            RepairText.subject(repair),
            Words.shorten(first.reason()));
      }
      terminal.say(table.isEmpty() ? "There are no repairs." : table.toString());
      return new Orders.Listing(repairs);
    }
  }

  @Command(name = "show", description = "Show a plan or a repair by service, with examples.")
  static final class Show extends OneRepair {
    @Override
    protected Object run(Terminal terminal, Connection connection) {
      return new Following(terminal, connection, id).show(false);
    }
  }

  @Command(
      name = "effects",
      description = "List what a repair affects, with values before and after.")
  static final class Effects extends OneRepair {
    private static final int LINES_PER_ACTION = 12;

    @Option(
        names = "--outside",
        description = "List outside effects, such as mail, in place of actions.")
    private boolean outside;

    @Option(names = "--service", paramLabel = "NAME", description = "Only in this service.")
    private @Nullable String service;

    @Option(
        names = {"--handler", "--kind"},
        paramLabel = "NAME",
        description = "Only of this handler, or this kind of outside effect.")
    private @Nullable String handler;

    @Option(
        names = "--status",
        paramLabel = "STATUS",
        description = "One of: ${COMPLETION-CANDIDATES}.")
    private @Nullable Status status;

    @Option(
        names = "--would-succeed",
        description = "Only requests that stay refused, but would have succeeded.")
    private boolean wouldSucceed;

    @Mixin private PageOptions page = new PageOptions();

    @Override
    protected Object run(Terminal terminal, Connection connection) {
      var filter = new EffectFilter(service, handler, status, null, true, wouldSucceed);
      Inspector inspector = connection.listings();
      return outside
          ? page.show(
              terminal, paging -> inspector.outside(id, filter, paging), ChangeText::outside)
          : page.show(
              terminal,
              paging -> inspector.effects(id, filter, paging),
              action -> ChangeText.affected(action, LINES_PER_ACTION));
    }
  }

  @Command(
      name = "cost",
      description =
          "Add up a plan's or a repair's money and counters, and what hangs on its decisions.")
  static final class Cost extends OneRepair {
    @Override
    protected Object run(Terminal terminal, Connection connection) {
      RepairCost cost = connection.listings().cost(id);
      terminal.say(CostText.whole(cost));
      return cost;
    }
  }

  @Command(
      name = "apply",
      description = "Approve a plan and follow it. Exits 3 if it outgrows its approval.")
  static final class Apply extends OneRepair {
    @Option(names = "--reason", paramLabel = "TEXT", description = "Why, for the record.")
    private String reason = "The plan is approved";

    @Option(
        names = "--limit",
        paramLabel = "N",
        description =
            "Withhold them and ask again past N outside effects. Default: a little more than the"
                + " plan has now.")
    private @Nullable Long limit;

    @Option(
        names = "--max",
        paramLabel = "CURRENCY=AMOUNT",
        description =
            "The same past this much gross money, as in EUR=5000.00. Repeat it for each currency."
                + " Default: in proportion to --limit. Refused if none of the plan's effects"
                + " declares its worth.")
    private @Nullable Map<String, BigDecimal> money;

    @Option(
        names = "--no-limit",
        description = "Allow any number of outside effects, and set no default for --max.")
    private boolean unlimited;

    @Option(names = "--no-wait", description = "Return once the approval is saved.")
    private boolean detached;

    @Override
    protected Object run(Terminal terminal, Connection connection)
        throws IOException, InterruptedException {
      if (unlimited && limit != null) {
        throw new CommandFailure("Give --limit or --no-limit, not both");
      }
      var following = new Following(terminal, connection, id);
      var shown = ShownPlans.of(connection.token());
      RepairView plan = connection.repair(id);
      if (!unlimited && limit == null && plan.state() != RepairView.State.NEEDS_APPROVAL) {
        RepairView drafted = following.awaitDraft();
        if (drafted.state() == RepairView.State.NEEDS_APPROVAL) {
          return following.report(); // Nobody has been shown what it now waits for.
        }
        limit = Following.limitOfPlainApproval(drafted);
        warnIfDraftIsPartial(terminal, connection.missing());
      }
      if (unlimited) {
        limit = Control.Apply.NO_LIMIT;
      }
      var approval =
          new Orders.Apply(reason, limit, shown.ordersSeen(plan), shown.draftSeen(plan), money);
      await(connection.operator().apply(id, approval));
      return detached ? following.report() : following.finish();
    }

    /** The approval is whole all the same. */
    private void warnIfDraftIsPartial(Terminal terminal, Set<String> missing) {
      if (!missing.isEmpty()) {
        terminal.warn(
            "The plan cannot be finished without %s. You will be asked again if it comes to more than %s outside effects, or to much more money."
                .formatted(Words.some(List.copyOf(missing)), limit));
        missing.clear();
      }
    }
  }

  @Command(
      name = "watch",
      description = "Follow a repair until it is planned or done, naming what holds it up.")
  static final class Watch extends OneRepair {
    @Option(
        names = "--settled",
        description =
            "Also wait until every compensation is answered. Exits 3 if one, or a question, awaits"
                + " a person.")
    private boolean settled;

    @Override
    protected Object run(Terminal terminal, Connection connection) throws InterruptedException {
      var following = new Following(terminal, connection, id);
      following.await(
          repair ->
              (settled && repair.state() == RepairView.State.DONE)
                  ? repair.settled()
                  : RepairWatch.isAtRest(repair));
      return following.show(settled);
    }
  }

  @Command(
      name = "release",
      description =
          "Let outside effects leave that wait for open decisions. A second correction may follow.")
  static final class Release extends OneRepair {
    @Option(
        names = "--effect",
        paramLabel = "ID",
        description = "Only this one, whatever it waits for. Repeatable.")
    private @Nullable List<String> effects;

    @Option(
        names = "--even-messages",
        description = "Also the messages about steps that have not been carried out.")
    private boolean evenMessages;

    @Mixin private ReasonOption reason = new ReasonOption();

    @Override
    protected Object run(Terminal terminal, Connection connection) {
      RepairView repair =
          connection
              .inspector()
              .release(id, new ReleaseOrder(reason.text(), effects, evenMessages));
      terminal.say(
          "Released. See what is left with `unpick repair effects %d --outside --status pending`."
              .formatted(id));
      return repair;
    }
  }

  @Command(
      name = "stop",
      description =
          "Stop an approved repair: withhold its outside effects, and take back what it has"
              + " published. Its agents stay blocked.")
  static final class Stop extends OneRepair {
    @Mixin private ReasonOption reason = new ReasonOption();

    @Override
    protected Object run(Terminal terminal, Connection connection) throws InterruptedException {
      await(connection.operator().stop(id, reason.text()));
      return new Following(terminal, connection, id).finish();
    }
  }

  @Command(
      name = "discard",
      description = "Drop a plan. Its agents stay blocked until they are unblocked.")
  static final class Discard extends OneRepair {
    @Mixin private ReasonOption reason = new ReasonOption();

    @Override
    protected Object run(Terminal terminal, Connection connection) throws IOException {
      int seen = ShownPlans.of(connection.token()).ordersSeen(connection.repair(id));
      RepairView repair =
          await(connection.operator().discard(id, new Orders.Discard(reason.text(), seen)));
      terminal.say("Repair " + id + " is discarded. That unblocks nobody: see `unpick unblock`.");
      return repair;
    }
  }
}
