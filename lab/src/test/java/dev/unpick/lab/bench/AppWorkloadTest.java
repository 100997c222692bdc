package dev.unpick.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.lab.apps.AppScript;
import dev.unpick.lab.load.Schedule;
import dev.unpick.lab.load.Task;
import dev.unpick.node.services.ServiceJar;
import dev.unpick.sdk.Service;
import dev.unpick.terminal.CommandFailure;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AppWorkloadTest {
  private final AppWorkload example = new AppWorkload(AppScenario.find("example"), smallRun());

  private static BenchOptions smallRun() {
    var options = new BenchOptions();
    options.scale = 0.001;
    return options;
  }

  @Test
  void aNodeFindsServicesThatNoFileLists() {
    Layout.Jar jar = example.layout().jars().getLast();

    assertThat(ServiceJar.load(jar.path(), jar.settings()))
        .extracting(Service::name)
        .contains("tabs");
  }

  @Test
  void theRevocationStartsBetweenTheGoodStepsAndTheAgent() {
    var since = new ArrayList<Task>();
    for (Phase phase : example.history()) {
      if (phase.span().fromMicros() >= example.sinceMicros()) {
        since.addAll(tasks(phase.schedule(), phase.span().fromMicros(), phase.span().toMicros()));
      }
    }

    assertThat(since).hasSize(101);
    assertThat(since.getFirst().principal()).isEqualTo(AppScript.AGENT);
  }

  @Test
  void liveTrafficIsAShareOfTheRate() {
    assertThat(tasks(example.onDamage(1000, 0), 0, 1_000_000)).hasSize(10);
    assertThat(tasks(example.awayFromDamage(1000, 0), 0, 1_000_000)).hasSize(50);
  }

  @Test
  void anUnknownNameSaysWhichClassIsMissing() {
    assertThatThrownBy(() -> AppScenario.find("nothing"))
        .isInstanceOf(CommandFailure.class)
        .hasMessageContaining("dev.unpick.lab.apps.nothing.App");
  }

  private static List<Task> tasks(Schedule schedule, long fromMicros, long toMicros) {
    var tasks = new ArrayList<Task>();
    schedule.between(fromMicros, toMicros, (_, task) -> tasks.add(task));
    return tasks;
  }
}
