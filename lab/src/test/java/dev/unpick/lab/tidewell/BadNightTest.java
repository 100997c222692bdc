package dev.unpick.lab.tidewell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.lab.load.Span;
import dev.unpick.lab.load.Task;
import dev.unpick.model.history.EditInput;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BadNightTest {
  private final Span span = Span.starting(0, BadNight.LENGTH);

  @Test
  void theFullNightRewritesNinetyThousandLinesAndOneTariffWithinSixHours() {
    var night = BadNight.scaled(new Firm(10, Firm.Size.FULL, 7), 1);
    var written = new HashMap<String, Set<String>>();
    var services = new HashSet<String>();

    night
        .night(span)
        .between(
            span.fromMicros(),
            span.toMicros(),
            (_, task) -> {
              services.add(task.write().service());
              if (task.principal().equals(Firm.PRICING_AGENT)
                  && task.write() instanceof Task.Edit(_, EditInput edit)) {
                written.computeIfAbsent(edit.table(), _ -> new HashSet<>()).add(edit.key());
              }
            });

    assertThat(written.get("lines")).hasSize(90_000);
    assertThat(written.get("tariffs")).hasSize(1);
    assertThat(night.mispricedLines()).isEqualTo(90_000);
    // The ten notifications services are reached by calls.
    assertThat(services).hasSize(40);
  }
}
