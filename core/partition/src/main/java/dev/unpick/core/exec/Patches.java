package dev.unpick.core.exec;

import dev.unpick.model.history.Action;
import dev.unpick.model.history.Ruling;
import java.util.ArrayList;
import java.util.List;

/**
 * The patches of one service's handlers, oldest first. An action that the mended code leaves as it
 * was has no revision to remember a patch by, so they hold for every later repair too.
 */
public record Patches(List<Entry> entries) {
  public static final Patches NONE = new Patches(List.of());

  /** A patch, the repair that made it, and the one that ended it or else 0. */
  public record Entry(Ruling.Patch patch, long madeBy, long endedBy) {
    private boolean is(long repair, Ruling.Patch other) {
      return madeBy == repair && patch.equals(other);
    }
  }

  /**
   * With one repair's rulings, unless it has them. After a loss, two repairs may share a number.
   */
  public Patches after(long repair, List<Ruling.OnHandler> rulings) {
    var all = new ArrayList<>(entries);
    for (Ruling.OnHandler ruling : rulings) {
      switch (ruling) {
        case Ruling.Patch patch -> {
          if (all.stream().noneMatch(each -> each.is(repair, patch))) {
            all.add(new Entry(patch, repair, 0));
          }
        }
        case Ruling.Unpatch ending ->
            all.replaceAll(
                each ->
                    each.endedBy == 0 && each.is(ending.repair(), ending.patch())
                        ? new Entry(each.patch, each.madeBy, repair)
                        : each);
      }
    }
    return new Patches(List.copyOf(all));
  }

  /**
   * Those that name an action, ended ones too: by the version on its record, by one that a decision
   * has let it run, or by one that an earlier patch still gives it.
   */
  List<Entry> naming(Action action, int decidedVersion) {
    var found = new ArrayList<Entry>();
    for (Entry entry : entries) {
      int from = entry.patch.from();
      if (entry.patch.spans(action)
          && (from == action.version()
              || from == decidedVersion
              || found.stream()
                  .anyMatch(earlier -> earlier.endedBy == 0 && earlier.patch.to() == from))) {
        found.add(entry);
      }
    }
    return found;
  }
}
