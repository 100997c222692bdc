package dev.unpick.core.flow;

import dev.unpick.model.Deployment;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The {@link Flow} of each handler of a service. The direct edits of a field count as one. */
public record Flows(Map<String, Flow> byHandler) {
  static final String UNKNOWN_HANDLER = "$unknown";

  public static final Flows NONE = new Flows(Map.of());

  /** For history whose reads were not learned. Anything may change all of it. */
  public static final Flows UNKNOWN = new Flows(Map.of(UNKNOWN_HANDLER, Flow.UNDECLARED));

  public static final Codec<Flows> CODEC =
      new Codec<>(
          (out, flows) -> out.map(flows.byHandler, Encoder::text, Flow.CODEC.writer()),
          in -> new Flows(in.map(Decoder::text, Flow.CODEC.reader())));

  public static Flows declaredBy(Deployment service) {
    var flows = new TreeMap<String, Flow>();
    for (String handler : service.latestVersions().keySet()) {
      flows.put(handler, Flow.of(service.outputsOf(handler), service.service().tables().size()));
    }
    return new Flows(flows);
  }

  public Flow of(String handler) {
    return byHandler.getOrDefault(handler, Flow.NONE);
  }

  public Flows plus(Flows other) {
    var union = new TreeMap<>(byHandler);
    other.byHandler.forEach((handler, flow) -> union.merge(handler, flow, Flow::plus));
    return new Flows(union);
  }

  public Callees calls() {
    return byHandler.values().stream().map(Flow::calls).reduce(Callees.NONE, Callees::plus);
  }

  /**
   * A flow's calls, and all that could wait ahead of them. A call that a replay adds needs those to
   * run, so nothing may switch that they could spoil.
   */
  public Callees inLanesOf(Flow flow) {
    Callees own = flow.calls();
    return own.areAny() || own.until().isEmpty() ? own : own.plus(calls().in(own.services()));
  }

  public Fields writtenBy(Predicate<String> handlers) {
    return byHandler.keySet().stream()
        .filter(handlers)
        .map(handler -> of(handler).writes())
        .reduce(Fields.NONE, Fields::plus);
  }
}
