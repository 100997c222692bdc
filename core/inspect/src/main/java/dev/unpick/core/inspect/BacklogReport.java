package dev.unpick.core.inspect;

import dev.unpick.model.Catalog;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.WebhookCommand;
import dev.unpick.model.view.Backlogs;
import dev.unpick.model.webhook.Subscription;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Gathers what waits, and says what has for too long. deploy/alerts.yaml has the same limits. */
public final class BacklogReport {
  private static final Duration STALLED = Duration.ofMinutes(2);
  private static final Duration FORGOTTEN = Duration.ofHours(1);
  private static final Duration FAILING = Duration.ofMinutes(1);
  private static final Duration GATED = Duration.ofSeconds(3);
  private static final Duration UNSENT = Duration.ofMinutes(15);
  private static final Duration NOT_RUN = Duration.ofMinutes(1);
  private static final Duration UNDECIDED = Duration.ofDays(1);

  private final Partitions partitions;
  private final List<String> troubles = new ArrayList<>();
  private final List<String> unavailable = new ArrayList<>();

  private BacklogReport(Partitions partitions) {
    this.partitions = partitions;
  }

  /** Of some groups, which may include the coordinator. One that does not answer is named. */
  public static Backlogs of(Catalog catalog, Leaders leaders, List<Integer> groups) {
    return of(new Partitions(catalog, leaders), groups);
  }

  static Backlogs of(Partitions partitions, List<Integer> groups) {
    return new BacklogReport(partitions).gather(groups);
  }

  private Backlogs gather(List<Integer> groups) {
    List<Integer> asked = groups.stream().filter(group -> group != Catalog.COORDINATOR).toList();
    var queues = new LinkedHashMap<String, Query.Queues>();
    List<Reply> replies = partitions.tryAll(Partitions.asks(asked, _ -> new Query.ShowQueues()));
    for (int index = 0; index < asked.size(); index++) {
      String name = partitions.catalog.groupName(asked.get(index));
      if (replies.get(index) instanceof Query.Queues answer) {
        queues.put(name, answer);
      } else {
        miss(name, replies.get(index));
      }
    }
    List<Long> makers =
        queues.values().stream()
            .flatMap(each -> Stream.of(each.outbox().repair(), each.decisions().repair()))
            .filter(repair -> repair != 0)
            .distinct()
            .toList();
    boolean withRepairs = groups.contains(Catalog.COORDINATOR);
    var waits = new Query.RepairWaits(List.of(), Map.of(), 0, "");
    if (withRepairs || !makers.isEmpty()) {
      var ask = new Leaders.Ask(Catalog.COORDINATOR, new Query.ShowRepairWaits(makers));
      Reply reply = partitions.tryAll(List.of(ask)).getFirst();
      if (reply instanceof Query.RepairWaits answer) {
        waits = answer;
      } else {
        miss(partitions.catalog.groupName(Catalog.COORDINATOR), reply);
      }
    }
    List<Backlogs.OfRepair> repairs = withRepairs ? waits.waits() : List.of();
    repairs.forEach(this::judge);
    if (withRepairs) {
      note(
          waits.overdueSeconds(),
          FORGOTTEN,
          "History has been kept past its retention",
          "disks fill, since it is needed by " + waits.historyNeededBy());
    }
    var backlogs = new ArrayList<Backlogs.OfPartition>();
    for (var each : queues.entrySet()) {
      backlogs.add(dated(each.getKey(), each.getValue(), waits.seconds()));
      judge(backlogs.getLast());
      if (!each.getValue().unrecordedTables().isEmpty()) {
        troubles.add(
            "%s: tables of another role are not recorded (%s): see `unpick attach check`"
                .formatted(each.getKey(), each.getValue().unrecordedTables()));
      }
    }
    boolean withWebhooks =
        withRepairs && !unavailable.contains(partitions.catalog.groupName(Catalog.COORDINATOR));
    return new Backlogs(
        backlogs,
        repairs,
        withWebhooks ? judgeWebhooks() : 0,
        withRepairs ? waits.overdueSeconds() : 0,
        troubles,
        unavailable);
  }

