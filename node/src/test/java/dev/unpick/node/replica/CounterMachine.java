package dev.unpick.node.replica;

import dev.unpick.core.Machine;
import dev.unpick.core.Output;
import dev.unpick.core.Ready;
import dev.unpick.model.ActionId;
import dev.unpick.model.Position;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One counter, executed ahead of its commits. It isolates the host from the real machines. */
final class CounterMachine implements Machine {
  private static final byte[] KEY = {0};
  private static final ActionId ACTION = new ActionId(1, Position.live(1, 1));

  private final Runnable onHold;
  private final LongConsumer onResumed;
  private final List<Output> outputs = new ArrayList<>();
  private final List<Batch.Append> records = new ArrayList<>();
  private final List<Long> waiting = new ArrayList<>();
  private long count;
  private long lastBatch;
  private long nextBatch;
  private long expireBefore;
  private boolean read;

  CounterMachine(Store store, long term, Runnable onHold, LongConsumer onResumed) {
    this.onHold = onHold;
    this.onResumed = onResumed;
    count = countIn(store);
    lastBatch = store.lastBatch();
    nextBatch = (term << 40) + 1;
  }

  @Override
  public void resumed(long lineage, long partedMicros, long now) {
    onResumed.accept(lineage);
  }

  static long countIn(Store store) {
    byte[] stored = store.get(0, KEY);
    return stored == null ? 0 : Codec.NUMBER.decode(stored);
  }

  static Command command(String verb, String input) {
    return new Command.Invoke(Caller.of("test"), "", verb, input, List.of());
  }

  /** The count in a reply, or -1 for a refusal. */
  static long countOf(Reply reply) {
    return reply instanceof Reply.Done done ? Long.parseLong(done.answer()) : -1;
  }

  @Override
  public void submit(long ticket, Command command, long now) {
    if (command instanceof Command.Invoke invoke && invoke.handler().equals("wait")) {
      waiting.add(ticket);
      onHold.run();
      return;
    }
    if (command instanceof OutboxCommand.Attempted) {
      add("attempted");
    } else if (command instanceof Command.Invoke invoke) {
      obey(invoke.handler(), invoke.input(), now);
    }
    outputs.add(new Output.Respond(ticket, new Reply.Done(ACTION, Long.toString(count), null)));
  }

  @Override
  public void retire() {
    waiting.forEach(
        it -> outputs.add(new Output.Respond(it, Reply.refuse(Problem.UNAVAILABLE, "It waited"))));
  }

  private void obey(String verb, String input, long now) {
    switch (verb) {
      case "add" -> add(input);
      case "expire" -> {
        expireBefore = count + 1;
        add(input);
      }
      case "read" -> read = true;
      case "hold" -> onHold.run();
      case "tell" -> outputs.add(new Output.Send(Integer.parseInt(input), new byte[] {1}));
      case "dispatch" -> {
        var target = new Attempt.Inside(Integer.parseInt(input), "add", 0, 0);
        var effect = new EffectId(ACTION, "effect");
        outputs.add(
            new Output.Dispatch(
                new Attempt(
                    effect,
                    1,
                    Attempt.Verb.SEND,
                    target,
                    "kind",
                    "key",
                    "",
                    "{}",
                    List.of(),
                    now + 60_000_000,
                    Attempt.Turn.LIVE)));
      }
      default -> throw new IllegalStateException("A planted failure");
    }
  }

  private void add(String text) {
    var origin = new Origin.Request("test", List.of(), "", 0);
    Run run = Run.CANCELLED.withReads(text, Reads.NONE);
    var action = new Action(Position.live(++count, 1), 0, origin, "", "add", 1, run);
    records.add(new Batch.Append(count, HistoryCodec.ACTION.encode(action), new long[0]));
  }

  @Override
  public void receive(byte[] message, long now) {
    add("message");
  }

  @Override
  public void tick(long now) {}

  @Override
  public boolean work(long now) {
    return false;
  }

  @Override
  public Ready drain(long now) {
    Batch batch = seal();
    var ready = new Ready(batch, List.copyOf(outputs), read && batch == null);
    outputs.clear();
    read = false;
    return ready;
  }

  @Override
  public void committed(long batch) {}

  private @Nullable Batch seal() {
    if (records.isEmpty()) {
      return null;
    }
    var put = new Batch.Put(0, KEY, Codec.NUMBER.encode(count));
    var batch =
        new Batch(
            nextBatch++, lastBatch, List.of(put), List.of(), List.copyOf(records), expireBefore);
    lastBatch = batch.id();
    records.clear();
    return batch;
  }
}
