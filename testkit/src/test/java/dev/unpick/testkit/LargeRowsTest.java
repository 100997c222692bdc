package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.codec.BatchCodec;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.Paging;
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
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Small questions about large rows, and long chains of look-ups, end and take bounded room. */
final class LargeRowsTest {
  private static final int ROWS = 100;
  private static final int CHARS = 200_000;
  private static final int MAX_DRAIN_BYTES = 5 << 20;

  record Job(String id, long first, long count) {}

  private static final Table DOC = Table.scannable("library", "doc");
  private static final Field<String> BODY = DOC.text("body");
  private static final Field<Long> PAGES = DOC.integer("pages");
  private static final Table SUM = Table.of("desk", "sum");
  private static final Field<Long> TOTAL = SUM.integer("total");

  private static final Endpoint<Job> PAGINATE = endpoint("library", "paginate");
  private static final Endpoint<Job> TRANSLATE = endpoint("library", "translate");
  private static final Endpoint<Job> ADD_PAGES = endpoint("desk", "addPages");
  private static final Endpoint<Job> ADD_LENGTHS = endpoint("desk", "addLengths");
  private static final Endpoint<Job> ORDER_PAGES = endpoint("desk", "orderPages");
  private static final Endpoint<Job> ORDER_LENGTHS = endpoint("desk", "orderLengths");

  private final TestCluster unpick =
      TestCluster.of(
          Service.named("library")
              .tables(DOC)
              .handler(Handler.of(PAGINATE, 1, LargeRowsTest::paginate))
              .handler(Handler.of(TRANSLATE, 1, LargeRowsTest::translate))
              .build(),
          Service.named("desk")
              .tables(SUM)
              .handler(Handler.of(ADD_PAGES, 1, LargeRowsTest::addPages))
              .handler(Handler.of(ADD_LENGTHS, 1, LargeRowsTest::addLengths))
              .handler(Handler.of(ORDER_PAGES, 1, fanOut(ADD_PAGES)))
              .handler(Handler.of(ORDER_LENGTHS, 1, fanOut(ADD_LENGTHS)))
              .build());
  private final MemoryCluster cluster = unpick.cluster();
  private final Group library = cluster.partitionOf("library", "shelf");
  private long sentBytes;
  private long largestMessage;

  private static Endpoint<Job> endpoint(String service, String name) {
    return new Endpoint<>(service, name, Job.class, "id");
  }

  private static String doc(long number) {
    return "shelf/" + (1000 + number);
  }

  private static void paginate(Context context, Job job) {
    for (Row row : context.scan(DOC, doc(job.first()), doc(ROWS), (int) job.count())) {
      row.set(PAGES, 7L);
    }
  }

  private static long liveBytes() {
    var memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }

  private static void translate(Context context, Job job) {
    for (Row row : context.scan(DOC, "shelf/", (int) job.count())) {
      int length = job.first() == 0 ? CHARS : row.get(BODY).length();
      row.set(BODY, Character.toString(0x4e00 + (int) job.first()).repeat(length));
    }
  }

  private static void addPages(Context context, Job job) {
    long total = 0;
    for (long at = job.first(); at < job.first() + job.count(); at++) {
      total += context.lookUp(DOC, doc(at)).find(PAGES).orElse(1L);
    }
    context.row(SUM, job.id()).insert().set(TOTAL, total);
  }

  private static void addLengths(Context context, Job job) {
    long total = 0;
    for (long at = job.first(); at < job.first() + job.count(); at++) {
      total += context.lookUp(DOC, doc(at % ROWS)).get(BODY).length();
    }
    context.row(SUM, job.id()).insert().set(TOTAL, total);
  }

  /** As many calls as {@code first} says, each of {@code count} look-ups, in lanes of their own. */
  private static BiConsumer<Context, Job> fanOut(Endpoint<Job> callee) {
    return (context, job) -> {
      for (int at = 0; at < job.first(); at++) {
        context.call("c" + at, callee, new Job("sum-" + at, at, job.count()));
      }
    };
  }

  @BeforeEach
  void fillTheShelf() {
    for (int at = 0; at < ROWS; at++) {
      unpick.as("ann").insert(DOC, doc(at), Map.of("body", "x".repeat(CHARS), "pages", 1));
    }
    cluster
        .network()
        .setTap(
            (_, _, message) -> {
              sentBytes += message.length;
              largestMessage = Math.max(largestMessage, message.length);
            });
  }

  @Test
  void aDraftDoesNotKeepTheRowsThatItsReplayHasWeighed() {
    unpick.as("bot").delete(DOC, doc(0));
    unpick.as("ann").call(PAGINATE, new Job("shelf", 0, 80));
    long before = liveBytes();

    RepairView plan = unpick.plan("bot");

    assertThat(liveBytes() - before).isLessThan(ROWS * CHARS / 4);
    unpick.apply(plan);
    assertThat(unpick.get(PAGES, doc(0))).isEqualTo(7);
  }

  @Test
  void aLookUpOfASmallFieldLeavesTheLargeOnesWhereTheyAre() {
    unpick.as("ann").call(ORDER_PAGES, new Job("order", ROWS, 1));

    assertTotals(ROWS, 1);
    assertThat(sentBytes).isLessThan(CHARS);
  }

