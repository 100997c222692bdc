package dev.unpick.core.repair;

import dev.unpick.core.history.Serials;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Timelines;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Action;

/**
 * The drafts in which a plan stood in for a serial number. They are made again once it is applied.
 */
final class ProvisionalSerials {
  private static final long WAITING = 1;
  private static final long QUEUED = 2;

  private final WorkQueue queue;
  private final Serials serials;
  private final Serials.Preview preview;
  private final Register<Boolean> applying;
  private final Timelines<Boolean, Boolean> drafts;

  ProvisionalSerials(Desk desk, int space, Register<Boolean> applying) {
    this.applying = applying;
    queue = desk.queue();
    serials = desk.parts().serials();
    preview = serials.new Preview(desk.parts().staging(), space);
    drafts = new Timelines<>(desk.parts().staging(), space, 'Z', Encoder::flag, Timelines.NO_VALUE);
  }

  /** The number for a replay. A plan changes nothing, so it issues none. */
  long draw(Action action, String sequence, String name) {
    if (applying.get()) {
      return serials.forReplay(action, sequence, name);
    }
    // Only an applied repair renews a claim, so even a known number is drawn again then.
    if (action.run().serial(sequence, name) == null) {
      drafts.put(true, action.position(), WAITING, true);
    }
    Long known = serials.known(action, sequence, name);
    return known != null ? known : preview.number(action, sequence, name);
  }

  /** Whether the draft at a position must not be used again. */
  boolean outdates(Position position) {
    return applying.get() && drafts.get(true, position) != null;
  }

  void redrafted(Position position) {
    drafts.remove(true, position);
  }

  /** The first draft that is yet to be queued, or the end. */
  Position lowMark() {
    var first = applying.get() ? drafts.ceiling(true, Position.START, WAITING) : null;
    return first == null ? Position.END : first.position();
  }

  void queueSome(int limit) {
    for (int done = 0; done < limit && !lowMark().equals(Position.END); done++) {
      Position position = lowMark();
      drafts.put(true, position, QUEUED, true);
      queue.add(position, Visit.PLAIN);
    }
  }
}
