package dev.unpick.client.wire;

import dev.unpick.model.view.Erasure;
import java.util.List;

/** The bodies of the requests and answers about erasures. */
public final class Erasures {
  private Erasures() {}

  /**
   * Erases each of the keys in each of the places.
   *
   * @param places services, and attached databases' tables as {@code service.table}
   */
  public record Erase(List<String> places, List<String> keys, String reason) {}

  /** Newest first. */
  public record Listing(List<Erasure> erasures) {}
}
