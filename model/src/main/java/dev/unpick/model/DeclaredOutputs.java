package dev.unpick.model;

import dev.unpick.sdk.Declaration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cells that a handler may write and the handlers that it may call, as execution enforces. */
public final class DeclaredOutputs {
  /** For code that declares nothing. */
  public static final DeclaredOutputs ANYTHING = new DeclaredOutputs(true, new long[0], List.of());

  public static final DeclaredOutputs NOTHING = new DeclaredOutputs(false, new long[0], List.of());

  /** A null handler stands for any of the service's. The cluster may lack either. */
  public record Target(String service, @Nullable String handler) {
    public static Target parse(String name) {
      String[] parts = name.split("\\.", 2);
      return new Target(parts[0], parts.length == 1 ? null : parts[1]);
    }

    public boolean covers(String calledService, String calledHandler) {
      return service.equals(calledService) && (handler == null || handler.equals(calledHandler));
    }
  }

  private final boolean anything;
  private final long[] cellsByTable;
  private final List<Target> calls;

  private DeclaredOutputs(boolean anything, long[] cellsByTable, List<Target> calls) {
    this.anything = anything;
    this.cellsByTable = cellsByTable;
    this.calls = calls;
  }

  /** Throws an {@link IllegalArgumentException} if the service lacks a table or a field. */
  static DeclaredOutputs of(Declaration declaration, Deployment service) {
    var cells = new long[service.service().tables().size()];
    for (String written : declaration.writes()) {
      String[] parts = written.split("\\.", 2);
      int table = service.tableNumberOrThrow(parts[0]);
      cells[table] |=
          parts.length == 1 ? Cells.ALL : Cells.bit(service.fieldOrThrow(table, parts[1]).number());
    }
    return new DeclaredOutputs(
        false, cells, declaration.calls().stream().map(Target::parse).toList());
  }

  /** A mask of {@link Cells}. It is all of them if rows may be inserted or deleted. */
  public long cells(int table) {
    return anything ? Cells.ALL : table < cellsByTable.length ? cellsByTable[table] : 0;
  }

  public boolean callsAnything() {
    return anything;
  }

  /** Empty if it {@link #callsAnything}. */
  public List<Target> calls() {
    return calls;
  }

  public boolean mayCall(String service, String handler) {
    for (Target target : calls) {
      if (target.covers(service, handler)) {
        return true;
      }
    }
    return anything;
  }

  /** What either may do. Both are of one service, in any of its releases. */
  public DeclaredOutputs plus(DeclaredOutputs other) {
    if (anything || other.anything) {
      return ANYTHING;
    }
    var cells = new long[Math.max(cellsByTable.length, other.cellsByTable.length)];
    Arrays.setAll(cells, table -> cells(table) | other.cells(table));
    return new DeclaredOutputs(
        false, cells, Stream.concat(calls.stream(), other.calls.stream()).distinct().toList());
  }
}
