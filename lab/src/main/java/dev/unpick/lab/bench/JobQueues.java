package dev.unpick.lab.bench;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.ServiceProvider;
import dev.unpick.sdk.Table;
import java.util.List;
import java.util.Map;

/** Queues of numbered jobs. A worker takes the first, and each queue sums what came and went. */
public final class JobQueues implements ServiceProvider {
  private static final String SERVICE = "queues";

  static final Table QUEUES = Table.of(SERVICE, "queues");
  static final Field<Long> ADDED = QUEUES.counter("added");
  static final Field<Long> WORKED = QUEUES.counter("worked");
  static final Table JOBS = Table.scannable(SERVICE, "jobs");
  static final Field<Long> SIZE = JOBS.integer("size");
  static final Endpoint<Put> PUT = new Endpoint<>(SERVICE, "put", Put.class, "queue");
  static final Endpoint<Take> TAKE = new Endpoint<>(SERVICE, "take", Take.class, "queue");

  private static final long PADDING = 1_000_000_000_000L;

  public record Put(String queue, long number, long size) {}

  public record Take(String queue) {}

  static String jobKey(String queue, long number) {
    return queue + "/" + (PADDING + number);
  }

  private static void put(Context context, Put put) {
    context.row(JOBS, jobKey(put.queue(), put.number())).insert().set(SIZE, put.size());
    context.row(QUEUES, put.queue()).add(ADDED, put.size());
  }

  private static void take(Context context, Take take) {
    for (Row job : context.scan(JOBS, take.queue() + "/", 1)) {
      context.row(QUEUES, take.queue()).add(WORKED, job.get(SIZE));
      job.delete();
    }
  }

  @Override
  public List<Service> services(Map<String, String> settings) {
    return List.of(
        Service.named(SERVICE)
            .tables(QUEUES, JOBS)
            .handler(Handler.of(PUT, 1, JobQueues::put))
            .handler(Handler.of(TAKE, 1, JobQueues::take))
            .build());
  }
}
