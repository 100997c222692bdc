package dev.unpick.node.services;

import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.Declarations;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.ServiceProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;
import java.util.jar.JarFile;

/** Loads the services of a jar. Their code is metered: see {@link Fuel}. */
public final class ServiceJar {
  private static final String PROVIDERS = "META-INF/services/" + ServiceProvider.class.getName();

  private ServiceJar() {}

  /**
   * Loads a jar, or a folder of classes, in a class loader of its own that stays open.
   *
   * @param settings passed to each of its providers
   * @throws IllegalArgumentException naming the jar and what is wrong with it
   */
  public static List<Service> load(Path jar, Map<String, String> settings) {
    if (!Files.exists(jar)) {
      throw new IllegalArgumentException("The service jar " + jar + " does not exist");
    }
    var services = new ArrayList<Service>();
    Fuel interrupted = Fuel.beginSetUp();
    try {
      if (!Files.isDirectory(jar)) {
        // A class loader takes a damaged jar for an empty one.
        new JarFile(jar.toFile()).close();
      }
      var loader = new ServiceClassLoader(jar);
      for (var provider : ServiceLoader.load(ServiceProvider.class, loader)) {
        services.addAll(provider.services(settings));
      }
      var constants = new Constants();
      services.replaceAll(service -> Watch.over(service, loader.outsideState(), constants));
    } catch (IOException | RuntimeException | LinkageError | ServiceConfigurationError e) {
      throw new IllegalArgumentException(
          "The service jar " + jar + " cannot be loaded: " + describe(e), e);
    } finally {
      Fuel.endSetUp(interrupted);
    }
    if (services.isEmpty()) {
      throw new IllegalArgumentException(
          "The jar %s has no services. It must name its ServiceProvider class in %s"
              .formatted(jar, PROVIDERS));
    }
    return List.copyOf(services);
  }

  /** Has the engine treat one of the node's own services as it does a jar's, checks included. */
  public static Service likeAJars(Service service) {
    return Watch.over(service, new OutsideState(), new Constants());
  }

  /** The services of a release, with what the cluster file declares for them. */
  public static List<Service> loadAll(List<Cluster.Jar> jars) {
    List<Service> services =
        jars.stream().flatMap(jar -> load(jar.path(), jar.settings()).stream()).toList();
    return Declarations.ofRelease(jars).applyTo(services);
  }

  /** A warning for a person, if the classes so far make the engine run any handlers twice. */
  public static Optional<String> whyRunTwice(List<Service> services) {
    return services.stream()
        .flatMap(service -> service.handlers().stream())
        .map(
            it ->
                it.body() instanceof Watch<?> body
                    ? body.whyItMayKeepState(it.endpoint().name())
                    : null)
        .filter(Objects::nonNull)
        .findFirst()
        .map(
            why ->
                "Handlers will run twice, and four times in a replay, since "
                    + why
                    + ". See State outside the context, in docs/reference/sdk.md");
  }

  private static String describe(Throwable failure) {
    Throwable cause = failure.getCause();
    return cause != null
        ? describe(cause)
        : Objects.requireNonNullElse(failure.getMessage(), failure.toString());
  }
}
