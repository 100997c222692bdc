package dev.unpick.lab.bench;

import dev.unpick.model.Json;
import dev.unpick.sdk.ServiceProvider;

/** Apart from {@link NamedProvider}, since nodes run a provider that mentions files twice. */
public final class JarsEntry {
  private JarsEntry() {}

  /** The {@code jars} of a cluster file on this machine. */
  public static String of(ServiceProvider provider) {
    Layout.Jar jar = NamedProvider.jarOf(provider);
    return "jars: [{path: %s, settings: %s}]\n"
        .formatted(Json.write(jar.path().toString()), Json.write(jar.settings()));
  }
}
