package dev.unpick.core.exec;

import dev.unpick.model.Catalog;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Releases;
import dev.unpick.model.history.Releases.Activation;
import dev.unpick.model.history.Ruling;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the code for an action: that of the release which was active at its position, whatever has
 * been deployed since, unless it has been patched. It never changes, and any thread may use it.
 */
public final class Code {
  private final Releases releases;
  private final Patches patches;
  private final Catalog catalog;
  private final int partition;
  private final Executor executor;
  private final long lastTakerClock;

  public Code(Releases releases, Catalog catalog, int partition, Executor executor) {
    this(releases, Patches.NONE, catalog, partition, executor, Long.MAX_VALUE);
  }

  private Code(
      Releases releases,
      Patches patches,
      Catalog catalog,
      int partition,
      Executor executor,
      long lastTakerClock) {
    this.lastTakerClock = lastTakerClock;
    this.patches = patches;
    this.releases = releases;
    this.catalog = catalog;
    this.partition = partition;
    this.executor = executor;
  }

  public Releases releases() {
    return releases;
  }

  public Code with(Patches others) {
    return others.equals(patches)
        ? this
        : new Code(releases, others, catalog, partition, executor, lastTakerClock);
  }

  /** No call waits for a release that became active after a clock value. */
  public Code awaitedThrough(long clock) {
    return new Code(releases, patches, catalog, partition, executor, clock);
  }

  public Patches patches() {
    return patches;
  }

  /**
   * The patches that name an action, oldest first. Its recorded runs may then be of other code than
   * a replay's.
   */
  public List<Patches.Entry> patchesOf(Action action, long decided) {
    if (patches.entries().isEmpty()) {
      return List.of();
    }

    return patches.naming(
        action, decided == 0 ? 0 : releases.from(decided).getFirst().versionOf(action.handler()));
  }

  /** A call that exists only in a replay, with the version that was active at its position. */
  public Action place(Action call) {
    return call.at(releases.versionAt(call.handler(), call.position()));
  }

  /** The release that new actions run, or null if this node has no copy that it can use. */
  public @Nullable Catalog active() {
    return catalog.copyOf(releases.active());
  }

  private @Nullable Catalog copyOf(Activation activation, boolean numbered) {
    Catalog release = catalog.copyOf(activation);
    return release != null && numbered ? release.trustingDeclarations() : release;
  }

  /**
   * What a call would run now. It is {@link Program.Handled} only if some version takes it.
   *
   * @param key that it was sent to, which a version must find in the input too; null if any will do
   */
  public Program forCall(String handler, String input, @Nullable String key) {
    Activation active = releases.active();
    return taker(
        active,
        false,
        handler,
        active.versionOf(handler),
        input,
        it -> key == null || hasKey(it, key));
  }

  /**
   * What a posting would run now, or null. It was saved as its sender wrote it, and is reversed in
   * that form. So if no active version takes it, one does that has been active since a clock value.
   */
  public Program.@Nullable Handled<?> forPosting(String handler, String input, long since) {
    return forPosting(releases.from(since), handler, input) instanceof Program.Handled<?> taker
        ? taker
        : null;
  }

  private Program forPosting(List<Activation> activations, String handler, String input) {
    for (Activation activation : activations.reversed()) {
      if (activation.namesItsCode() && catalog.copyOf(activation) == null) {
        return notKept(activation);
      }
      Program taker =
          taker(activation, false, handler, activation.versionOf(handler), input, _ -> true);
      if (taker instanceof Program.Handled) {
        return taker;
      }
    }
    return noTaker(handler);
  }

