package dev.unpick.node.mcp;

import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.Deployment;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.ReadSetCommand.Read;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.history.EditInput;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Service;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Fields that a write need not cite, since they are declared independent of what it sets. Its
 * partition takes them out of a read's receipt, but cannot out of a bundle's.
 *
 * @param fields their full names, in order
 */
record LeftOut(List<String> fields) {
  private static final LeftOut NOTHING = new LeftOut(List.of());

  /** What the edits of single fields leave out. */
  static List<LeftOut> all(Catalog catalog) {
    return catalog.services().stream()
        .map(Deployment::service)
        .flatMap(service -> declared(service).map(field -> by(service, List.of(field))))
        .distinct()
        .toList();
  }

  /** Only a {@code set} says beforehand all that it writes. */
  static LeftOut by(Deployment service, Command.Write write) {
    if (!(write instanceof Command.Edit command) || command.edit().kind() != EditInput.Kind.SET) {
      return NOTHING;
    }
    EditInput edit = command.edit();
    List<String> cleared = Objects.requireNonNullElse(edit.clear(), List.of());
    List<Field<?>> written =
        service.table(service.tableNumberOrThrow(edit.table())).fields().stream()
            .filter(
                it ->
                    (edit.fields() != null && edit.fields().has(it.name()))
                        || cleared.contains(it.name()))
            .toList();
    return written.isEmpty() ? NOTHING : by(service.service(), written);
  }

  private static LeftOut by(Service service, List<Field<?>> written) {
    return new LeftOut(
        declared(service)
            .filter(read -> written.stream().allMatch(it -> service.areIndependent(read, it)))
            .map(Field::toString)
            .sorted()
            .toList());
  }

  private static Stream<Field<?>> declared(Service service) {
    return service.independent().stream().flatMap(Set::stream).distinct();
  }

  String name() {
    return String.join(" ", fields);
  }

  /** The narrowest of a read's receipts that lacks no other fields. */
  Receipt choose(Read read) {
    return read.without().entrySet().stream()
        .filter(it -> fields.containsAll(namesIn(it.getKey())))
        .max(Comparator.comparingInt(it -> namesIn(it.getKey()).size()))
        .map(Map.Entry::getValue)
        .orElse(read.receipt());
  }

  /** What a bundle without these fields cites for a read. */
  Receipt narrow(Read read, Catalog catalog) {
    Receipt receipt = choose(read);
    int table = receipt.row().table();
    if (table == RowRef.ANSWERS || !catalog.hasTable(receipt.partition(), table)) {
      return receipt;
    }
    return receipt.without(
        catalog.ofPartition(receipt.partition()).table(table).fields().stream()
            .filter(it -> fields.contains(it.toString()))
            .mapToLong(it -> Cells.bit(it.number()))
            .sum());
  }

  private static List<String> namesIn(String name) {
    return List.of(name.split(" ", -1));
  }
}
