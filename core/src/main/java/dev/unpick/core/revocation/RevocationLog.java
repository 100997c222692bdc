package dev.unpick.core.revocation;

import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * One group's copy of the numbered changes to who is revoked. Only the coordinator makes them, so
 * every copy is a prefix of its own, and any group can bring another up to date.
 */
public final class RevocationLog {
  static final char TAG = 'R';
  private static final int PRINCIPALS_PER_MESSAGE = 2000;

  /**
   * The new states of some principals.
   *
   * @param whole it lists every principal, and stands for all changes before it
   */
  public record Change(long version, boolean whole, List<PrincipalState> states) {
    public static final Codec<Change> CODEC =
        new Codec<>(
            (out, change) ->
                out.number(change.version)
                    .flag(change.whole)
                    .list(change.states, PrincipalState.CODEC.writer()),
            in -> new Change(in.number(), in.flag(), in.list(PrincipalState.CODEC.reader())));
  }

  private final Shelf<Long, Change> changes;
  private Revocations current = Revocations.NONE;
  private long version;
  private long firstVersion = 1;
  private long lastClock;

  public RevocationLog(Staging staging) {
    changes = staging.shelf(Spaces.META, TAG, number -> Keys.of(number.longValue()), Change.CODEC);
    changes.all(TAG).forEach(found -> apply(found.value()));
  }

  /** Of the last change, or 0. */
  public long version() {
    return version;
  }

  public Revocations current() {
    return current;
  }

  /** The latest end of a revocation. A partition's new actions must come after it. */
  public long lastClock() {
    return lastClock;
  }

  /** Makes a change, unless there is nothing in it. For the coordinator alone. */
  public void append(List<PrincipalState> states) {
    if (!states.isEmpty()) {
      take(List.of(new Change(version + 1, false, states)));
    }
  }

  /** Copies those of another group's changes that come next. */
  public void take(List<Change> offered) {
    for (Change change : offered) {
      if (change.whole ? change.version > version : change.version == version + 1) {
        changes.put(change.version, change);
        apply(change);
      }
    }
  }

  /** The next changes for a copy that has got as far as a version. They fit in one message. */
  public List<Change> after(long known) {
    var page = new ArrayList<Change>();
    int principals = 0;
    for (long next = Math.max(known + 1, firstVersion);
        next <= version && principals < PRINCIPALS_PER_MESSAGE;
        next++) {
      page.add(Objects.requireNonNull(changes.get(next)));
      principals += page.getLast().states.size();
    }
    return page;
  }

  private void apply(Change change) {
    current = (change.whole ? Revocations.NONE : current).with(change.states);
    version = change.version;
    for (PrincipalState state : change.states) {
      for (Ruling.Revoke revocation : state.revocations()) {
        lastClock = Math.max(lastClock, Objects.requireNonNullElse(revocation.lastClock(), 0L));
      }
    }
    firstVersion = change.whole ? version : firstVersion;
  }
}
