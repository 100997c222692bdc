package dev.unpick.sdk;

import java.util.List;
import java.util.Map;

/**
 * A service jar's entry point, named in {@code META-INF/services/dev.unpick.sdk.ServiceProvider}.
 */
public interface ServiceProvider {
  /**
   * The services in this jar.
   *
   * @param settings the jar's settings in the cluster file
   */
  List<Service> services(Map<String, String> settings);
}
