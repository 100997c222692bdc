package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Quota;
import dev.unpick.model.history.Doubt;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import org.junit.jupiter.api.Test;

/** The test kit sees all of a history that is longer than a page. */
final class LongHistoryTest {
  private static final int NOTE_BYTES = 32 << 10;
  private static final Table NOTES = Table.of("desk", "notes");
  private static final Field<String> TEXT = NOTES.text("text");
  private static final Endpoint<Job> WRITE = new Endpoint<>("desk", "write", Job.class, "id");
  private static final Endpoint<Job> SEND = new Endpoint<>("desk", "send", Job.class, "id");
  private static final Endpoint<Job> JAM = new Endpoint<>("desk", "jam", Job.class, "id");

  record Job(String id) {}

  private final TestCluster unpick =
      TestCluster.of(
          Service.named("desk")
              .tables(NOTES)
              .handler(Handler.of(WRITE, 1, LongHistoryTest::write))
              .handler(Handler.of(SEND, 1, (context, job) -> context.call("jam", JAM, job)))
              .handler(Handler.of(JAM, 1, LongHistoryTest::jam))
              .build());

  private static void write(Context context, Job job) {
    context.row(NOTES, job.id).insert().set(TEXT, "x".repeat(NOTE_BYTES));
  }

  private static void jam(Context context, Job job) {
    throw new IllegalStateException("Jammed");
  }

  @Test
  void aLateCallThatFailedAwaitsADecision() {
    for (long bytes = 0; bytes < 2 * Quota.PAGE_BYTES; bytes += NOTE_BYTES) {
      unpick.as("ann").call(WRITE, new Job("a"));
    }

    unpick.as("ann").call(SEND, new Job("a"));

    assertThat(unpick.decisions())
        .extracting(decision -> decision.doubt().cause())
        .containsExactly(Doubt.Cause.CALL_FAILED);
  }
}
