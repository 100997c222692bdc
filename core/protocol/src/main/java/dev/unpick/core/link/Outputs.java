package dev.unpick.core.link;

import dev.unpick.core.Output;
import dev.unpick.core.Ready;
import dev.unpick.core.books.BookMessage;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Reply;
import dev.unpick.model.store.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Collects everything that will leave a machine once the open batch is committed. */
public final class Outputs {
  private final int group;
  private final Map<Integer, List<Frame>> frames = new TreeMap<>();
  private final Map<Integer, List<Frame>> hints = new TreeMap<>();
  private List<Output> outputs = new ArrayList<>();
  private BooleanSupplier muted = () -> false;
  private boolean hasReads;

  public Outputs(int group) {
    this.group = group;
  }

  public void send(int to, Frame frame) {
    frames.computeIfAbsent(to, _ -> new ArrayList<>()).add(frame);
    hasReads |=
        frame instanceof Frame.Fetched
            || frame instanceof Frame.LostCallers
            || frame instanceof Frame.Books(BookMessage.Found _)
            || (frame instanceof Frame.Align align && align.answers() != 0);
  }

  /** Has a message sent to a group, if only for its stamps. */
  public void address(int to) {
    frames.computeIfAbsent(to, _ -> new ArrayList<>());
  }

  /** Closes the messages so far. Call it last before a seal. */
  public void stamp(IntFunction<Envelope.Stamps> stamps) {
    outputs.addAll(take(frames, (to, list) -> new Envelope(group, stamps.apply(to), list)));
  }

  /** The same, for a machine that has no history to name. */
  public void closeUnstamped() {
    outputs.addAll(take(frames, (_, list) -> new Envelope(group, list)));
  }

  /** Sends a frame in a message of its own, which has no stamps. */
  public void sendApart(int to, Frame frame) {
    outputs.add(new Output.Send(to, Envelope.CODEC.encode(new Envelope(group, List.of(frame)))));
  }

  public boolean hasMessageFor(int to) {
    return frames.containsKey(to);
  }

  /** Takes the frames of a kind out of the open message to a group. */
  public void drop(int to, Predicate<Frame> kind) {
    List<Frame> message = frames.get(to);
    if (message != null) {
      message.removeIf(kind);
    }
  }

  /** Any reply may show state, if only by a refusal, so each counts as a read. */
  public void respond(long ticket, Reply reply) {
    outputs.add(new Output.Respond(ticket, reply));
    hasReads = true;
  }

  public void dispatch(Attempt attempt) {
    outputs.add(new Output.Dispatch(attempt));
  }

  /** Unlike all else, a hint does not wait for the commit. */
  public void hint(int to, Frame.Early hint) {
    if (!muted.getAsBoolean()) {
      hints.computeIfAbsent(to, _ -> new ArrayList<>()).add(hint);
    }
  }

  public void dropHintsWhile(BooleanSupplier condition) {
    muted = condition;
  }

  public List<Output.Send> takeHints() {
    return hints.isEmpty() ? List.of() : take(hints, (_, list) -> new Envelope(group, list));
  }

  private static List<Output.Send> take(
      Map<Integer, List<Frame>> pending, BiFunction<Integer, List<Frame>, Envelope> wrap) {
    var messages = new ArrayList<Output.Send>();
    pending.forEach(
        (to, list) ->
            messages.add(new Output.Send(to, Envelope.CODEC.encode(wrap.apply(to, list)))));
    pending.clear();
    return messages;
  }

  public Ready drain(@Nullable Batch batch) {
    outputs.addAll(takeHints());
    var ready = new Ready(batch, outputs, hasReads && batch == null);
    outputs = new ArrayList<>();
    hasReads = false;
    return ready;
  }
}
