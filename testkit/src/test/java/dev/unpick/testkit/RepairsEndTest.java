package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.EditInput;
import dev.unpick.model.history.Revised;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Shapes of history on which a repair could go round in circles, or work with their square. */
final class RepairsEndTest {
  record Job(String key, String other, int count) {}

  private final Table item = Table.of("shop", "item");
  private final Field<Long> price = item.integer("price");
  private final Table line = Table.scannable("shop", "line");
  private final Field<Long> amount = line.integer("amount");
  private final Table bin = Table.of("stock", "bin");
  private final Field<Long> held = bin.counter("held");
  private final Endpoint<Job> post = shop("post");
  private final Endpoint<Job> number = shop("number");
  private final Endpoint<Job> fill = shop("fill");
  private final Endpoint<Job> empty = shop("empty");
  private final Endpoint<Job> bump = shop("bump");
  private final Endpoint<Job> peek = shop("peek");
  private final Endpoint<Job> adjust = new Endpoint<>("stock", "adjust", Job.class, "key");
  private final Endpoint<Job> weigh = new Endpoint<>("stock", "weigh", Job.class, "key");
  private int handlerRuns;

  private final TestCluster unpick =
      TestCluster.of(
          new Catalog()
              .add(
                  Service.named("shop")
                      .tables(item, line)
                      .handler(Handler.of(post, 1, this::post))
                      .handler(Handler.of(number, 1, this::number))
                      .handler(Handler.of(fill, 1, this::fill))
                      .handler(Handler.of(empty, 1, this::empty))
                      .handler(Handler.of(bump, 1, this::bump))
                      .handler(Handler.of(peek, 1, this::peek).fact())
                      .build(),
                  2)
              .add(
                  Service.named("stock")
                      .tables(bin)
                      .handler(Handler.of(adjust, 1, this::adjust))
                      .handler(Handler.of(weigh, 1, this::adjust).fact())
                      .build(),
                  1),
          new Settings("test", Duration.ofDays(30), 2048, 4, () -> handlerRuns++));
  private final Actor ann = unpick.as("ann");
  private final Actor bot = unpick.as("bot");

  private static Endpoint<Job> shop(String name) {
    return new Endpoint<>("shop", name, Job.class, "key");
  }

  private void post(Context context, Job in) {
    if (context.row(item, in.key()).get(price) > 0) {
      context.call("tax", adjust, new Job(in.other(), "", 1));
    }
    context.call("goods", adjust, new Job(in.other(), "", 1000));
  }

  private void number(Context context, Job in) {
    Row row = context.row(item, in.key());
    long sum = 0;
    for (long left = row.get(price); left > 0; left--) {
      sum += context.serial("tickets", "n" + left);
    }
    context.row(line, in.key() + "/sum").upsert().set(amount, sum);
  }

  private void fill(Context context, Job in) {
    for (int index = 0; index < in.count(); index++) {
      context.row(line, in.key() + "/" + index).upsert().set(amount, Long.parseLong(in.other()));
    }
  }

  private void bump(Context context, Job in) {
    for (Row row : context.scan(line, in.key() + "/", in.count())) {
      row.set(amount, row.get(amount) + 1);
    }
  }

  private void empty(Context context, Job in) {
    context.scan(line, in.key() + "/", in.count()).forEach(Row::delete);
  }

  private void peek(Context context, Job in) {
    context
        .row(item, in.key())
        .upsert()
        .set(price, (long) context.scan(line, in.key() + "/", 1).size());
  }

  private void adjust(Context context, Job in) {
    context.row(bin, in.key()).upsert().add(held, in.count());
  }

  private void slowDown(Group slow, long jobMicros) {
    unpick
        .cluster()
        .setConditions(
            new Conditions() {
              @Override
              public long jobDelay(int group) {
                return group == slow.number() ? jobMicros : Conditions.super.jobDelay(group);
              }
            });
  }

  private long storeReads() {
    return unpick.cluster().groups().stream().mapToLong(Group::storeReads).sum();
  }

  private long readsOfRevoking() {
    unpick.settle();
    long before = storeReads();
    unpick.revoke("bot");
    return storeReads() - before;
  }

  @Test
  void aReceiptIsNotStaleWhileItsCounterIsOnlyInDoubt() {
    Group idle = unpick.cluster().partitionOf("shop", "a");
    String elsewhere =
        Stream.of("b", "c", "d", "e", "f")
            .filter(key -> !unpick.cluster().partitionOf("shop", key).equals(idle))
            .findFirst()
            .orElseThrow();
    ann.call(adjust, new Job("tea", "", 100));
    ann.cite(ann.readRow(bin, "tea").receipt()).insert(item, "a", Map.of("price", 1));
    bot.call(adjust, new Job("tea", "", 5));
    bot.call(adjust, new Job("tea", "", -5));
    Receipt right = ann.readRow(bin, "tea").receipt();
    bot.call(fill, new Job(elsewhere, "1", 500));
    slowDown(unpick.cluster().partitionOf("shop", elsewhere), 300_000);
    unpick.settleAfterEachWrite(false);

    RepairView repair = unpick.startRevoking("bot");
    // Until then the partition is still at work, and a request just joins the repair.
    while (unpick.show(repair).frontierMicros() <= right.clock()) {
      unpick.cluster().timeline().runFor(Duration.ofMillis(20));
    }
    var refusals = new HashSet<String>();
    while (unpick.show(repair).state() != RepairView.State.DONE) {
      var edit = new EditInput(EditInput.Kind.UPSERT, "item", "a", null, null);
      idle.submit(
          new Command.Edit(Caller.of("clerk"), "", edit, List.of(right)),
          reply -> refusals.add(reply instanceof Reply.Refused it ? it.problem().name() : ""));
      unpick.cluster().timeline().runFor(Duration.ofMillis(50));
    }

    assertThat(refusals).contains("UNDER_REPAIR").doesNotContain("STALE_RECEIPT");
  }

