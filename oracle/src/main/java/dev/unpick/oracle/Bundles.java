package dev.unpick.oracle;

import dev.unpick.model.history.Action;
import dev.unpick.model.history.Bundle;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import java.util.List;

/** The rule for an action that only cites reads. No revocation names one, and none is in doubt. */
final class Bundles {
  private Bundles() {}

  static boolean isOne(Action action) {
    return action.handler().equals(Action.CITE);
  }

  /** Its answer tells how many of the reads were wrong, and differs with the right values. */
  static Judgement judge(Run first, World world) {
    if (!first.isDone()) {
      return new Judgement(first, null, false, null, false);
    }
    List<Reads.Remote> right =
        first.reads().remotes().stream()
            .map(
                it ->
                    it.with(
                        it.mask(), world.at(it.partition(), it.row(), it.point()).only(it.mask())))
            .toList();
    long wrong = first.reads().remotes().stream().filter(it -> !right.contains(it)).count();
    String answer = wrong == 0 ? Bundle.INTACT : Bundle.spoilt(wrong, right);
    return Judgement.of(
        new Run(
            Run.Status.DONE,
            first.input(),
            answer,
            Reads.NONE.citing(right),
            List.of(),
            List.of(),
            List.of(),
            List.of()));
  }
}
