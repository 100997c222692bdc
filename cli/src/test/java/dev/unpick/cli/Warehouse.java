package dev.unpick.cli;

import dev.unpick.model.Limits;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.List;
import java.util.stream.IntStream;

/** A service whose one handler does something as often as it is told. {@link Cafe} provides it. */
public final class Warehouse {
  public record Job(String key, String step, int from, int times) {}

  public record Weight(String key, double grams) {}

  private static final Table BOX = Table.scannable("warehouse", "box");
  private static final List<Field<String>> TEXTS =
      IntStream.range(0, 61).mapToObj(it -> BOX.text("t" + it)).toList();
  private static final Endpoint<Job> WORK = new Endpoint<>("warehouse", "work", Job.class, "key");

  static {
    BOX.counter("count");
    BOX.decimal("weight");
  }

  static final Service SERVICE =
      Service.named("warehouse")
          .tables(BOX)
          .handler(Handler.of(WORK, 1, Warehouse::work))
          .handler(
              Handler.of(
                  new Endpoint<>("warehouse", "weigh", Weight.class, "key"), 1, (_, _) -> {}))
          .build();

  private Warehouse() {}

  private static void work(Context context, Job job) {
    if (job.step.equals("scan")) {
      context.scan(BOX, job.key + "/", job.times);
      return;
    }
    String narrow = "x".repeat(job.step.equals("write") ? Limits.VALUE_CHARS : 0);
    String wide = "漢".repeat(job.step.startsWith("wide") ? Limits.VALUE_CHARS : 0);
    for (int at = job.from; at < job.from + job.times; at++) {
      String key = job.key + "/" + at;
      switch (job.step) {
        case "operate" -> context.row(BOX, job.key);
        case "call" -> context.call("c" + at, WORK, new Job("callee", "", 0, 0));
        case "lookUp" -> context.lookUp(BOX, "other" + at).exists();
        case "write" -> context.row(BOX, key).upsert().set(TEXTS.getFirst(), narrow);
        case "text" -> context.row(BOX, key).upsert().set(TEXTS.getFirst(), "x".repeat(at));
        case "wideRows" -> context.row(BOX, key).upsert().set(TEXTS.getFirst(), wide);
        case "wideFields" -> context.row(BOX, job.key).upsert().set(TEXTS.get(at), wide);
        case "wideSwap" -> swap(context.row(BOX, key), wide);
        case "read" -> context.row(BOX, key).get(TEXTS.getFirst());
        case "delete" -> context.row(BOX, key).delete();
        default -> throw new IllegalArgumentException(job.step);
      }
    }
  }

  private static void swap(Row row, String text) {
    char first = row.get(TEXTS.getFirst()).charAt(0);
    row.set(TEXTS.getFirst(), (char) (first + 1) + text.substring(1));
  }
}
