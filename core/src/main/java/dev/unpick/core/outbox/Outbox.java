package dev.unpick.core.outbox;

import dev.unpick.core.Settings;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Deployment;
import dev.unpick.model.Position;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.OutboxCommand;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.Tally;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Run;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One partition's outside effects. */
public final class Outbox {
  /** What the outbox needs from its partition. All of it joins the open batch. */
  public interface Host {
    /**
     * The repair or plan under which an action is not yet final, or 0 if there is none.
     *
     * @param earlier what this last returned for the action, or 0; a plan that waits to be
     *     redrafted goes on holding what it held
     */
    long holder(Position action, long earlier);

    /** Hands an attempt to its connector once the open batch is committed. */
    void dispatch(Attempt attempt);

    /** Runs a result's handler exactly once, soon. {@link #resultRan} then says where. */
    void runResult(Origin.Result origin, String key, String handler, String input);

    /** Has the coordinator apply a verdict on a result's action in a follow-up repair. */
    void requestVerdict(Ruling.Verdict verdict);
  }

  public Outbox(Staging staging, Deployment service, int partition, Settings settings, Host host) {}

  /** A live action has requested effects. */
  public void requested(Action action, long now) {}

  /** A repair has published an action whose effects differ from those that counted before. */
  public void revised(
      Action action,
      List<Run.Effect> before,
      List<Run.Effect> after,
      long repair,
      long epoch,
      long now) {}

  /** What publishing one changed, new or vanished effect would mean now. Changes nothing. */
  public Tally.Outside forecast(
      Action action, Run.@Nullable Effect before, Run.@Nullable Effect after, long now) {
    return new Tally.Outside(0, 0, 0, 0);
  }

  public void resultRan(Origin.Result origin, Position position, long now) {}

  public Reply submit(OutboxCommand command, long now) {
    return new Reply.Accepted();
  }

  /** Every follow-up to the repairs up to this epoch is done, so their corrections may leave. */
  public void releaseCorrections(long epoch) {}

  /** Starts a bounded number of the attempts that are due. Called before each drain. */
  public void pump(long now) {}

  /** Compensations that will change a result, and that their receivers have yet to answer once. */
  public long awaitedResults() {
    return 0;
  }

  /** Effects of repairs that are neither settled, nor pending at a receiver, nor with a person. */
  public long unanswered() {
    return 0;
  }

  /** The oldest action whose history an open effect still needs, or {@link Position#END}. */
  public Position pin() {
    return Position.END;
  }

  /** No repair will touch actions before this clock value again. */
  public void expire(long clock) {}
}
