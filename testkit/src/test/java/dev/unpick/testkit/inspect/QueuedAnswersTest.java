package dev.unpick.testkit.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueuedAnswersTest {
  @ParameterizedTest
  @CsvSource({"another, 0", "clerk35, 1"})
  void aRevocationGoesBeforeQueuedAnswers_butForItsAgentsOwn(String agent, int own) {
    TestCluster test = Teashop.open();
    Teashop.spoil(test, 40);
    List<ActionId> asked =
        IntStream.range(0, 40)
            .mapToObj(line -> Teashop.remark(test, "clerk" + line, line))
            .toList();
    test.revoke("pricer");
    List<RepairView> answers =
        asked.stream()
            .map(
                id ->
                    test.order(
                        new Control.Decide(
                            new Control.Author("clerk" + asked.indexOf(id), "Wrong", ""),
                            null,
                            List.of(new Ruling.Verdict(id, Ruling.Choice.UNDO, "", 0)))))
            .toList();

    RepairView urgent = test.revoke(agent);

    assertThat(test.finish(answers.get(35)).order() < urgent.order()).isEqualTo(own == 1);

    assertThat(answers.stream().map(test::finish).filter(it -> it.order() > urgent.order()))
        .hasSizeGreaterThan(10);
    assertThat(test.decisions()).isEmpty();
  }
}
