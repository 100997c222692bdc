package dev.unpick.node.config;

import static dev.unpick.node.config.ClusterFile.check;
import static java.util.Objects.requireNonNullElse;

import dev.unpick.model.DeclaredOutputs.Target;
import dev.unpick.model.attach.Attached;
import dev.unpick.sdk.Declaration;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster file declares for handlers whose code declares nothing. It is part of a release,
 * like a jar's settings.
 *
 * @param byName by {@code service.handler}, or by {@code service} for its other handlers
 * @param attached the attached databases that may make calls, each with those. Null if there is
 *     none
 */
public record Declarations(
    Map<String, Declaration> byName, @Nullable Map<String, List<String>> attached) {
  public static final Declarations NONE = new Declarations(Map.of(), null);

  public Declarations {
    byName = Collections.unmodifiableMap(new TreeMap<>(byName));
    attached =
        attached == null || attached.isEmpty()
            ? null
            : Collections.unmodifiableMap(new TreeMap<>(attached));
  }

  static Declarations of(List<Document.Service> services) {
    var byName = new TreeMap<String, Declaration>();
    var attached = new TreeMap<String, List<String>>();
    for (Document.Service service : services) {
      if (Boolean.TRUE.equals(service.attached())) {
        check(
            service.writes() == null && service.handlers() == null,
            "the attached database %s can declare only calls",
            service.name());
        if (service.calls() != null && !service.calls().isEmpty()) {
          attached.put(service.name(), service.calls());
        }
        continue;
      }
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
    return new Declarations(byName, attached);
  }

  public static Declarations ofRelease(List<Cluster.Jar> jars) {
    return jars.isEmpty() ? NONE : jars.getFirst().declarations();
  }

  /**
   * The services of all a release's jars, as they run, and the attached databases that call them.
   *
   * @throws IllegalArgumentException if they lack a service or a handler that is named here
   */
  public List<Service> applyTo(List<Service> provided) {
    Map<String, List<String>> databases = requireNonNullElse(attached, Map.of());
    Stream.of(
            byName.keySet().stream(),
            byName.values().stream().flatMap(it -> it.calls().stream()),
            databases.values().stream().flatMap(List::stream))
        .flatMap(names -> names)
        .forEach(
            name ->
                check(
                    provides(provided, Target.parse(name)),
                    "The cluster file's declarations name %s, which no jar provides",
                    name));
    return Stream.concat(
            provided.stream().map(service -> service.withHandlers(this::applyTo)),
            databases.entrySet().stream().map(it -> Attached.service(it.getKey(), it.getValue())))
        .toList();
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
