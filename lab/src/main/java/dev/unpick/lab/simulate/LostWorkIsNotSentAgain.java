package dev.unpick.lab.simulate;

import dev.unpick.model.api.Attempt;
import dev.unpick.testkit.MemoryCluster;
import java.util.HashMap;
import java.util.List;

/**
 * At no moment does a receiver hold an effect both from a lost action and from the one that ran in
 * its place. A final balance would hide one that was sent twice, and then taken back.
 */
record LostWorkIsNotSentAgain(MemoryCluster cluster, Losses losses) implements Checker {
  @Override
  public void ended() {
    var standing = new HashMap<List<String>, Attempt>();
    for (Attempt sent : cluster.receivers().log()) {
      standing.values().removeIf(it -> sent.amends().contains(it.key()));
      if (sent.target() instanceof Attempt.Outside
          && sent.verb() == Attempt.Verb.SEND
          && sent.amends().isEmpty()) {
        String work = losses.lineage(sent.effect().action().position());
        Attempt earlier =
            standing.put(
                List.of(work, sent.effect().name(), sent.kind(), sent.reference(), sent.payload()),
                sent);
        require(
            earlier == null || !losses.has(earlier.effect().action().position()),
            () -> "Both stand: " + earlier + " and " + sent);
      }
    }
  }
}
