package dev.unpick.core.revocation;

import dev.unpick.core.revocation.RevocationLog.Change;
import dev.unpick.core.revocation.RevocationLog.Discard;
import dev.unpick.core.revocation.RevocationLog.Patching;
import dev.unpick.model.Hashes;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Ruling;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link RevocationLog} says after some change. It is immutable, and all groups of a process
 * whose logs have the same changes share one, so a revoked name costs a node the same however many
 * groups it leads. See journal/shared-revocations.md.
 */
final class LogState {
  static final LogState EMPTY = new LogState();

  /** Each state holds its own key, so an entry lasts while a log or a later state has the state. */
  private static final Map<Mark, WeakReference<LogState>> KNOWN = new WeakHashMap<>();

  /** Groups that open together would otherwise each build a copy before any could be shared. */
  private static final Object LOADING = new Object();

  /** Names a state by 128 bits of a SHA-256 over its changes, from the last whole one on. */
  record Mark(long version, long high, long low) {
    static final Codec<List<Mark>> LIST =
        new Codec<>(
            (out, marks) ->
                out.list(marks, (o, it) -> o.number(it.version).fixed(it.high).fixed(it.low)),
            in -> in.list(i -> new Mark(i.number(), i.fixed(), i.fixed())));

    private Mark after(long next, byte[] change) {
      try {
        var sha = MessageDigest.getInstance("SHA-256");
        sha.update(ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array());
        var hash = ByteBuffer.wrap(sha.digest(change));
        return new Mark(next, hash.getLong(), hash.getLong());
      } catch (NoSuchAlgorithmException e) {
        throw new IllegalStateException("Every JDK has SHA-256", e);
      }
    }
  }

  private record Discards(List<Discard> latest, @Nullable Discards earlier) {}

  private final Mark mark;
  private final Change last;
  private final Revocations current;
  private final List<Patching> patchings;
  private final @Nullable Discards discards;
  private final long firstVersion;
  private final long lastClock;
  private final long lastBlockChange;
  private final long digest;

  /** How many changes it is made of. */
  private final long count;

  /**
   * The earlier state whose count is this one's without its lowest bit. These few are kept, so that
   * a log which is behind the others can begin from one of them, and shares most of what they have.
   */
  private final @Nullable LogState anchor;

  private LogState() {
    mark = new Mark(0, 0, 0);
    last = new Change(0, false, List.of());
    current = Revocations.NONE;
    patchings = List.of();
    discards = null;
    firstVersion = 1;
    lastClock = 0;
    lastBlockChange = 0;
    digest = 0;
    count = 0;
    anchor = null;
  }

  private LogState(LogState before, Change change, Mark mark) {
    this.mark = mark;
    last = change;
    current = before.current.with(change.states());
    patchings =
        change.patchings().isEmpty()
            ? before.patchings
            : Stream.concat(before.patchings.stream(), change.patchings().stream())
                .distinct()
                .toList();
    discards =
        change.discards().isEmpty()
            ? before.discards
            : new Discards(change.discards(), before.discards);
    firstVersion = change.whole() ? change.version() : before.firstVersion;
    lastClock =
        change.states().stream()
            .flatMap(state -> state.revocations().stream())
            .map(Ruling.Revoke::lastClock)
            .mapToLong(clock -> Objects.requireNonNullElse(clock, 0L))
            .reduce(before.lastClock, Math::max);
    boolean bearsOnRequests =
        change.whole()
            || change.states().stream()
                .anyMatch(it -> !it.isBlocked() || !before.current.isBlocked(it.principal()));
    lastBlockChange = bearsOnRequests ? change.version() : before.lastBlockChange;
    digest = Hashes.of(before.digest, change.hash());
    count = before.count + 1;
    LogState earlier = before;
    while (earlier != null && earlier.count > (count & before.count)) {
      earlier = earlier.anchor;
    }
    anchor = earlier;
  }

  /**
   * The state of a stored log.
   *
   * @param marks what {@link #marks} gave for that log, now or when it was shorter
   * @param changesAfter the stored changes after a version, in order
   */
  static LogState load(List<Mark> marks, LongFunction<Iterator<Change>> changesAfter) {
    LogState state = latestKnown(marks);
    if (!changesAfter.apply(state.version()).hasNext()) {
      return state;
    }
    synchronized (LOADING) {
      state = latestKnown(marks);
      for (var changes = changesAfter.apply(state.version()); changes.hasNext(); ) {
        state = state.after(changes.next());
      }
      return state;
    }
  }

  private static LogState latestKnown(List<Mark> marks) {
    return marks.stream().map(LogState::known).filter(Objects::nonNull).findFirst().orElse(EMPTY);
  }

  private static @Nullable LogState known(Mark mark) {
    synchronized (KNOWN) {
      WeakReference<LogState> found = KNOWN.get(mark);
      return found == null ? null : found.get();
    }
  }

  LogState after(Change change) {
    LogState before = change.whole() ? EMPTY : this;
    byte[] bytes = Change.CODEC.encode(change);
    Mark next = before.mark.after(change.version(), bytes);
    synchronized (KNOWN) {
      LogState state = known(next);
      if (state == null) {
        // As a store would give it, whoever comes first. That is also its smallest form.
        state = new LogState(before, Change.CODEC.decode(bytes), next);
        KNOWN.remove(next); // A put would keep an equal key that no state holds.
        KNOWN.put(next, new WeakReference<>(state));
      }
      return state;
    }
  }

  /** Its own, and then those of the earlier states that it keeps. */
  List<Mark> marks() {
    var marks = new ArrayList<Mark>();
    for (LogState each = this; each != null && each.count > 0; each = each.anchor) {
      marks.add(each.mark);
    }
    return marks;
  }

  /** The shared copy of its last change. */
  Change last() {
    return last;
  }

  long version() {
    return mark.version;
  }

  Revocations current() {
    return current;
  }

  List<Patching> patchings() {
    return patchings;
  }

  /** Oldest first. */
  List<Discard> discards() {
    var all = new ArrayList<Discard>();
    for (Discards each = discards; each != null; each = each.earlier) {
      all.addAll(each.latest.reversed());
    }
    return all.reversed();
  }

  long firstVersion() {
    return firstVersion;
  }

  long lastClock() {
    return lastClock;
  }

  long lastBlockChange() {
    return lastBlockChange;
  }

  long digest() {
    return digest;
  }
}
