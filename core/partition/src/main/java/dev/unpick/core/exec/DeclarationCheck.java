package dev.unpick.core.exec;

import dev.unpick.model.Cells;
import dev.unpick.model.DeclaredOutputs;
import dev.unpick.model.Deployment;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import dev.unpick.sdk.Handler;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Holds a run to its handler's declaration. It looks at the finished run, so the handler cannot
 * catch the failure, and one message names all that the declaration lacks.
 */
final class DeclarationCheck {
  private DeclarationCheck() {}

  /** Null if the run is within the declaration. */
  static @Nullable String violation(Deployment service, Handler<?> handler, Run run) {
    DeclaredOutputs declared = service.outputsOf(handler);
    var undeclared = new TreeSet<String>();
    for (Write write : run.writes()) {
      int table = write.row().table();
      long cells = (write.setMask() | write.addMask()) & ~declared.cells(table);
      if (Cells.has(cells, 0)) {
        undeclared.add("inserts or deletes rows of " + service.table(table));
        continue;
      }
      for (; cells != 0; cells &= cells - 1) {
        undeclared.add("writes " + service.cellName(table, Cells.first(cells)));
      }
    }
    for (Call call : run.calls()) {
      if (!declared.mayCall(call.service(), call.handler())) {
        undeclared.add("calls " + call.service() + "." + call.handler());
      }
    }
    return undeclared.isEmpty()
        ? null
        : "%s does not declare that it %s. Add that to its declaration, in its code or the cluster file"
            .formatted(handler.endpoint(), String.join(", and ", undeclared));
  }
}
