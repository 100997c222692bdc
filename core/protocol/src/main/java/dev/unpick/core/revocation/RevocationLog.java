package dev.unpick.core.revocation;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Hashes;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * One group's copy of the numbered changes to who is revoked, what is patched, and which repairs
 * are discarded. Only the coordinator makes them, so every copy is a prefix of its own, and any
 * group can bring another up to date. If it has gone back in time, the {@link #digest} shows which
 * copies are not.
 */
public final class RevocationLog {
  private static final int PRINCIPALS_PER_MESSAGE = 2000;

  /**
   * The new states of some principals.
   *
   * @param whole it lists every principal, and stands for all changes before it
   * @param lineage when the coordinator that made it had last been resumed, or 0
   * @param patchings those that it adds, or all if it is whole
   * @param discards the same
   */
  public record Change(
      long version,
      boolean whole,
      long lineage,
      List<PrincipalState> states,
      List<Patching> patchings,
      List<Discard> discards) {
    public static final Codec<Change> CODEC = new Codec<>(Change::write, Change::read);

    public Change(long version, boolean whole, List<PrincipalState> states) {
      this(version, whole, 0, states, List.of(), List.of());
    }

    /** Up to value format 4, the second number has only its lowest bit. */
    private static void write(Encoder out, Change change) {
      out.number(change.version).number(change.lineage * 2 + (change.whole ? 1 : 0));
      PrincipalState.LIST.writer().accept(out, change.states);
      out.list(change.patchings, Patching.CODEC.writer());
      out.list(change.discards, Discard::write);
    }

    /** One that release 0.6.0 stored ends with its states. */
    private static Change read(Decoder in) {
      long version = in.number();
      long packed = in.number();
      List<PrincipalState> states = PrincipalState.LIST.reader().apply(in);
      List<Patching> patchings = in.hasMore() ? in.list(Patching.CODEC.reader()) : List.of();
      List<Discard> discards = in.hasMore() ? in.list(Discard::read) : List.of();
      return new Change(version, packed % 2 == 1, packed / 2, states, patchings, discards);
    }

    /** The same in every copy and every release. */
    public long hash() {
      long hash = Hashes.of(0, version);
      for (PrincipalState state : states) {
        hash = Hashes.of(Hashes.of(hash, state.principal()), state.blockedMicros());
        hash = Hashes.of(hash, state.blockedBy());
        for (PrincipalState.InForce each : state.inForce()) {
          hash = Hashes.of(hash, each.repair());
        }
        hash = state.pending() == null ? hash : Hashes.of(hash, state.pending().createdMicros());
      }
      for (Patching each : patchings) {
        hash = Hashes.of(hash, each.createdMicros());
      }
      for (Discard each : discards) {
        hash = Hashes.of(Hashes.of(hash, each.createdMicros()), each.atMicros());
      }
      return hash;
    }
  }

  /** The patches that a repair makes or ends. They count once it has begun to publish. */
  public record Patching(long repair, long createdMicros, List<Ruling> rulings) {
    static final Codec<Patching> CODEC = Codec.json(Patching.class);
  }

  /** A repair that was closed before it had published anything. */
  public record Discard(long repair, long createdMicros, long atMicros) {
    private static void write(Encoder out, Discard it) {
      out.number(it.repair).number(it.createdMicros).number(it.atMicros);
    }

    private static Discard read(Decoder in) {
      return new Discard(in.number(), in.number(), in.number());
    }
  }

  private final StateTable<Long, Change> changes;
  private Revocations current = Revocations.NONE;
  private long version;
  private long firstVersion = 1;
  private long lastClock;
  private long lastBlockChange;
  private long digest;
  private long lineage;
  private final Set<Long> hashes = new HashSet<>(Set.of(0L));
  private final Set<String> principals = new TreeSet<>();
  private final Set<Patching> patchings = new LinkedHashSet<>();
  private final Set<Discard> discards = new LinkedHashSet<>();

  public RevocationLog(Staging staging) {
    changes =
        staging.table(
            Spaces.META,
            Tables.Meta.REVOCATION_LOG,
            number -> Keys.of(number.longValue()),
            Change.CODEC);
    changes.all(Tables.Meta.REVOCATION_LOG).forEach(found -> apply(found.value()));
  }

  /** Of the last change, or 0. */
  public long version() {
    return version;
  }

  /** The version of the last whole change, or 1. */
  public long firstVersion() {
    return firstVersion;
  }

  /** A hash of all changes from the last whole one on. */
  public long digest() {
    return digest;
  }

  /** Whether this is one of its changes' hashes, or has ever been its digest. */
  public boolean hasHad(long hash) {
    return hashes.contains(hash);
  }

  public Revocations current() {
    return current;
  }

  /** Oldest first. */
  public List<Patching> patchings() {
    return List.copyOf(patchings);
  }

  public Set<Discard> discards() {
    return Collections.unmodifiableSet(discards);
  }

  /** All that any change has named. */
  public List<String> principals() {
    return List.copyOf(principals);
  }

  public List<String> blocked() {
    return principals.stream().filter(current::isBlocked).toList();
  }

  /** By principal, each state that it has had, oldest first. */
  public Map<String, List<PrincipalState>> trails() {
    var trails = new TreeMap<String, List<PrincipalState>>();
    for (var found : changes.all(Tables.Meta.REVOCATION_LOG)) {
      for (PrincipalState state : found.value().states) {
        var trail = trails.computeIfAbsent(state.principal(), _ -> new ArrayList<>());
        if (trail.isEmpty() || !trail.getLast().equals(state)) {
          trail.add(state);
        }
      }
    }
    return trails;
  }

  /** The latest end of a revocation. A partition's new actions must come after it. */
  public long lastClock() {
    return lastClock;
  }

  /** The version of the last change that bears on live requests, and not only on repairs. */
  public long lastBlockChange() {
    return lastBlockChange;
  }

  /** For the changes that are made here from now on. */
  public void setLineage(long lineage) {
    this.lineage = lineage;
  }

  /** Makes a change, unless there is nothing in it. For the coordinator alone. */
  public void append(List<PrincipalState> states) {
    append(states, List.of());
  }

  public void append(List<PrincipalState> states, List<Patching> added) {
    if (!states.isEmpty() || !added.isEmpty()) {
      take(List.of(new Change(version + 1, false, lineage, states, added, List.of())));
    }
  }

  public void append(Discard discard) {
    take(List.of(new Change(version + 1, false, lineage, List.of(), List.of(), List.of(discard))));
  }

  /** Makes a whole change, which a copy of up to another version takes too. */
  public void replaceAll(
      long otherVersion,
      List<PrincipalState> changed,
      Set<Patching> added,
      Set<Discard> discarded) {
    patchings.addAll(added);
    discards.addAll(discarded);
    Revocations next = current.with(changed);
    changed.forEach(state -> principals.add(state.principal()));
    List<PrincipalState> all = principals.stream().map(next::of).toList();
    long after = Math.max(version, otherVersion) + 1;
    take(List.of(new Change(after, true, lineage, all, patchings(), List.copyOf(discards))));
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
    int named = 0;
    for (long next = Math.max(known + 1, firstVersion);
        next <= version && named < PRINCIPALS_PER_MESSAGE;
        next++) {
      page.add(Objects.requireNonNull(changes.get(next)));
      named += page.getLast().states.size() + page.getLast().discards.size();
    }
    return page;
  }

  private void apply(Change change) {
    if (change.whole
        || change.states.stream()
            .anyMatch(it -> !it.isBlocked() || !current.of(it.principal()).isBlocked())) {
      lastBlockChange = change.version;
    }
    current = (change.whole ? Revocations.NONE : current).with(change.states);
    if (change.whole) {
      patchings.clear();
      discards.clear();
    }
    patchings.addAll(change.patchings);
    discards.addAll(change.discards);
    version = change.version;
    long hash = change.hash();
    digest = Hashes.of(change.whole ? 0 : digest, hash);
    hashes.add(hash);
    hashes.add(digest);
    for (PrincipalState state : change.states) {
      principals.add(state.principal());
      for (Ruling.Revoke revocation : state.revocations()) {
        lastClock = Math.max(lastClock, Objects.requireNonNullElse(revocation.lastClock(), 0L));
      }
    }
    firstVersion = change.whole ? version : firstVersion;
  }
}