  /** Together they read 80 MB, so most have to give up what they hold, and start again. */
  @Test
  void callsThatEachLookUpManyLargeFieldsTakeTurns() {
    unpick.as("ann").call(ORDER_LENGTHS, new Job("order", ROWS, 4));

    assertTotals(ROWS, 4 * CHARS);
    assertThat(largestMessage).isLessThan(MAX_DRAIN_BYTES);
  }

  @Test
  void aChainOfLookUpsEndsThoughItsFirstGrowsTooOldOnTheWay() {
    slowCommitsTo(20_000);
    unpick.settleAfterEachWrite(false);
    unpick.as("ann").call(ORDER_PAGES, new Job("order", 1, 256));
    cluster.timeline().runFor(Duration.ofSeconds(10));

    assertTotals(1, 256);
  }

  @Test
  void soDoesARequestThatNeedsLongerThanOneRoundIsGiven() {
    slowCommitsTo(20_000);
    unpick.as("ann").call(ADD_PAGES, new Job("sum-0", 0, 256));

    assertTotals(1, 256);
  }

  @Test
  void aBurstOfSmallChangesToLargeRowsTakesManyEntries() {
    var entries = new ArrayList<Integer>();
    cluster.onCommit((_, batch) -> entries.add(BatchCodec.BATCH.encode(batch).length));
    for (int at = 0; at < ROWS; at++) {
      String input = "{\"id\":\"shelf\",\"first\":" + at + ",\"count\":1}";
      library.submit(
          new Command.Invoke(Caller.of("ann"), "k" + at, "paginate", input, List.of()), _ -> {});
    }
    unpick.settle();

    assertThat(unpick.get(PAGES, doc(0))).isEqualTo(7);
    assertThat(entries).allMatch(bytes -> bytes < MAX_DRAIN_BYTES);
  }

  @Test
  void oneActionThatWouldSaveTooManyOfThemFailsAndWritesNothing() {
    assertThatThrownBy(() -> unpick.as("ann").call(PAGINATE, new Job("shelf", 0, 84)))
        .hasMessageContaining("may hold at most 16777216 bytes");
    assertThat(unpick.get(PAGES, doc(0))).isEqualTo(1);

    unpick.as("ann").call(PAGINATE, new Job("shelf", 0, 83));
    assertThat(unpick.get(PAGES, doc(82))).isEqualTo(7);
  }

  /** Each limit of its own is kept, and the rows are 9 MB. But the record holds them thrice. */
  @Test
  void anActionTooLargeForTheHeapFailsAndWritesNothing() {
    unpick.as("ann").call(TRANSLATE, new Job("shelf", 0, 15));

    assertThatThrownBy(() -> unpick.as("ann").call(TRANSLATE, new Job("shelf", 1, 15)))
        .hasMessageContaining("this node's memory allows");
    assertThat(unpick.get(BODY, doc(0))).startsWith(Character.toString(0x4e00));
  }

  @Test
  void aBurstOfExportsIsAnsweredOverManyDrains() {
    var answeredAt = new ArrayList<Long>();
    for (int at = 0; at < ROWS; at++) {
      library.submit(
          new Query.ListRows("doc", new Paging(doc(at % 50), 500)),
          reply -> {
            assertThat(((Query.Rows) reply).items()).hasSize(2);
            answeredAt.add(cluster.timeline().now());
          });
    }
    cluster.timeline().runFor(Duration.ofSeconds(1));

    assertThat(answeredAt).hasSize(ROWS);
    assertThat(answeredAt.stream().distinct())
        .hasSizeGreaterThan(ROWS * 2 * CHARS / MAX_DRAIN_BYTES);
  }

  @Test
  void aPageOfAnExportEndsAtItsBytesAndTheNextGoesOn() {
    var inspection = cluster.inspector(Viewer.operator("ops"));
    int rows = 0;
    String cursor = null;
    do {
      Page<Query.KeyedRow> page = inspection.exportRows("library", "doc", new Paging(cursor, 500));
      assertThat(page.items()).hasSizeLessThan(10);
      rows += page.items().size();
      cursor = page.next();
    } while (cursor != null);

    assertThat(rows).isEqualTo(ROWS);
  }

  @Test
  void aRowThatIsMoreThanAQuerysBudgetIsStillExported() {
    Table wide = Table.of("attic", "wide");
    var fields = IntStream.range(0, 25).mapToObj(at -> wide.text("f" + at)).toList();
    var attic = TestCluster.of(Service.named("attic").tables(wide).build());
    attic.as("ann").insert(wide, "box", Map.of());
    fields.forEach(field -> attic.as("ann").set(field, "box", "x".repeat(CHARS)));

    Reply page =
        attic
            .cluster()
            .call(
                attic.cluster().partitionOf("attic", "box"),
                new Query.ListRows("wide", new Paging(null, 500)));

    assertThat(((Query.Rows) page).items()).extracting(Query.KeyedRow::key).containsExactly("box");
  }

  private void slowCommitsTo(long micros) {
    cluster.setConditions(
        new Conditions() {
          @Override
          public long commitDelay(int group) {
            return micros;
          }
        });
  }

  private void assertTotals(int sums, long each) {
    assertThat(IntStream.range(0, sums).mapToObj(at -> unpick.get(TOTAL, "sum-" + at)))
        .containsOnly(each);
  }
}
