package dev.unpick.core.query;

import dev.unpick.model.Cells;
import dev.unpick.model.Deployment;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import dev.unpick.model.view.HandlerOutputs;
import dev.unpick.sdk.Declaration;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** Adds up what actions wrote and called, for each handler that a service has now. */
final class ObservedOutputs {
  private static final class Sum {
    final Map<Integer, Long> cellsByTable = new HashMap<>();
    final Set<String> calls = new HashSet<>();
    long actions;

    void add(Run run) {
      for (Write write : run.writes()) {
        cellsByTable.merge(write.row().table(), write.setMask() | write.addMask(), (a, b) -> a | b);
      }
      run.calls().forEach(call -> calls.add(call.service() + "." + call.handler()));
    }
  }

  private final Deployment service;
  private final Map<String, Sum> byHandler = new TreeMap<>();

  ObservedOutputs(Deployment service) {
    this.service = service;
    service.latestVersions().keySet().forEach(handler -> byHandler.put(handler, new Sum()));
  }

  void add(Revised action) {
    Sum sum = byHandler.get(action.action().handler());
    if (sum != null) {
      sum.actions++;
      sum.add(action.action().run());
      action.revisions().forEach(revision -> sum.add(revision.run()));
    }
  }

  List<HandlerOutputs> all() {
    var all = new ArrayList<HandlerOutputs>();
    byHandler.forEach(
        (handler, sum) ->
            all.add(
                new HandlerOutputs(
                    service.name(),
                    handler,
                    sum.actions,
                    new Declaration(names(sum.cellsByTable), List.copyOf(sum.calls)),
                    Objects.requireNonNull(service.latest(handler)).declaration())));
    return all;
  }

  private List<String> names(Map<Integer, Long> cellsByTable) {
    var names = new ArrayList<String>();
    for (Table table : service.service().tables()) {
      long cells = cellsByTable.getOrDefault(service.tableNumberOrThrow(table.name()), 0L);
      if (Cells.has(cells, 0)) {
        names.add(table.name());
        continue;
      }
      for (Field<?> field : table.fields()) {
        if (Cells.has(cells, field.number())) {
          names.add(table.name() + "." + field.name());
        }
      }
    }
    return names;
  }
}
