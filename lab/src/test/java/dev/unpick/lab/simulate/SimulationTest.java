package dev.unpick.lab.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class SimulationTest {
  @Test
  void aQuickRunKeepsEveryPromise() {
    Campaign.Result result =
        new Campaign(1, 150, 3).run(Runtime.getRuntime().availableProcessors(), _ -> {});

    assertThat(result.failed()).isEmpty();
    assertThat(result.covered().changedActions()).isGreaterThan(1000);
    assertThat(result.covered().decisions()).isPositive();
    assertThat(result.covered().faults()).isPositive();
  }

  @Test
  void whatAbsentServicesCannotReachIsPublishedWithoutThem() {
    Campaign.Result result =
        new Campaign(15, 24, 1)
            .onlyOutages()
            .run(Runtime.getRuntime().availableProcessors(), _ -> {});

    assertThat(result.failed()).isEmpty();
    assertThat(result.covered().publishedInOutages()).isGreaterThan(40);
  }

  /** In this seed a call that was too deep moves to a lesser depth. */
  @Test
  void aCallThatMovesUpItsChainIsNoLongerAskedAbout() {
    assertThat(new Campaign(601148, 1, 1).run(1, _ -> {}).failed()).isEmpty();
  }

  /** In this seed the values that a keep was given over change in a draft, and come back. */
  @Test
  void aPassingDraftDoesNotOverruleAKeep() {
    assertThat(new Campaign(567183942671L, 1, 1).run(1, _ -> {}).failed()).isEmpty();
  }

  /** In this seed a question is about a counter to which its action's replay adds nothing. */
  @Test
  void aQuestionIsPassedOnOnlyForAnAddThatItShowed() {
    assertThat(new Campaign(1000850, 1, 1).run(1, _ -> {}).failed()).isEmpty();
  }

  /** In this seed a revocation is stopped after its question about a fix by hand has been kept. */
  @Test
  void aKeptQuestionEndsWithItsCause() {
    assertThat(new Campaign(934, 1, 1).run(1, _ -> {}).failed()).isEmpty();
  }

  @Test
  void noResultStandsForABookingThatWasVoided() {
    var failed = new Campaign(644896633089L, 1, 1).run(1, _ -> {}).failed();

    assertThat(failed).isEmpty();
  }

  @Test
  void aSeedRepeatsExactly() {
    for (long seed = 1; seed <= 10; seed++) {
      for (Set<Feature> features : Simulation.runsOf(seed)) {
        assertThat(new Simulation(seed, features).run())
            .isEqualTo(new Simulation(seed, features).run());
      }
    }
  }

  @Test
  void aSeedWithOldDamageAlsoRunsWithoutIt() {
    long seed = 1;
    while (!Simulation.runsOf(seed).getLast().contains(Feature.OLD_DAMAGE)) {
      seed++;
    }
    Set<Feature> old = Simulation.runsOf(seed).getLast();
    Set<Feature> fresh = EnumSet.copyOf(old);
    fresh.remove(Feature.OLD_DAMAGE);

    var campaign = new Campaign(seed, 1, 1);
    Coverage ofAllRuns = Coverage.NONE;
    for (Set<Feature> features : campaign.runsOf(seed)) {
      ofAllRuns = ofAllRuns.plus(Campaign.playRun(seed, features));
    }

    assertThat(campaign.runsOf(seed)).contains(fresh, old);
    assertThat(campaign.run(1, _ -> {}).covered()).isEqualTo(ofAllRuns);
  }
}