  private long judgeWebhooks() {
    var ask = new Leaders.Ask(Catalog.COORDINATOR, new WebhookCommand.ListWebhooks());
    long longest = 0;
    if (partitions.tryAll(List.of(ask)).getFirst() instanceof Reply.Subscriptions webhooks) {
      for (Subscription webhook : webhooks.all()) {
        long seconds = webhook.queue().waitedSeconds(webhooks.nowMicros());
        note(
            seconds,
            FAILING,
            "An event has waited for the webhook " + webhook.endpoint().name(),
            webhook.queue().failure());
        longest = Math.max(longest, seconds);
      }
    }
    return longest;
  }

  private void miss(String group, Reply reply) {
    if (reply instanceof Reply.Refused refused && !refused.problem().retryable()) {
      throw new Refusal(refused.problem(), refused.detail());
    }
    unavailable.add(group);
  }

  private static Backlogs.OfPartition dated(
      String name, Query.Queues queues, Map<Long, Long> ages) {
    return new Backlogs.OfPartition(
        name,
        dated(queues.outbox(), ages),
        queues.failingSeconds(),
        queues.failure(),
        dated(queues.inbox(), ages),
        dated(queues.decisions(), ages),
        queues.heldEffects(),
        queues.gatedSeconds(),
        queues.gatedBy(),
        queues.unreportedSeconds(),
        queues.unexplainedWrites(),
        dated(queues.erasures(), ages));
  }

  private static Backlogs.Queue dated(Query.Waiting queue, Map<Long, Long> ages) {
    return new Backlogs.Queue(
        queue.count(), Math.max(queue.seconds(), ages.getOrDefault(queue.repair(), 0L)));
  }

  private void judge(Backlogs.OfRepair repair) {
    String name = "Repair " + repair.id();
    long seconds = repair.seconds();
    switch (repair.waitsFor()) {
      case PROGRESS -> note(seconds, STALLED, name + " has not moved", repair.detail());
      case OUTAGE, SEAL -> {} // It has not moved either.
      case TURN -> {} // The repair ahead is reported if it is stuck.
      case APPROVAL ->
          note(
              seconds,
              FORGOTTEN,
              name + " has been an open plan",
              "apply or discard it, since it holds outside effects back");
      case ANSWER -> note(seconds, UNDECIDED, name + " has had a question open", repair.detail());
      case LIMIT ->
          note(
              seconds,
              Duration.ZERO,
              name + (repair.detail().isEmpty() ? " has needed approval" : " has been held"),
              "its outside effects wait until you "
                  + (repair.detail().isEmpty()
                      ? "apply it again with a higher one"
                      : "close " + repair.detail())
                  + ", or stop it");
    }
  }

  private void judge(Backlogs.OfPartition partition) {
    String name = partition.name() + ": ";
    Backlogs.Queue outbox = partition.outbox();
    if (outbox.count() > 0 && !partition.gatedBy().isEmpty()) {
      note(
          partition.gatedSeconds(),
          GATED,
          name + "outside effects have waited",
          partition.gatedBy());
    } else if (!note(
        partition.failingSeconds(),
        FAILING,
        name + "attempts to send have been failing",
        count(outbox) + " in the outbox. " + partition.failure())) {
      note(
          outbox.seconds(),
          UNSENT,
          name + "an outside effect has waited",
          count(outbox) + " in the outbox");
    }
    Backlogs.Queue inbox = partition.inbox();
    note(inbox.seconds(), NOT_RUN, name + "a call has waited", count(inbox) + " in the inbox");
    note(
        partition.unreportedSeconds(),
        NOT_RUN,
        name + "its database has been ahead of Unpick",
        "see that `unpick attach run` is running");
    note(
        partition.erasures().seconds(),
        UNSENT,
        name + "an erasure has waited",
        "see `unpick erasures`");
    Backlogs.Queue open = partition.decisions();
    note(open.seconds(), UNDECIDED, name + "a decision has been open", count(open) + " in all");
  }

  private boolean note(long seconds, Duration limit, String what, String detail) {
    return seconds >= limit.toSeconds()
        && troubles.add(what + " for " + span(seconds) + (detail.isEmpty() ? "" : ": " + detail));
  }

  private static String count(Backlogs.Queue queue) {
    String more = queue.count() < Backlogs.MOST_COUNTED ? "" : " or more";
    return String.format(Locale.ROOT, "%,d%s", queue.count(), more);
  }

  private static String span(long seconds) {
    return seconds < 120
        ? seconds + " s"
        : seconds < 7200 ? seconds / 60 + " min" : seconds / 3600 + " h";
  }
}
