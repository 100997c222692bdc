package dev.unpick.cli.data;

import dev.unpick.cli.access.ConnectedCommand;
import dev.unpick.cli.access.Connection;
import dev.unpick.cli.access.PageOptions;
import dev.unpick.cli.access.RangeOptions;
import dev.unpick.model.view.Activity;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.PrincipalShare;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.TextTable;
import dev.unpick.terminal.Words;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code unpick activity}. */
@Command(
    name = "activity",
    description = "Find the busiest principals, or see when one of them did what.")
public final class ActivityCommand extends ConnectedCommand {
  private static final int BUCKETS = 24;
  private static final int BAR_COLUMNS = 40;

  @Parameters(
      arity = "0..1",
      paramLabel = "PRINCIPAL",
      description = "Whose requests to count over time.")
  private @Nullable String principal;

  @Option(names = "--requests", description = "List the principal's requests, oldest first.")
  private boolean requests;

  @Option(
      names = "--matching",
      paramLabel = "TEXT",
      description = "With no principal, only names that hold this text.")
  private String matching = "";

  @Mixin private RangeOptions range = new RangeOptions();
  @Mixin private PageOptions page = new PageOptions();

  record Principals(List<PrincipalShare> principals) {}

  @Override
  protected Object run(Terminal terminal, Connection connection) {
    Inspector inspector = connection.listings();
    String name = principal;
    if (name == null) {
      return busiest(terminal, inspector.principals(matching, range.range()));
    }
    if (requests) {
      return page.show(
          terminal, paging -> inspector.requests(name, range.range(), paging), HistoryText::action);
    }
    Activity activity = inspector.activity(name, range.range(), BUCKETS);
    terminal.say(
        activity.counts().isEmpty() ? name + " made no request in that time." : chart(activity));
    return activity;
  }

  private static Principals busiest(Terminal terminal, List<PrincipalShare> shares) {
    var table = new TextTable("Principal", "% of a sample", "last seen", "handlers");
    for (PrincipalShare share : shares) {
      table.add(
          share.principal(),
          Math.round(share.share() * 100),
          Words.time(share.lastSeenMicros()),
          Words.some(share.handlers()));
    }
    terminal.say(table.isEmpty() ? "A sample of history found nobody." : table.toString());
    return new Principals(shares);
  }

  private static String chart(Activity activity) {
    long[] totals =
        new long[activity.counts().values().stream().mapToInt(List::size).max().orElse(0)];
    activity
        .counts()
        .values()
        .forEach(counts -> Arrays.setAll(totals, i -> totals[i] + counts.get(i)));
    long most = Math.max(1, Arrays.stream(totals).max().orElse(0));
    var table = new TextTable("From", "requests", "");
    for (int i = 0; i < totals.length; i++) {
      table.add(
          Words.time(activity.sinceMicros() + i * activity.bucketMicros()),
          totals[i],
          "#".repeat((int) Math.ceilDiv(totals[i] * BAR_COLUMNS, most)));
    }
    return "%s in %s\n%s%s"
        .formatted(
            activity.principal(),
            Words.some(List.copyOf(activity.counts().keySet())),
            table,
            activity.complete()
                ? ""
                : "\nThere were too many to count them all: narrow the range.");
  }
}
