package dev.unpick.core.flow;

import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * All that some absent partitions could change in the others, through any number of steps.
 *
 * @param fields of each service that has an action which could change
 * @param calls the handlers whose calls could change, appear or vanish
 */
public record Reach(Map<String, Fields> fields, Callees calls) {
  public static final Codec<Reach> CODEC =
      new Codec<>(
          (out, reach) ->
              Callees.CODEC
                  .writer()
                  .accept(out.map(reach.fields, Encoder::text, Fields.CODEC.writer()), reach.calls),
          in ->
              new Reach(
                  in.map(Decoder::text, Fields.CODEC.reader()), Callees.CODEC.reader().apply(in)));

  /**
   * Follows reads, writes and calls until nothing more is reached.
   *
   * @param absent the services that have an absent partition
   * @param called what those partitions may call
   * @param present by service, the flows of its other partitions
   */
  public static Reach of(Set<String> absent, Callees called, Map<String, Flows> present) {
    var reach = new Reach(new TreeMap<>(), called);
    var reached = new HashSet<List<String>>();
    for (int before = -1; before < reached.size(); ) {
      before = reached.size();
      for (var flows : present.entrySet()) {
        String service = flows.getKey();
        for (var handler : flows.getValue().byHandler().entrySet()) {
          Flow flow = handler.getValue();
          if (reach.reaches(service, handler.getKey(), flow, absent)
              && reached.add(List.of(service, handler.getKey()))) {
            reach.fields.merge(service, flow.writes(), Fields::plus);
            reach = new Reach(reach.fields, reach.calls.plus(flows.getValue().inLanesOf(flow)));
          }
        }
      }
    }
    return reach;
  }

  public boolean reaches(String service, String handler, Flow flow, Set<String> absent) {
    return isCalled(service, handler) || changesReads(service, flow, absent);
  }

  public boolean changesReads(String service, Flow flow, Set<String> absent) {
    return flow.reads().meets(fieldsOf(service)) || changesLookUps(flow, absent);
  }

  public boolean changesLookUps(Flow flow, Set<String> absent) {
    return flow.remoteReads().entrySet().stream()
        .anyMatch(
            read ->
                absent.contains(read.getKey()) || read.getValue().meets(citable(read.getKey())));
  }

  /**
   * Whether it still bounds calls once a later reach is in force. A call that only the later one
   * allows could write what has switched under this one.
   */
  public boolean outlasts(Reach later) {
    return !calls.include(later.calls);
  }

  /** Whether it has all that another could change. */
  public boolean includes(Reach other) {
    return calls.include(other.calls)
        && other.fields.entrySet().stream()
            .allMatch(it -> touches(it.getKey()) && fieldsOf(it.getKey()).include(it.getValue()));
  }

  /** Whether a handler's calls could change, appear or vanish. */
  public boolean isCalled(String service, String handler) {
    return handler.equals(Flows.UNKNOWN_HANDLER) || calls.include(service, handler);
  }

  /** Whether any action of a service could change. */
  private boolean touches(String service) {
    return fields.containsKey(service);
  }

  public Fields fieldsOf(String service) {
    return fields.getOrDefault(service, Fields.NONE);
  }

  /** With the answers of its actions, which all count as one field. */
  public Fields citable(String service) {
    return touches(service) ? fieldsOf(service).plus(RowRef.ANSWERS, Cells.ALL) : Fields.NONE;
  }
}
