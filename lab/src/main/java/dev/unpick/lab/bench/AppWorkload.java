package dev.unpick.lab.bench;

import dev.unpick.lab.apps.AppRows;
import dev.unpick.lab.apps.AppScript;
import dev.unpick.lab.apps.BenchApp;
import dev.unpick.lab.load.Schedule;
import dev.unpick.lab.load.Series;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.Catalog;
import dev.unpick.model.Hashes;
import dev.unpick.model.store.Store;
import dev.unpick.sdk.ServiceProvider;
import dev.unpick.terminal.CommandFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** An application's script, played in an hour of Tidewell's ordinary history and traffic. */
final class AppWorkload implements Workload, AppScript {
  /** Each gets an equal part of the hour, which must outlast what the simulated clock drifts. */
  private static final int MAX_STEPS = 1000;

  private static final int MAX_EXAMPLES = 10;

  private record Step(long count, Requests requests) {}

  private record Flow(double share, boolean onDamage, Requests requests) {}

  private final BenchApp app;
  private final BenchOptions options;
  private final Firm firm;
  private final List<Phase> ordinary;
  private final List<Step> steps = new ArrayList<>();
  private final List<Flow> flows = new ArrayList<>();
  private int firstWrongStep;

  AppWorkload(BenchApp app, BenchOptions options) {
    this.app = app;
    this.options = options;
    this.firm = options.firm();
    long actions = Objects.requireNonNullElse(options.history, 0L);
    this.ordinary = new QuietWorkload(firm, actions, options.endMicros).history();
    app.write(this);
    require(
        firstWrongStep > 0 && firstWrongStep < steps.size(),
        "call agentGoesWrong(), and then add a step");
  }

  Layout layout() {
    ServiceProvider provider = app.services();
    var own = new Layout.Jar(provider, Map.of());
    var named = NamedProvider.jarOf(provider);
    Layout tidewell = options.layout();
    for (var service : provider.services(Map.of())) {
      require(
          !tidewell.partitions().containsKey(service.name()),
          "rename its service " + service.name() + ", since Tidewell has one of that name");
    }
    return tidewell.with(own.path().equals(named.path()) ? named : own, options.partitionsEach());
  }

  @Override
  public int scaled(int count) {
    return Math.toIntExact(options.scaled(count));
  }

  @Override
  public void step(long count, Requests requests) {
    require(count >= 0, "give each step a count of zero or more");
    require(steps.size() <= MAX_STEPS, "have at most " + MAX_STEPS + " steps");
    steps.add(new Step(count, requests));
  }

  @Override
  public void agentGoesWrong() {
    require(firstWrongStep == 0, "call agentGoesWrong() only once");
    // An empty step, so that the last good request is clear of the revocation's start.
    step(
        0,
        (_, _) -> {
          throw new IllegalStateException("An empty step has no requests");
        });
    firstWrongStep = steps.size();
  }

  @Override
  public void liveOnDamage(double share, Requests requests) {
    add(new Flow(share, true, requests));
  }

  @Override
  public void liveElsewhere(double share, Requests requests) {
    add(new Flow(share, false, requests));
  }

  @Override
  public Firm firm() {
    return firm;
  }

  @Override
  public List<Phase> history() {
    Phase hour = ordinary.getLast();
    var phases = new ArrayList<>(ordinary.subList(0, ordinary.size() - 1));
    for (int index = 0; index < steps.size(); index++) {
      Step step = steps.get(index);
      var span = new Span(startOf(index), startOf(index + 1));
      Series own =
          Series.of(Hashes.of(options.seed, index), step.count(), span).each(step.requests()::make);
      String name = "Step %d of %d".formatted(index + 1, steps.size());
      phases.add(new Phase(name, hour.schedule(), span, hour.gap()).with(own));
    }
    return phases;
  }

  @Override
  public long sinceMicros() {
    return startOf(firstWrongStep);
  }

  @Override
  public Schedule onDamage(double rate, long startMicros) {
    return live(true, rate, startMicros);
  }

  @Override
  public Schedule awayFromDamage(double rate, long startMicros) {
    return live(false, rate, startMicros);
  }

  @Override
  public void describeLoaded(Catalog catalog, List<Store> stores, Figures figures) {
    figures.put("broken_rules_before", brokenRules(catalog, stores).size());
  }

  @Override
  public void check(Catalog catalog, List<Store> stores, Figures figures, Consumer<String> warn) {
    List<String> broken = brokenRules(catalog, stores);
    broken.stream().limit(MAX_EXAMPLES).forEach(warn);
    figures.error("broken_rules", broken.size());
  }

  private List<String> brokenRules(Catalog catalog, List<Store> stores) {
    var broken = new ArrayList<String>();
    app.check(new AppRows(catalog, stores), broken::add);
    return broken;
  }

  private void add(Flow flow) {
    require(flow.share() > 0 && flow.share() <= 1, "give shares above 0 and at most 1");
    flows.add(flow);
  }

  private Schedule live(boolean onDamage, double rate, long startMicros) {
    var parts = new ArrayList<Schedule>();
    for (int index = 0; index < flows.size(); index++) {
      Flow flow = flows.get(index);
      if (flow.onDamage() == onDamage) {
        parts.add(
            Series.atRate(Hashes.of(~options.seed, index), rate * flow.share(), startMicros)
                .each(flow.requests()::make));
      }
    }
    return Schedule.all(parts.toArray(Schedule[]::new));
  }

  private long startOf(int step) {
    Span hour = ordinary.getLast().span();
    return hour.fromMicros() + hour.micros() * step / steps.size();
  }

  private static void require(boolean holds, String duty) {
    if (!holds) {
      throw new CommandFailure("The application must " + duty + ".");
    }
  }
}
