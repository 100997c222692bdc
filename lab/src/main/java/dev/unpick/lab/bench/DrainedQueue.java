package dev.unpick.lab.bench;

import dev.unpick.lab.apps.AppRows;
import dev.unpick.lab.apps.AppScript;
import dev.unpick.lab.apps.BenchApp;
import dev.unpick.lab.load.Task;
import dev.unpick.sdk.RowView;
import dev.unpick.sdk.ServiceProvider;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import picocli.CommandLine.Command;

/** Whether scans stay linear when every one of them finds another row in the replay. */
@Command(
    name = "queue",
    description = "A row at the head of a queue of 100,000, drained by scans of limit 1.")
final class DrainedQueue extends Scenario implements BenchApp {
  private static final int JOBS = 100_000;

  /** Once a take finds the queue empty, the damage ends. These keep it going under live traffic. */
  private static final int BACKLOG = 100;

  private static final int QUEUES = 1000;
  private static final String DAMAGED = "queue-0";

  @Override
  Figures measure(Terminal terminal) throws IOException, InterruptedException {
    return repair(this, terminal);
  }

  @Override
  public ServiceProvider services() {
    return new JobQueues();
  }

  @Override
  public void write(AppScript script) {
    int jobs = script.scaled(JOBS);
    String head = JobQueues.jobKey(DAMAGED, 0);
    script.step(QUEUES, (n, _) -> Task.insert("foreman", JobQueues.QUEUES, "queue-" + n, Map.of()));
    script.agentGoesWrong();
    script.step(
        1, (_, _) -> Task.insert(AppScript.AGENT, JobQueues.JOBS, head, Map.of("size", 666)));
    script.step(jobs + BACKLOG, (n, random) -> put(DAMAGED, 1 + n, random));
    script.step(jobs, (_, random) -> take(DAMAGED, random));
    script.liveOnDamage(0.004, (n, random) -> put(DAMAGED, 1L + jobs + BACKLOG + n, random));
    script.liveOnDamage(0.004, (_, random) -> take(DAMAGED, random));
    script.liveElsewhere(0.025, (n, random) -> put(soundQueue(random), n, random));
    script.liveElsewhere(0.025, (_, random) -> take(soundQueue(random), random));
  }

  @Override
  public void check(AppRows rows, Consumer<String> broken) {
    for (RowView queue : rows.all(JobQueues.QUEUES).values()) {
      long waiting =
          rows.under(JobQueues.JOBS, queue.key()).values().stream()
              .mapToLong(job -> job.get(JobQueues.SIZE))
              .sum();
      if (queue.get(JobQueues.ADDED) != queue.get(JobQueues.WORKED) + waiting) {
        broken.accept("What was put into " + queue.key() + " is not what was worked or waits");
      }
    }
  }

  private static String soundQueue(SplittableRandom random) {
    return "queue-" + random.nextInt(1, QUEUES);
  }

  private static Task put(String queue, long number, SplittableRandom random) {
    var put = new JobQueues.Put(queue, number, random.nextInt(1, 100));
    return Task.invoke(AppScript.user(random), JobQueues.PUT, put);
  }

  private static Task take(String queue, SplittableRandom random) {
    return Task.invoke(AppScript.user(random), JobQueues.TAKE, new JobQueues.Take(queue));
  }
}
