package dev.unpick.node.upgrade;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.unpick.core.topology.NodeReport;
import dev.unpick.model.store.Batch;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConversionRoomTest {
  @Test
  void theStepsOfAllStoresMustFitTogetherBesideTheReserve() {
    var room = new ConversionRoom(() -> new NodeReport.Disk(200 << 20, 17 << 20, false, false));
    var put = new Batch.Put(1, new byte[0], new byte[1 << 20]);
    var step = new Batch(1, 0, List.of(put), List.of(), List.of(), 0);

    room.askFor(step);
    room.askFor(step);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> room.askFor(step))
        .withMessageContaining("at least 19 MiB free on the data disk, which has 17");
  }
}
