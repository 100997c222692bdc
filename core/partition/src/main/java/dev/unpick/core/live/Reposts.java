package dev.unpick.core.live;

import dev.unpick.core.Overtime;
import dev.unpick.core.Settings;
import dev.unpick.core.history.History;
import dev.unpick.core.link.Posting;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StoredQueue;
import dev.unpick.model.ActionId;
import dev.unpick.model.Hashes;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Reply;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.function.Consumer;

/**
 * Runs again, one at a time, the postings that this partition has lost in a resume or a restore.
 */
public final class Reposts {
  private final History history;
  private final Settings settings;
  private final Requests requests;
  private final Consumer<Ruling.Verdict> followUps;
  private final StoredQueue<Posting> queue;

  /** The first one is running, or was refused since the last tick. */
  private boolean running;

  private boolean refused;

  public Reposts(
      History history,
      Settings settings,
      Staging staging,
      Requests requests,
      Consumer<Ruling.Verdict> followUps) {
    this.history = history;
    this.settings = settings;
    this.requests = requests;
    this.followUps = followUps;
    queue =
        new StoredQueue<>(
            staging,
            Spaces.INBOX,
            Tables.Inbox.REPOSTS,
            Tables.Inbox.FIRST_REPOST,
            Tables.Inbox.REPOSTS_END,
            Posting.CODEC);
  }

  /** It does no harm if the posting is here after all. */
  public void add(Posting posting) {
    queue.add(posting);
  }

  public void tick() {
    refused = false;
  }

  /** Returns whether more can run at once. */
  public boolean work(long now) {
    for (int step = 0; step < settings.sliceSteps() && isDue(); step++) {
      Posting posting = queue.get(queue.first());
      String key = posting.request().idempotencyKey();
      // A key's usual lifetime may be over by now.
      if (Repeats.first(history, Caller.EFFECTS.principal(), key, 0) != null) {
        queue.removeFirst();
      } else {
        running = true;
        requests.submitAgain(posting.request(), reply -> answered(posting, reply), now);
        if (settings.overtime().get() != Overtime.NONE) {
          break;
        }
      }
    }
    return isDue();
  }

  private boolean isDue() {
    return !running && !refused && !queue.isEmpty();
  }

  private void answered(Posting posting, Reply reply) {
    running = false;
    if (!(reply instanceof Reply.Refused refusal)) {
      queue.removeFirst();
      if (reply instanceof Reply.Done done && Hashes.of(0, done.answer()) != posting.answer()) {
        ask(done.action(), "Its sender has the first answer, and this one is another");
      }
    } else if (refusal.action() != null) {
      queue.removeFirst();
      ask(refusal.action(), "Its sender counts it as done. Now it is refused: " + refusal.detail());
    } else {
      refused = true;
      if (!refusal.problem().retryable()) {
        // It waits for its code, behind the others.
        queue.removeFirst();
        add(posting);
      }
    }
  }

  private void ask(ActionId action, String why) {
    followUps.accept(
        Ruling.Verdict.ask(action, "This posting had been carried out before. " + why));
  }
}
