package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.codec.BatchCodec;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Calls, effects and repairs with large results take many entries, and lose nothing on the way. */
final class LargeBacklogTest {
  private static final int JOBS = 80;
  private static final int PAGE_CHARS = 250_000;
  private static final int MAX_ENTRY_BYTES = 16 << 20;

  enum Kind {
    WRITE,
    CALL,
    EFFECT
  }

  record Job(String id, Kind kind, long number) {}

  record Sheet(String id, long sign, String text) {}

  private static final Table INK = Table.of("desk", "ink");
  private static final Field<String> LETTER = INK.text("letter");
  private static final Table PAGE = Table.of("press", "page");
  private static final Field<String> TEXT = PAGE.text("text");
  private static final Table PILE = Table.of("shop", "pile");
  private static final Field<Long> SHEETS = PILE.counter("sheets");

  private static final Endpoint<Job> ORDER = new Endpoint<>("desk", "order", Job.class, "id");
  private static final Endpoint<Job> PRINT = new Endpoint<>("press", "print", Job.class, "id");
  private static final Endpoint<Sheet> STACK = new Endpoint<>("shop", "stack", Sheet.class, "id");
  private static final EffectKind<Sheet> POST =
      EffectKind.into(STACK, "post").reversedBy(sheet -> new Sheet(sheet.id(), -1, sheet.text()));

  private final TestCluster unpick =
      TestCluster.of(
          Service.named("desk")
              .tables(INK)
              .handler(Handler.of(ORDER, 1, LargeBacklogTest::order))
              .build(),
          Service.named("press")
              .tables(PAGE)
              .effect(POST)
              .handler(Handler.of(PRINT, 1, LargeBacklogTest::print))
              .build(),
          Service.named("shop")
              .tables(PILE)
              .handler(Handler.of(STACK, 1, LargeBacklogTest::stack))
              .build());

  private int largestEntryBytes;

  private static void order(Context context, Job job) {
    for (int number = 0; number < JOBS; number++) {
      context.call("job-" + number, PRINT, new Job(job.id(), job.kind(), number));
    }
  }

  private static void print(Context context, Job job) {
    String text = context.lookUp(INK, "ink").get(LETTER).repeat(PAGE_CHARS);
    String before = context.row(PAGE, job.id()).find(TEXT).orElse("");
    context.row(PAGE, job.id()).insert().set(TEXT, before + job.number() + " ");
    var sheet = new Sheet("pile", 1, text);
    switch (job.kind()) {
      case WRITE -> context.row(PAGE, job.id() + "/" + job.number()).insert().set(TEXT, text);
      case CALL -> context.call("sheet", STACK, sheet);
      case EFFECT -> context.effect("sheet", POST, "sheet-" + job.number(), sheet);
    }
  }

  private static void stack(Context context, Sheet sheet) {
    Row pile = context.row(PILE, "pile/" + sheet.text().charAt(0));
    if (!pile.exists()) {
      pile.insert();
    }
    pile.add(SHEETS, sheet.sign());
  }

  @BeforeEach
  void spoilTheInk() {
    unpick.as("ann").insert(INK, "ink", Map.of("letter", "a"));
    unpick.as("bot").set(LETTER, "ink", "b");
    unpick
        .cluster()
        .onCommit(
            (_, batch) ->
                largestEntryBytes =
                    Math.max(largestEntryBytes, BatchCodec.BATCH.encode(batch).length));
  }

  @ParameterizedTest
  @EnumSource
  void aBurstOfCallsRunsOnceAndInOrder(Kind kind) {
    unpick.as("ann").call(ORDER, new Job("book", kind, 0));

    assertPrinted(kind, "b");
  }

  @ParameterizedTest
  @EnumSource
  void aRepairReplaysThemAll(Kind kind) {
    unpick.as("ann").call(ORDER, new Job("book", kind, 0));
    largestEntryBytes = 0;

    unpick.revoke("bot");
    unpick.settle();

    assertPrinted(kind, "a");
  }

  @Test
  void aNewLeaderTakesUpTheCallsThatWereHeldBack() {
    unpick.settleAfterEachWrite(false);
    Group press = unpick.cluster().partitionOf("press", "book");
    unpick.as("ann").call(ORDER, new Job("book", Kind.WRITE, 0));
    unpick
        .cluster()
        .timeline()
        .runUntil(() -> largestEntryBytes > PAGE_CHARS, MemoryCluster.PATIENCE);

    press.restart();
    unpick.settle();

    assertPrinted(Kind.WRITE, "b");
  }

  private void assertPrinted(Kind kind, String letter) {
    assertThat(largestEntryBytes).isLessThan(MAX_ENTRY_BYTES);
    assertThat(unpick.get(TEXT, "book"))
        .isEqualTo(IntStream.range(0, JOBS).mapToObj(n -> n + " ").collect(Collectors.joining()));
    if (kind == Kind.WRITE) {
      assertThat(IntStream.range(0, JOBS))
          .allMatch(n -> letter.repeat(PAGE_CHARS).equals(unpick.get(TEXT, "book/" + n)));
    } else {
      assertThat(unpick.get(SHEETS, "pile/" + letter)).isEqualTo(JOBS);
    }
  }
}
