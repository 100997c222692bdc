package dev.unpick.cli.mirror;

import dev.unpick.client.wire.Schema;
import dev.unpick.terminal.CommandFailure;
import java.util.List;
import java.util.TreeSet;

/** The tables that were asked for. A whole service includes those that it gains later. */
final class Selection {
  private final List<String> names;

  /** No names select everything. */
  Selection(List<String> names, Schema schema) {
    this.names = names;
    var known = new TreeSet<String>();
    for (Schema.Service service : schema.services()) {
      known.add(service.name());
      service.tables().forEach(table -> known.add(service.name() + "." + table.name()));
    }
    for (String name : names) {
      if (!known.contains(name)) {
        throw new CommandFailure(
            "The token reaches no service or table %s. It reaches: %s"
                .formatted(name, String.join(", ", known)));
      }
    }
    if (services(schema).isEmpty()) {
      throw new CommandFailure("There is no table to mirror");
    }
  }

  /** Those that have a table to mirror. */
  List<String> services(Schema schema) {
    return schema.services().stream()
        .filter(
            service ->
                service.tables().stream().anyMatch(table -> includes(service.name(), table.name())))
        .map(Schema.Service::name)
        .toList();
  }

  boolean includes(String service, String table) {
    return names.isEmpty() || names.contains(service) || names.contains(service + "." + table);
  }
}
