package dev.unpick.node.config;

import static dev.unpick.node.config.ClusterFile.check;
import static java.util.Objects.requireNonNullElse;

import dev.unpick.model.DeclaredOutputs.Target;
import dev.unpick.sdk.Declaration;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What the cluster file declares for handlers whose code declares nothing. It is part of a release,
 * like a jar's settings.
 *
 * @param byName by {@code service.handler}, or by {@code service} for its other handlers
 */
public record Declarations(Map<String, Declaration> byName) {
  public static final Declarations NONE = new Declarations(Map.of());

  public Declarations {
    byName = Collections.unmodifiableMap(new TreeMap<>(byName));
  }

  static Declarations of(List<Document.Service> services) {
    var byName = new TreeMap<String, Declaration>();
    for (Document.Service service : services) {
      check(
          (service.writes() == null) == (service.calls() == null),
          "the service %s must declare both writes and calls, or neither. Write [] for none",
          service.name());
      if (service.writes() != null && service.calls() != null) {
        byName.put(service.name(), new Declaration(service.writes(), service.calls()));
      }
      requireNonNullElse(service.handlers(), Map.<String, Declaration>of())
          .forEach((handler, declared) -> byName.put(service.name() + "." + handler, declared));
    }
    return new Declarations(byName);
  }

  public static Declarations ofRelease(List<Cluster.Jar> jars) {
    return jars.isEmpty() ? NONE : jars.getFirst().declarations();
  }

  /**
   * The services of all a release's jars, as they run.
   *
   * @throws IllegalArgumentException if they lack a service or a handler that is named here
   */
  public List<Service> applyTo(List<Service> provided) {
    Stream.concat(
            byName.keySet().stream(), byName.values().stream().flatMap(it -> it.calls().stream()))
        .forEach(
            name ->
                check(
                    provides(provided, Target.parse(name)),
                    "The cluster file's declarations name %s, which no jar provides",
                    name));
    return provided.stream().map(service -> service.withHandlers(this::applyTo)).toList();
  }

  private Handler<?> applyTo(Handler<?> handler) {
    Declaration declared =
        byName.getOrDefault(
            handler.endpoint().toString(), byName.get(handler.endpoint().service()));
    return declared == null || handler.declaration() != null
        ? handler
        : handler.declaring(declared);
  }

  private static boolean provides(List<Service> services, Target target) {
    return services.stream()
        .filter(service -> service.name().equals(target.service()))
        .anyMatch(
            service ->
                target.handler() == null
                    || service.handlers().stream()
                        .anyMatch(it -> it.endpoint().name().equals(target.handler())));
  }
}