  private boolean hasKey(Program.Handled<?> program, String key) {
    try {
      return executor.keyOf(program).equals(key);
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  /** Up to release 0.3.0 a call could run a version with another key, and its replay does too. */
  private boolean fitsKeyOf(Action action, Program.Handled<?> program) {
    return !(action.origin() instanceof Origin.Called call)
        || (call.target() == 0 && program.handler().version() == action.version())
        || hasKey(program, action.key());
  }

  /**
   * What replays an action.
   *
   * @param decided the clock value whose code a decision lets it run, or 0
   * @param reproduces tests a release that has to stand in for one that was never kept
   */
  public Program forReplay(
      Action action, long decided, String input, Predicate<Catalog> reproduces) {
    String handler = action.handler();
    if (handler.equals(Action.EDIT)) {
      return edit(action, input);
    }
    if (handler.equals(Action.CITE)) {
      return new Program.Cite();
    }

    Ruling.Patch patch = patchInForce(action, decided);
    if (patch != null) {
      return mended(patch, input);
    }
    boolean later = decided != 0;
    List<Activation> since = releases.from(later ? decided : action.codeClock());
    Activation own = since.getFirst();
    int version = later ? own.versionOf(handler) : action.version();
    boolean numbered = !later && action.codeClock() <= releases.numberedThrough();
    if (version != 0 && !own.namesItsCode()) {
      return standIn(since, numbered, handler, version, input, reproduces);
    }
    if (action.origin() instanceof Origin.Request) {
      Catalog release = copyOf(own, numbered);
      Program program =
          release == null ? notKept(own) : executor.load(release, handler, version, input);
      if (action.isPosting() && release != null && !(program instanceof Program.Handled)) {
        List<Activation> all = releases.activations();
        Program earlier = forPosting(all.subList(0, all.size() - since.size()), handler, input);
        return earlier instanceof Program.Handled<?> it && it.handler().version() == version
            ? earlier
            : program;
      }
      return program;
    }
    Program program =
        version == 0
            ? noTaker(handler)
            : taker(own, numbered, handler, version, input, it -> fitsKeyOf(action, it));
    if (version == 0 || program instanceof Program.Broken) {
      // Live, such a call waits for the first release that takes it.
      for (Activation next : since.subList(1, since.size())) {
        if (next.clock() > lastTakerClock) {
          break;
        }
        if (next.namesItsCode() && catalog.copyOf(next) == null) {
          return notKept(next);
        }
        Program taker =
            taker(
                next, false, handler, next.versionOf(handler), input, it -> fitsKeyOf(action, it));
        if (taker instanceof Program.Handled) {
          return taker;
        }
      }
    }
    return program;
  }

  private Ruling.@Nullable Patch patchInForce(Action action, long decided) {
    for (Patches.Entry entry : patchesOf(action, decided).reversed()) {
      if (entry.endedBy() == 0 && decided <= entry.patch().lastClock()) {
        return entry.patch();
      }
    }
    return null;
  }

  /** Whether a later release replays an action, only because its own was never kept. */
  public boolean needsStandIn(Action action) {
    return action.version() != 0
        && !action.handler().equals(Action.EDIT)
        && !releases.from(action.codeClock()).getFirst().namesItsCode()
        && patchInForce(action, 0) == null;
  }

  /** Tables only grow, so any release that has what an edit names does the same with it. */
  private Program edit(Action action, String input) {
    Program loaded = executor.load(catalog, Action.EDIT, action.version(), input);
    if (!(loaded instanceof Program.Broken broken)) {
      return loaded;
    }
    for (Activation activation : releases.from(action.position().clock())) {
      Catalog release = catalog.copyOf(activation);
      if (release != null
          && executor.load(release, Action.EDIT, action.version(), input)
              instanceof Program.Edit edit) {
        return edit;
      }
    }
    return input.equals(action.run().input())
        ? new Program.Missing("No release on this node has what it edits. " + broken.reason())
        : broken;
  }

  /**
   * The loaded release, and then those that have been active, newest first. It loads them lazily.
   */
  public Stream<Catalog> known() {
    return Stream.concat(
        Stream.of(catalog),
        releases.activations().reversed().stream().map(catalog::copyOf).filter(Objects::nonNull));
  }

  private Program mended(Ruling.Patch patch, String input) {
    // A resume may have lost its activation here.
    Catalog release = catalog.release(patch.release());
    return release == null
        ? notKept(patch.release())
        : executor.load(release, patch.handler(), patch.to(), input);
  }

  /** A caller may be of an older release, so a lower version runs an input that only it fits. */
  private Program taker(
      Activation activation,
      boolean numbered,
      String handler,
      int highest,
      String input,
      Predicate<Program.Handled<?>> fitsKey) {
    Catalog release = copyOf(activation, numbered);
    if (release == null || highest == 0) {
      return release == null ? notKept(activation) : noTaker(handler);
    }
    IntFunction<Program> load =
        version ->
            switch (executor.load(release, handler, version, input)) {
              case Program.Handled<?> it when !fitsKey.test(it) ->
                  new Program.Broken(
                      "Version %d of %s takes another member of the input for its key"
                          .formatted(version, handler));
              case Program other -> other;
            };
    Program first = load.apply(highest);
    if (first instanceof Program.Broken) {
      for (int version : release.ofPartition(partition).versionsBelow(handler, highest)) {
        Program lower = load.apply(version);
        if (lower instanceof Program.Handled) {
          return lower;
        }
      }
    }
    return first;
  }

  private Program standIn(
      List<Activation> since,
      boolean numbered,
      String handler,
      int version,
      String input,
      Predicate<Catalog> reproduces) {
    String state = "is not loaded";
    for (Activation next : since) {
      Catalog release = copyOf(next, numbered);
      if (release != null && release.ofPartition(partition).handler(handler, version) != null) {
        if (reproduces.test(release)) {
          return executor.load(release, handler, version, input);
        }
        state = "was edited: the loaded code no longer reproduces the record";
      }
    }
    return new Program.Missing("Version " + version + " of " + handler + " " + state);
  }

  private Program noTaker(String handler) {
    return new Program.Missing(
        catalog.ofPartition(partition).name() + " has no handler " + handler + " for this input");
  }

  private static Program notKept(Activation activation) {
    return notKept(activation.fingerprint());
  }

  private static Program notKept(long release) {
    return new Program.Missing(
        "Its code is release %s, of which this node has no copy"
            .formatted(Catalog.releaseName(release)));
  }
}
