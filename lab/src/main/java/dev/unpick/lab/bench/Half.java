package dev.unpick.lab.bench;

import dev.unpick.lab.load.Skew;
import dev.unpick.lab.load.Task;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

/** Damage so wide that finding it saves little, and replaying everything is a real rival. */
@Command(
    name = "half",
    description =
        "A closure of a million actions on 30,000 rows, which is half of all the history.")
final class Half extends Scenario {
  private static final int CLOSURE = 1_000_000;
  private static final int SPOILED_GAUGES = 10_000;
  private static final int LIVE_REQUESTS_PER_SECOND = 500;

  /** A request changes the gauge of one key in each relay, and stops short of the first. */
  private static final int ACTIONS_PER_REQUEST = Chain.RING;

  @Override
  Figures measure(Terminal terminal) throws IOException, InterruptedException {
    List<String> spoiled = gauges("spoiled-");
    List<String> sound = gauges("sound-");
    List<String> all = Stream.concat(spoiled.stream(), sound.stream()).toList();
    var workload = new RelayWorkload(options);
    long closure = options.scaled(CLOSURE);
    long setUp = workload.firm().setUpActions() + (long) Chain.RING * all.size();
    workload
        .withGauges(all)
        .spoiled(RelayWorkload.FIRST.value, spoiled, 666)
        .with((closure - spoiled.size()) / ACTIONS_PER_REQUEST, (_, random) -> hop(spoiled, random))
        .with(Math.max(0, closure - setUp) / ACTIONS_PER_REQUEST, (_, random) -> hop(sound, random))
        .thenLive(LIVE_REQUESTS_PER_SECOND, random -> hop(spoiled, random));
    Layout layout = RelayWorkload.layout(options, options.partitionsEach());
    return withFullReplay(repair(layout, workload, terminal), layout, workload, terminal);
  }

  private List<String> gauges(String prefix) {
    return IntStream.range(0, (int) options.scaled(SPOILED_GAUGES))
        .mapToObj(number -> prefix + number)
        .toList();
  }

  private static Task hop(List<String> gauges, SplittableRandom random) {
    String gauge = gauges.get(Skew.pick(random, gauges.size()));
    return RelayWorkload.hop(RelayWorkload.FIRST.hop, gauge, random, ACTIONS_PER_REQUEST - 1);
  }
}
