package dev.unpick.testkit.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.core.inspect.Inspection;
import dev.unpick.core.inspect.Leaders;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.Reply;
import dev.unpick.model.view.TimeRange;
import dev.unpick.testkit.MemoryCluster;
import org.junit.jupiter.api.Test;

class SlowListingTest {
  private final MemoryCluster cluster = Teashop.open().cluster();
  private int samples;

  @Test
  void inAnOutageEachPartitionIsSampledOnce() {
    var inspection =
        new Inspection(
            cluster.catalog(),
            asks -> asks.stream().map(this::answer).toList(),
            Viewer.operator("ann"));

    assertThatThrownBy(() -> inspection.principals("", TimeRange.ALL))
        .hasMessageContaining("It is down");
    assertThat(samples).isEqualTo(cluster.catalog().partitionCount() - 1);
  }

  private Reply answer(Leaders.Ask ask) {
    if (ask.group() == 1) {
      return Reply.refuse(Problem.UNAVAILABLE, "It is down");
    }
    samples += ask.command() instanceof Query.SampleRequests ? 1 : 0;
    return cluster.call(cluster.group(ask.group()), ask.command());
  }
}
