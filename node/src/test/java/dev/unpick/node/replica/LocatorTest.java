package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LocatorTest {
  @Test
  void aReplicaAsksNeighboursThatOnlyKnowOfItsGroup_untilItsOwnNodeDoes(@TempDir Path folder)
      throws IOException {
    Path holder = folder.resolve("holder");
    Path witness = folder.resolve("witness");
    Files.createDirectories(GroupsConfig.replicaFolder(holder, 0));
    Foundings.noteAll(witness, 1);
    var neighbours = Map.of("holder", holder, "witness", witness, "blank", folder.resolve("blank"));
    var foundings = new Foundings(folder.resolve("own"), 1, false);
    var locator =
        new Locator(
            Set.of("own", "holder", "witness", "blank", "remote"),
            new Placement(List.of(List.of("own")), neighbours, false, Set.of()),
            foundings);

    assertThat(locator.othersToAsk(0)).containsExactlyInAnyOrder("holder", "witness", "remote");
    foundings.note(0);
    assertThat(locator.othersToAsk(0)).containsExactlyInAnyOrder("holder", "remote");
  }
}
