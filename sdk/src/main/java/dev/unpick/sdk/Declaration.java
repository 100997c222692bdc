package dev.unpick.sdk;

import java.util.List;
import java.util.stream.Stream;

/**
 * All that a handler may write and call, by name.
 *
 * @param writes each a {@code table} or a {@code table.field} of its own service
 * @param calls each a {@code service.handler}, or a {@code service} for any of its handlers
 */
public record Declaration(List<String> writes, List<String> calls) {
  public static final Declaration NOTHING = new Declaration(List.of(), List.of());

  public Declaration {
    writes = writes.stream().distinct().sorted().toList();
    calls = calls.stream().distinct().sorted().toList();
  }

  public Declaration plus(Declaration other) {
    return new Declaration(
        Stream.concat(writes.stream(), other.writes.stream()).toList(),
        Stream.concat(calls.stream(), other.calls.stream()).toList());
  }
}
