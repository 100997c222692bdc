package dev.unpick.core.reach;

import dev.unpick.core.flow.Fields;
import dev.unpick.core.flow.Flows;
import dev.unpick.core.flow.Reach;
import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Reads;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** What a {@link Reach} means for every key of one service. Any thread may use it. */
public final class Exposure {
  /** Nothing before this can change. */
  final Position floor;

  final Flows flows;

  /** The fields that could change under some key. */
  final Fields reached;

  /** Those that could under any key, since a call could come there. */
  final Fields called;

  private final Fields edited;
  private final boolean none;
  private final Catalog catalog;
  private final String service;
  private final Set<Integer> absent;
  private final Reach reach;
  private final Map<String, Fields> remote = new HashMap<>();

  public Exposure(
      Catalog catalog,
      String service,
      Flows flows,
      Set<Integer> absent,
      Reach reach,
      Position floor) {
    this.catalog = catalog;
    this.service = service;
    this.flows = flows;
    this.absent = absent;
    this.reach = reach;
    this.floor = floor;
    reached = reach.fieldsOf(service);
    called = flows.writtenBy(this::isCalled);
    edited = flows.writtenBy(handler -> handler.startsWith(Action.EDIT));
    // A draft may have read something new since the reach was worked out.
    Set<String> away = catalog.servicesOf(absent);
    none =
        flows.byHandler().entrySet().stream()
            .noneMatch(it -> reach.reaches(service, it.getKey(), it.getValue(), away));
    reach.fields().keySet().forEach(name -> remote.put(name, reach.citable(name)));
  }

  public Position floor() {
    return floor;
  }

  /** Whether no draft here could change. */
  public boolean isNone() {
    return none;
  }

  /** The cells of a table of which only a key's history can tell whether they are held. */
  public long uncertain(int table) {
    return reached.cells(table) & ~called.cells(table);
  }

  /** Those of them that a direct edit could hold. */
  public long edited(int table) {
    return uncertain(table) & edited.cells(table);
  }

  boolean isCalled(String handler) {
    return reach.isCalled(service, handler);
  }

  boolean mayChange(Reads.Remote read) {
    Fields fields = remote.getOrDefault(catalog.ofPartition(read.partition()).name(), Fields.NONE);
    return floor.isBefore(read.point())
        && (absent.contains(read.partition())
            || (fields.cells(read.row().table()) & read.mask()) != 0);
  }
}
