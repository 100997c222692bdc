package dev.unpick.lab.simulate;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.testkit.MemoryCluster;
import java.util.List;

/**
 * Sends hints that no amendment will ever confirm, as a leader does that guesses wrongly and dies
 * before it commits. Crashes alone almost never do that: the next leader comes to the same guess.
 */
final class StrayHints {
  private final Dice dice;
  private final MemoryCluster cluster;

  StrayHints(Dice dice, MemoryCluster cluster) {
    this.dice = dice;
    this.cluster = cluster;
  }

  /** Follows each real hint with a few, since a receiver takes one only at the right moment. */
  void imitate(int from, int to, Envelope envelope) {
    for (Frame frame : envelope.frames()) {
      if (frame instanceof Frame.Hint hint) {
        for (int copies = dice.below(4); copies > 0; copies--) {
          byte[] stray = Envelope.CODEC.encode(new Envelope(from, List.of(spoil(hint))));
          cluster
              .timeline()
              .after(dice.around(5000), () -> cluster.network().send(from, to, stray));
        }
      }
    }
  }

  /** The same call with another value, promised for a later packet. */
  private Frame spoil(Frame.Hint hint) {
    String amendment =
        new String(hint.amendment(), ISO_8859_1)
            .replaceFirst("\"value\":\\d", "\"value\":" + dice.between(1, Blueprint.VALUES - 1));
    return new Frame.Hint(
        hint.epoch(),
        hint.wave(),
        hint.packet() + dice.between(1, 20),
        amendment.getBytes(ISO_8859_1));
  }
}
