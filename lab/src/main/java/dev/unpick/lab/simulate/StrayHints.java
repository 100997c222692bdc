package dev.unpick.lab.simulate;

import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.core.scout.Signal;
import dev.unpick.model.Cells;
import dev.unpick.testkit.MemoryCluster;
import java.util.List;

/**
 * Sends predictions that no amendment will ever confirm, and repeats a scout's other signals late.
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

  /**
   * The same predictions, some with another value and some withdrawn. Other signals are repeated.
   */
  private Frame spoil(Frame.Hint hint) {
    if (!(Signal.CODEC.decode(hint.signal()) instanceof Signal.Predicted real)) {
      return hint;
    }
    var spoiled =
        new Signal.Predicted(
            real.scout(),
            real.through(),
            Signal.State.GOING,
            real.predictions().stream().map(this::spoil).toList());
    return new Frame.Hint(hint.epoch(), Signal.CODEC.encode(spoiled));
  }

  private Signal.Prediction spoil(Signal.Prediction real) {
    String input =
        real.input() == null || dice.below(8) == 0
            ? null
            : real.input()
                .replaceFirst(
                    "\"value\":\\d", "\"value\":" + dice.between(1, Blueprint.VALUES - 1));
    return new Signal.Prediction(
        real.position(),
        input,
        real.created(),
        real.lookUps().stream()
            .map(it -> dice.below(4) == 0 ? it.with(it.mask(), Cells.EMPTY) : it)
            .toList());
  }
}
