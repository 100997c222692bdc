package dev.unpick.core.link;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Gathers what one node's partitions send the coordinator into {@link Bundle}s. It sends one
 * regularly, however late they are, so that the coordinator can tell a busy leader from a lost one.
 */
public final class NodePost {
  /** Less than half the time after which the coordinator takes a partition for silent. */
  public static final long BEAT_MICROS = 250_000;

  /** News leaves at once, unless a bundle has just left. */
  private static final long GAP_MICROS = 2_000;

  /** A leader that has said nothing for this long is stuck, or can commit nothing. */
  private static final long STUCK_MICROS = 3_000_000;

  /** What it needs of its node. No two calls of the post or of its tasks may overlap. */
  public interface Host {
    /** A clock that never goes back. */
    long micros();

    void after(long micros, Runnable task);

    boolean leads(int partition);

    void sendToCoordinator(byte[] bundle);
  }

  private final String node;
  private final Host host;
  private final Map<Integer, Long> spokeAt = new TreeMap<>();
  private final List<Bundle.Item> waiting = new ArrayList<>();

  /** By partition, where its last message waits, if that only says that nothing has changed. */
  private final Map<Integer, Integer> replaceable = new HashMap<>();

  private long waitingBytes;
  private boolean hasNews;
  private long sentAt;
  private long beatAt;
  private long wakeAt = Long.MAX_VALUE;

  public NodePost(String node, Host host) {
    this.node = node;
    this.host = host;
    sentAt = host.micros() - BEAT_MICROS;
    beatAt = sentAt;
  }

  public void add(int partition, byte[] envelope) {
    var item = new Bundle.Item(partition, envelope);
    Integer place = replaceable.remove(partition);
    if (place == null) {
      place = waiting.size();
      waiting.add(item);
    } else {
      waitingBytes -= waiting.set(place, item).envelope().length;
    }
    waitingBytes += envelope.length;
    if (canWait(envelope)) {
      replaceable.put(partition, place);
    } else {
      hasNews = true;
    }
    spokeAt.put(partition, host.micros());
    sendIfDue();
  }

  private static boolean canWait(byte[] envelope) {
    List<Frame> frames = Envelope.CODEC.decode(envelope).frames();
    return frames.size() == 1 && frames.getFirst() instanceof Frame.Unchanged;
  }

  private void sendIfDue() {
    long now = host.micros();
    if (now >= dueAt() || waitingBytes >= Bundle.ENOUGH_BYTES) {
      send(now);
    }
    long due = dueAt();
    if (!spokeAt.isEmpty() && due < wakeAt) {
      wakeAt = due;
      host.after(due - now, () -> wake(due));
    }
  }

  private void wake(long due) {
    if (wakeAt == due) {
      wakeAt = Long.MAX_VALUE;
      sendIfDue();
    }
  }

  private long dueAt() {
    return Math.min(hasNews ? sentAt + GAP_MICROS : Long.MAX_VALUE, beatAt + BEAT_MICROS);
  }

  private void send(long now) {
    List<Integer> leading = List.of();
    if (now >= beatAt + BEAT_MICROS) {
      beatAt = now;
      spokeAt.values().removeIf(at -> now - at > STUCK_MICROS);
      leading = spokeAt.keySet().stream().filter(host::leads).toList();
    }
    var bundle = new Bundle(node, leading, List.copyOf(waiting));
    waiting.clear();
    replaceable.clear();
    waitingBytes = 0;
    hasNews = false;
    sentAt = now;
    if (!bundle.leading().isEmpty() || !bundle.items().isEmpty()) {
      host.sendToCoordinator(Bundle.CODEC.encode(bundle));
    }
  }
}
