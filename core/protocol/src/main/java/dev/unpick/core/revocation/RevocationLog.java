package dev.unpick.core.revocation;

import dev.unpick.core.state.Register;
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
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.Spliterators;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * One group's copy of the numbered changes to who is revoked, what is patched, and which repairs
 * are discarded. Only the coordinator makes them, so every copy is a prefix of its own, and any
 * group can bring another up to date. If it has gone back in time, the {@link #digest} shows which
 * copies are not.
 */
public final class RevocationLog {
  private static final int PRINCIPALS_PER_MESSAGE = 2000;
  private static final int CHANGES_PER_READ = 64;
  private static final byte[] END = {Tables.Meta.REVOCATION_LOG + 1};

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

  private final Staging staging;
  private final StateTable<Long, Change> changes;
  private final Register<List<LogState.Mark>> marks;
  private LogState state;
  private long lineage;

  /** Null until somebody asks, which only the coordinator does. */
  private @Nullable Set<Long> hashes;

  public RevocationLog(Staging staging) {
    this.staging = staging;
    changes =
        staging.table(
            Spaces.META,
            Tables.Meta.REVOCATION_LOG,
            number -> Keys.of(number.longValue()),
            Change.CODEC);
    marks =
        staging.register(Spaces.META, Tables.Meta.REVOCATION_MARKS, LogState.Mark.LIST, List.of());
    state = LogState.load(marks.get(), this::storedAfter);
    if (!state.marks().equals(marks.get())) {
      marks.setLazily(state.marks()); // Releases up to 0.7.0 stored none.
    }
  }

  private Iterator<Change> storedAfter(long version) {
    var stored = staging.store().entries(Spaces.META, keyOf(version + 1), END, CHANGES_PER_READ);
    return StreamSupport.stream(Spliterators.spliteratorUnknownSize(stored, 0), false)
        .map(entry -> Change.CODEC.decode(entry.value()))
        .iterator();
  }

  private static byte[] keyOf(long version) {
    return Staging.tagged(Tables.Meta.REVOCATION_LOG, Keys.of(version));
  }

  private void forEachChange(Consumer<Change> visitor) {
    changes.visit(
        keyOf(0),
        END,
        CHANGES_PER_READ,
        found -> {
          visitor.accept(found.value());
          return true;
        });
  }

  /** Of the last change, or 0. */
  public long version() {
    return state.version();
  }

  /** The version of the last whole change, or 1. */
  public long firstVersion() {
    return state.firstVersion();
  }

  /** A hash of all changes from the last whole one on. */
  public long digest() {
    return state.digest();
  }

  /** Whether this is one of its changes' hashes, or has ever been its digest. */
  public boolean hasHad(long hash) {
    if (hashes == null) {
      var all = new HashSet<>(Set.of(0L));
      long[] digest = {0};
      forEachChange(
          change -> {
            digest[0] = Hashes.of(change.whole ? 0 : digest[0], change.hash());
            all.addAll(List.of(change.hash(), digest[0]));
          });
      hashes = all;
    }
    return hashes.contains(hash);
  }

  public Revocations current() {
    return state.current();
  }

  /** Oldest first. */
  public List<Patching> patchings() {
    return state.patchings();
  }

  /** Oldest first. */
  public Set<Discard> discards() {
    return new LinkedHashSet<>(state.discards());
  }

  /** In the order of their names. */
  public List<String> blocked() {
    return current().all().stream()
        .filter(PrincipalState::isBlocked)
        .map(PrincipalState::principal)
        .toList();
  }

  /** By principal, each state that it has had, oldest first. */
  public Map<String, List<PrincipalState>> trails() {
    var trails = new TreeMap<String, List<PrincipalState>>();
    forEachChange(
        change -> {
          for (PrincipalState each : change.states) {
            var trail = trails.computeIfAbsent(each.principal(), _ -> new ArrayList<>());
            if (trail.isEmpty() || !trail.getLast().equals(each)) {
              trail.add(each);
            }
          }
        });
    return trails;
  }

  /** The latest end of a revocation. A partition's new actions must come after it. */
  public long lastClock() {
    return state.lastClock();
  }

  /** The version of the last change that bears on live requests, and not only on repairs. */
  public long lastBlockChange() {
    return state.lastBlockChange();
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
      take(List.of(new Change(version() + 1, false, lineage, states, added, List.of())));
    }
  }

  public void append(Discard discard) {
    take(
        List.of(new Change(version() + 1, false, lineage, List.of(), List.of(), List.of(discard))));
  }

  /** Makes a whole change, which a copy of up to another version takes too. */
  public void replaceAll(
      long otherVersion,
      List<PrincipalState> changed,
      Set<Patching> added,
      Set<Discard> discarded) {
    List<Patching> patched =
        Stream.concat(patchings().stream(), added.stream()).distinct().toList();
    Set<Discard> discards = discards();
    discards.addAll(discarded);
    List<PrincipalState> all = current().with(changed).all();
    long after = Math.max(version(), otherVersion) + 1;
    take(List.of(new Change(after, true, lineage, all, patched, List.copyOf(discards))));
  }

  /** Copies those of another group's changes that come next. */
  public void take(List<Change> offered) {
    for (Change change : offered) {
      if (change.whole ? change.version > version() : change.version == version() + 1) {
        state = state.after(change);
        changes.put(change.version, state.last());
        marks.set(state.marks());
        if (hashes != null) {
          hashes.addAll(List.of(change.hash(), digest()));
        }
      }
    }
  }

  /** The next changes for a copy that has got as far as a version. They fit in one message. */
  public List<Change> after(long known) {
    var page = new ArrayList<Change>();
    int named = 0;
    for (long next = Math.max(known + 1, firstVersion());
        next <= version() && named < PRINCIPALS_PER_MESSAGE;
        next++) {
      page.add(Objects.requireNonNull(changes.get(next)));
      named += page.getLast().states.size() + page.getLast().discards.size();
    }
    return page;
  }
}
