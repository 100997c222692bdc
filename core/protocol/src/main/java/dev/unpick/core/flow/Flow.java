package dev.unpick.core.flow;

import dev.unpick.model.DeclaredOutputs;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.Map;
import java.util.TreeMap;

/**
 * What goes into one handler's actions, and what may come out.
 *
 * @param reads under the action's own key
 * @param remoteReads by service, what it looks up or cites
 */
public record Flow(Fields reads, Map<String, Fields> remoteReads, Fields writes, Callees calls) {
  static final Flow NONE = new Flow(Fields.NONE, Map.of(), Fields.NONE, Callees.NONE);
  static final Flow UNDECLARED = new Flow(Fields.NONE, Map.of(), Fields.ALL, Callees.ANY);

  static final Codec<Flow> CODEC =
      new Codec<>(
          (out, flow) -> {
            Fields.CODEC.writer().accept(out, flow.reads);
            out.map(flow.remoteReads, Encoder::text, Fields.CODEC.writer());
            Fields.CODEC.writer().accept(out, flow.writes);
            Callees.CODEC.writer().accept(out, flow.calls);
          },
          in ->
              new Flow(
                  Fields.CODEC.reader().apply(in),
                  in.map(Decoder::text, Fields.CODEC.reader()),
                  Fields.CODEC.reader().apply(in),
                  Callees.CODEC.reader().apply(in)));

  static Flow of(DeclaredOutputs declared, int tables) {
    if (declared.callsAnything()) {
      return UNDECLARED;
    }
    Fields writes = Fields.NONE;
    for (int table = 0; table < tables; table++) {
      writes = writes.plus(table, declared.cells(table));
    }
    return new Flow(Fields.NONE, Map.of(), writes, Callees.of(declared));
  }

  public Fields remoteReads(String service) {
    return remoteReads.getOrDefault(service, Fields.NONE);
  }

  /** Whether it has all that another reads, writes and calls. */
  public boolean include(Flow other) {
    return plus(other).equals(this);
  }

  Flow plus(Flow other) {
    var remote = new TreeMap<>(remoteReads);
    other.remoteReads.forEach((service, fields) -> remote.merge(service, fields, Fields::plus));
    return new Flow(
        reads.plus(other.reads), remote, writes.plus(other.writes), calls.plus(other.calls));
  }
}
