package dev.unpick.model.history;

import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Which release of the services' code was active where in one partition's history.
 *
 * @param activations oldest first. A partition that has had a leader has one at least
 * @param numberedThrough the clock value at the upgrade from release 0.3.0, or 0. Handlers up to it
 *     found a field by its place in their own declaration of the table, and not by its name
 */
public record Releases(List<Activation> activations, long numberedThrough) {

  public static final Releases NONE = new Releases(List.of(), 0);

  public static final Codec<Releases> CODEC = new Codec<>(Releases::write, Releases::read);

  /**
   * One release becoming the one that new actions run.
   *
   * @param clock it holds for the positions above this clock value
   * @param fingerprint of the jars and their settings
   * @param partitions how many the cluster had, or 0 if only the versions are on record
   * @param versions the highest of each of this service's handlers
   */
  public record Activation(
      long clock, long fingerprint, int partitions, Map<String, Integer> versions) {
    /** For history whose code was not kept. */
    public static Activation ofVersions(long clock, Map<String, Integer> versions) {
      return new Activation(clock, 0, 0, versions);
    }

    public boolean namesItsCode() {
      return partitions > 0;
    }

    /** 0 if it has no such handler. */
    public int versionOf(String handler) {
      return versions.getOrDefault(handler, 0);
    }

    private static void write(Encoder out, Activation it) {
      out.number(it.clock)
          .fixed(it.fingerprint)
          .number(it.partitions)
          .map(it.versions, Encoder::text, Encoder::count);
    }

    private static Activation read(Decoder in) {
      return new Activation(
          in.number(), in.fixed(), in.count(), in.map(Decoder::text, Decoder::count));
    }
  }

  private static void write(Encoder out, Releases all) {
    out.list(all.activations, Activation::write);
    if (all.numberedThrough != 0) {
      out.number(all.numberedThrough);
    }
  }

  private static Releases read(Decoder in) {
    return new Releases(in.list(Activation::read), in.hasMore() ? in.number() : 0);
  }

  public Releases plus(Activation next) {
    return new Releases(
        Stream.concat(activations.stream(), Stream.of(next)).toList(), numberedThrough);
  }

  public Activation active() {
    return activations.getLast();
  }

  /** The activation that holds at a clock value, and then all later ones. */
  public List<Activation> from(long clock) {
    int index = activations.size() - 1;
    while (index > 0 && activations.get(index).clock >= clock) {
      index--;
    }
    return activations.subList(index, activations.size());
  }

  /**
   * The version of a handler that was active at a position, or 0 if there was none. The answer is
   * final if the partition's clock had reached the position when this value was taken.
   */
  public int versionAt(String handler, Position position) {
    return from(position.clock()).getFirst().versionOf(handler);
  }
}
