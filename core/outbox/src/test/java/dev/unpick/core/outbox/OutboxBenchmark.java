package dev.unpick.core.outbox;

import dev.unpick.core.Settings;
import dev.unpick.core.link.Outputs;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Releases;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.sdk.EffectKind;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;

/**
 * What the outbox costs its leader for each effect: CPU outside the store's apply, puts and bytes.
 */
final class OutboxBenchmark implements OutboxHost {
  private static final int EFFECTS = Integer.getInteger("outbox.effects", 100_000);
  private static final int LIVE_BATCH = 20;
  private static final int PUBLISH_BATCH = 1000;
  private static final long START = 1_900_000_000_000_000L;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final EffectKind<Rig.Note> kind;
  private final MemoryStore store = new MemoryStore();
  private final Settings settings = Settings.defaults("benchmark");
  private final Staging staging = new Staging(store, 1, settings.cacheEntries());
  private final Outbox outbox;
  private List<Attempt> inFlight = new ArrayList<>();
  private long now = START + EFFECTS;
  private long applyNanos;
  private long puts;
  private long bytes;

  private OutboxBenchmark(EffectKind<Rig.Note> kind) {
    this.kind = kind;
    outbox = new Outbox(staging, new Outputs(1), Rig.catalog(kind), 1, settings, this);
  }

  public static void main(String[] arguments) {
    for (int round = 1; round <= 3; round++) {
      for (var kind : List.of(Rig.POSTING, Rig.MAIL)) {
        new OutboxBenchmark(kind).run("round " + round + " " + kind.name());
      }
    }
  }

  private void run(String name) {
    List<Action> wrong = actions("12");
    List<Action> right = actions("10");
    measure(
        name + " live",
        () -> {
          inBatches(LIVE_BATCH, n -> outbox.requested(wrong.get(n), 0, false, now), this::exchange);
          drain();
        });
    measure(
        name + " publish",
        () ->
            inBatches(
                PUBLISH_BATCH,
                n ->
                    outbox.revised(
                        wrong.get(n),
                        wrong.get(n).run().effects(),
                        right.get(n).run().effects(),
                        1,
                        1,
                        now),
                this::commit));
    outbox.done(1, Map.of());
    outbox.releaseCorrections(1);
    measure(name + " drain", this::drain);
  }

  private List<Action> actions(String amount) {
    var actions = new ArrayList<Action>();
    for (int n = 0; n < EFFECTS; n++) {
      String text = "Invoice " + n + " for your order is now due, and comes to " + amount;
      var effects = List.of(Rig.effect(kind, "customer-" + n % (EFFECTS / 2), text));
      var run =
          new Run(Run.Status.DONE, "", "", Reads.NONE, List.of(), List.of(), effects, List.of());
      var origin = new Origin.Request("ann", List.of(), "", 0);
      actions.add(new Action(Position.live(START + n, 1), START, origin, "17", "order", 1, run));
    }
    return actions;
  }

  private static void inBatches(int size, IntConsumer step, Runnable afterEach) {
    for (int n = 0; n < EFFECTS; n++) {
      step.accept(n);
      if ((n + 1) % size == 0) {
        afterEach.run();
      }
    }
  }

  private void drain() {
    for (int batch = 0; !outbox.pin().equals(Position.END); batch++) {
      if (batch > EFFECTS) {
        throw new AssertionError(
            "The outbox is stuck: " + outbox.views().awaitingDecision(null, 1));
      }
      exchange();
    }
  }

  /** The last batch's attempts are answered, and the next ones start. */
  private void exchange() {
    List<Attempt> answered = inFlight;
    inFlight = new ArrayList<>();
    now += 5000;
    answered.forEach(attempt -> outbox.submit(attempt.ended(Outcome.done("")), now));
    outbox.pump(now);
    commit();
  }

  private void commit() {
    Batch batch = staging.seal();
    long start = THREADS.getCurrentThreadCpuTime();
    if (batch != null && store.apply(batch)) {
      staging.committed(batch.id());
      for (Batch.Put put : batch.puts()) {
        puts++;
        bytes += put.key().length + (put.value() == null ? 0 : put.value().length);
      }
    }
    applyNanos += THREADS.getCurrentThreadCpuTime() - start;
  }

  private void measure(String what, Runnable work) {
    applyNanos = 0;
    puts = 0;
    bytes = 0;
    long start = THREADS.getCurrentThreadCpuTime();
    work.run();
    double nanos = (double) (THREADS.getCurrentThreadCpuTime() - start - applyNanos);
    System.out.printf(
        "%-24s %6.2f us %5.2f puts %5d bytes%n",
        what, nanos / 1000 / EFFECTS, (double) puts / EFFECTS, bytes / EFFECTS);
  }

  @Override
  public boolean isApplying(long repair) {
    return false;
  }

  @Override
  public long holder(Position action, long earlier) {
    return 0;
  }

  @Override
  public Releases releases() {
    return Releases.NONE.plus(new Releases.Activation(0, 0, 1, Map.of()));
  }

  @Override
  public void dispatch(Attempt attempt) {
    inFlight.add(attempt);
  }

  @Override
  public void runResult(
      Origin.Result origin, String key, String handler, String input, boolean again, long payer) {}

  @Override
  public String inputOf(Position result) {
    return "";
  }

  @Override
  public void requestVerdict(Ruling.Verdict verdict) {}
}
