package dev.unpick.lab.bench;

import dev.unpick.sdk.Service;
import dev.unpick.sdk.ServiceProvider;
import java.util.List;
import java.util.Map;

/** Gives the services of the class that a setting names, so that the lab's jar need not list it. */
public final class NamedProvider implements ServiceProvider {
  static final String SETTING = "provider";

  @Override
  public List<Service> services(Map<String, String> settings) {
    String name = settings.get(SETTING);
    try {
      return name == null
          ? List.of()
          : Class.forName(name)
              .asSubclass(ServiceProvider.class)
              .getConstructor()
              .newInstance()
              .services(Map.of());
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(
          name + " must be a public class with a public constructor that takes nothing", e);
    }
  }

  static Layout.Jar jarOf(ServiceProvider provider) {
    return new Layout.Jar(new NamedProvider(), Map.of(SETTING, provider.getClass().getName()));
  }
}