  @Test
  void anOldReceiptOfABusyCounterThatWasRepairedIsCheckedInSlices() {
    int adds = 5000;
    ann.call(adjust, new Job("tea", "", 1));
    Receipt old = ann.readRow(bin, "tea").receipt();
    unpick.settleAfterEachWrite(false);
    for (int add = 0; add < adds; add++) {
      ann.call(adjust, new Job("tea", "", 1));
    }
    bot.call(adjust, new Job("tea", "", 1));
    unpick.revoke("bot");
    var replies = new ArrayList<Reply>();
    var edit = new EditInput(EditInput.Kind.UPSERT, "item", "a", null, null);
    var steps = new ArrayList<>(List.of(storeReads()));

    unpick
        .cluster()
        .partitionOf("shop", "a")
        .submit(new Command.Edit(Caller.of("clerk"), "", edit, List.of(old)), replies::add);
    unpick
        .cluster()
        .timeline()
        .runUntil(() -> steps.add(storeReads()) && !replies.isEmpty(), Duration.ofMinutes(1));

    assertThat(replies).singleElement().isInstanceOf(Reply.Done.class);
    assertThat(IntStream.range(1, steps.size()).mapToLong(at -> steps.get(at) - steps.get(at - 1)))
        .allMatch(reads -> reads < adds / 10);
  }

  @Test
  void anAddToARowThatComesBackStaysAnAdd() {
    ann.call(adjust, new Job("tea", "", 100));
    bot.delete(bin, "tea");
    ann.call(weigh, new Job("tea", "", 1));

    unpick.revoke("bot");
    assertThat(unpick.get(held, "tea")).isEqualTo(101);
    unpick.decide(unpick.decisions().getFirst().keep());

    assertThat(unpick.get(held, "tea")).isEqualTo(101);
  }

  @Test
  void aCounterThatWasSetInANewRowIsStillSetWhenTheRowComesBack() {
    ann.call(adjust, new Job("tea", "", 100));
    bot.delete(bin, "tea");
    ann.insert(bin, "tea", Map.of("held", 90));

    unpick.revoke("bot");

    assertThat(unpick.get(held, "tea")).isEqualTo(90);
  }

  @Test
  void newCallsFindTheirPlacesInALongQueueWithoutReadingIt() {
    int orders = 600;
    ann.insert(item, "a", Map.of("price", 1));
    bot.set(price, "a", 0L);
    unpick.settleAfterEachWrite(false);
    Group stock = unpick.cluster().partitionOf("stock", "tea");
    stock.stop(0);
    for (int order = 0; order < orders; order++) {
      ann.call(post, new Job("a", "tea", 0));
    }
    stock.start();

    assertThat(readsOfRevoking()).isLessThan(150L * orders);
    assertThat(unpick.get(held, "tea")).isEqualTo(1001L * orders);
  }

  @Test
  void aReplayTakesManySerialNumbersInFewRuns() {
    long numbers = 500;
    ann.insert(item, "a", Map.of("price", numbers));
    bot.set(price, "a", 0L);
    ann.call(number, new Job("a", "", 0));
    handlerRuns = 0;

    unpick.revoke("bot");

    assertThat(handlerRuns).isLessThan(100);
    // Every second number, from 1 or from 2, and none left out.
    assertThat(unpick.get(amount, "a/sum")).isIn(numbers * numbers, numbers * (numbers + 1));
  }

  @Test
  void anActionThatIsAskedAboutDoesNotRecordAllThatItsScanWouldNowCover() {
    ann.call(fill, new Job("a", "1", 500));
    bot.call(empty, new Job("a", "", 500));
    ann.call(peek, new Job("a", "", 0));

    unpick.revoke("bot");

    Revised fact = unpick.revised().get(unpick.decisions().getFirst().action());
    assertThat(fact.current().reads().scans()).singleElement().matches(it -> it.keys().size() == 1);
  }

  @Test
  void aWideActionIsNotLoadedAgainForEachOfItsRows() {
    int rows = 2000;
    ann.call(fill, new Job("a", "1", rows));
    bot.call(empty, new Job("a", "", rows));
    ann.call(bump, new Job("a", "", rows));
    ann.call(fill, new Job("a", "5", rows));
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = thread.getCurrentThreadAllocatedBytes();

    unpick.revoke("bot");

    assertThat(thread.getCurrentThreadAllocatedBytes() - before).isLessThan(100_000L * rows);
    assertThat(unpick.get(amount, "a/7")).isEqualTo(5);
  }
}
