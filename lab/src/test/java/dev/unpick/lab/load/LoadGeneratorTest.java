package dev.unpick.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.Problem;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadGeneratorTest {
  private static final Field<Long> NUMBER = Table.of("test", "items").integer("number");
  private static final int TASKS = 100;

  private final Acknowledgements acknowledgements = new Acknowledgements("test");
  private final MemoryStore store = new MemoryStore();
  private final long firstClock = Span.nowMicros();

  /** A schedule that is already a minute old, so that nothing has to wait for a clock. */
  private final Span past = Span.starting(firstClock - 60_000_000, Duration.ofMillis(100));

  @Test
  void latencyRunsFromWhenATaskWasDue() {
    LoadGenerator generator = play((_, key) -> save(key));

    assertThat(generator.latencies().percentileMillis(past, 1)).isGreaterThan(59_000);
  }

  @Test
  void anAuditOfAnHonestStoreIsClean() {
    play((_, key) -> save(key));

    assertThat(acknowledgements.audit(List.of(store)))
        .isEqualTo(new Acknowledgements.Audit(TASKS, 0, 0));
  }

  @Test
  void anAuditFindsAWriteThatWasAcknowledgedAndNotStored() {
    play((_, key) -> key.equals("test.7") ? saved(firstClock - 1) : save(key));

    assertThat(acknowledgements.audit(List.of(store)).lost()).isEqualTo(1);
  }

  @Test
  void anAuditFindsAWriteThatWasStoredTwice() {
    play((_, key) -> key.equals("test.7") ? save(key).thenCompose(_ -> save(key)) : save(key));

    assertThat(acknowledgements.audit(List.of(store)).doubled()).isEqualTo(1);
  }

  @Test
  void anAuditFindsAWriteThatAnotherSenderLost(@TempDir Path folder) throws IOException {
    play((_, key) -> key.equals("test.7") ? saved(firstClock - 1) : save(key));
    acknowledgements.write(folder.resolve("sent"));

    var auditor = new Acknowledgements("auditor");
    auditor.include(Acknowledgements.read(folder.resolve("sent")));

    assertThat(auditor.audit(List.of(store))).isEqualTo(new Acknowledgements.Audit(TASKS, 1, 0));
  }

  @Test
  void refusalsAreCountedAndNotAcknowledged() {
    LoadGenerator generator =
        play((_, _) -> CompletableFuture.completedFuture(new Gateway.Refused(Problem.REVOKED, "")));

    assertThat(generator.refusals()).isEqualTo(Map.of(Problem.REVOKED, (long) TASKS));
    assertThat(acknowledgements.count()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"bot is revoked, 1", "No leader answered, 0"})
  void aBlockAfterAnAttemptThatWasCutOffIsCountedApart(String last, long revoked) {
    var refused =
        CompletableFuture.<Gateway.Result>completedFuture(
            new Gateway.Refused(Problem.UNAVAILABLE, last + ". The write may have been saved"));

    assertThat(play((_, key) -> key.equals("test.7") ? refused : save(key)).revokedInDoubt())
        .isEqualTo(revoked);
  }

  @ParameterizedTest
  @CsvSource({"UNAVAILABLE, 1", "OVERLOADED, 1", "UNDER_REPAIR, 0", "REJECTED, 0"})
  void aWriteIsUnservedIfItsClientGaveUpAndNoRepairHeldItsRow(Problem problem, long unserved) {
    var refused =
        CompletableFuture.<Gateway.Result>completedFuture(new Gateway.Refused(problem, ""));

    assertThat(play((_, key) -> key.equals("test.7") ? refused : save(key)).unserved())
        .isEqualTo(unserved);
  }

  private LoadGenerator play(Gateway gateway) {
    Schedule schedule =
        Series.of(1, TASKS, past).each((item, _) -> Task.set("ann", NUMBER, "row", item));
    return new LoadGenerator(gateway, acknowledgements).play(schedule, past, 2);
  }

  private synchronized CompletableFuture<Gateway.Result> save(String key) {
    long last = store.lastBatch();
    long clock = firstClock + last;
    var action =
        new Action(
            Position.live(clock, 1),
            clock,
            new Origin.Request("ann", List.of(), key, 0),
            "row",
            Action.EDIT,
            1,
            Run.refused(Run.Status.DONE, "{}", "", Reads.NONE));
    var append = new Batch.Append(clock, HistoryCodec.ACTION.encode(action), new long[0]);
    store.apply(new Batch(last + 1, last, List.of(), List.of(), List.of(append), 0));
    return saved(clock);
  }

  private static CompletableFuture<Gateway.Result> saved(long clock) {
    return CompletableFuture.completedFuture(
        new Gateway.Saved(new ActionId(1, Position.live(clock, 1))));
  }
}
