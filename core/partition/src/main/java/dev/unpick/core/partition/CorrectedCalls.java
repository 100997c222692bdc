package dev.unpick.core.partition;

import dev.unpick.core.link.Delivery;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Origin;
import dev.unpick.model.store.Spaces;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The calls that repairs have changed, withdrawn or left to their replay while they waited. Such a
 * call may have no revision, so a redo has no other way to find it if its caller loses that repair.
 */
public final class CorrectedCalls {
  private static final int EXPECTED = 256;
  private static final Codec<Entry> CODEC =
      new Codec<>(
          (out, it) -> out.number(it.source).position(it.parent).number(it.index),
          in -> new Entry(in.count(), in.position(), in.count()));

  /** How its caller knows a call. */
  public record Entry(int source, Position parent, int index) {}

  private CorrectedCalls() {}

  public static void add(Staging staging, Delivery delivery) {
    if (delivery.origin() instanceof Origin.Called call) {
      byte[] parent = Keys.of(call.parent());
      byte[] key =
          ByteBuffer.allocate(parent.length + Integer.BYTES)
              .put(parent)
              .putInt(call.index())
              .array();
      staging.put(
          Spaces.CORRECTED_CALLS,
          key,
          CODEC.encode(new Entry(call.source(), call.parent(), call.index())));
    }
  }

  /** The committed ones of the next parents after a clock value. There are none only at the end. */
  public static List<Entry> after(Staging staging, long clock, Quota quota) {
    var page = new ArrayList<Entry>();
    var entries =
        staging
            .store()
            .entries(Spaces.CORRECTED_CALLS, Keys.of(Position.before(clock + 1)), null, EXPECTED);
    while (entries.hasNext()) {
      Entry call = CODEC.decode(entries.next().value());
      if (quota.isSpent() && call.parent.clock() > page.getLast().parent.clock()) {
        break;
      }
      page.add(call);
      quota.spend(0);
    }
    return page;
  }

  public static void expireBefore(Staging staging, long clock) {
    staging.clearBelow(Spaces.CORRECTED_CALLS, Keys.of(Position.before(clock)));
  }
}
