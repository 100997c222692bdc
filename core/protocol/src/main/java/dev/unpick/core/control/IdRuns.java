package dev.unpick.core.control;

import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable list of rising ids, kept as runs of consecutive ones. Thousands of repairs that wait
 * for their turns are a few runs, so they cost a directive and a report next to nothing.
 */
public final class IdRuns extends AbstractList<Long> {
  public static final IdRuns NONE = new IdRuns(List.of());

  /** A list of ids, in which a complemented one stands for all up to it. */
  static final Codec<IdRuns> CODEC = new Codec<>(IdRuns::write, IdRuns::read);

  private record Run(long first, long last) {}

  private final List<Run> runs;

  /** By run, the index of its first id. The size comes last. */
  private final int[] starts;

  private IdRuns(List<Run> runs) {
    this.runs = runs;
    starts = new int[runs.size() + 1];
    for (int index = 0; index < runs.size(); index++) {
      Run run = runs.get(index);
      starts[index + 1] = Math.toIntExact(starts[index] + run.last - run.first + 1);
    }
  }

  /** The ids must rise. */
  public static IdRuns of(List<Long> ids) {
    if (ids instanceof IdRuns same) {
      return same;
    }
    var runs = new ArrayList<Run>();
    ids.forEach(id -> append(runs, id, id));
    return new IdRuns(runs);
  }

  /** The same with an id, or without it. */
  public IdRuns with(long id, boolean included) {
    if (contains(id) == included) {
      return this;
    }
    var next = new ArrayList<Run>(runs.size() + 1);
    runs.forEach(run -> append(next, run.first, Math.min(run.last, id - 1)));
    if (included) {
      append(next, id, id);
    }
    runs.forEach(run -> append(next, Math.max(run.first, id + 1), run.last));
    return new IdRuns(next);
  }

  private static void append(List<Run> runs, long first, long last) {
    if (first <= last) {
      boolean joins = !runs.isEmpty() && runs.getLast().last + 1 == first;
      runs.add(new Run(joins ? runs.removeLast().first : first, last));
    }
  }

  @Override
  public Long get(int index) {
    int found = Arrays.binarySearch(starts, index);
    int run = found >= 0 ? found : ~found - 1;
    return runs.get(run).first + index - starts[run];
  }

  @Override
  public int size() {
    return starts[runs.size()];
  }

  @Override
  public boolean contains(@Nullable Object other) {
    return other instanceof Long id
        && runs.stream().anyMatch(it -> it.first <= id && id <= it.last);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof IdRuns same ? runs.equals(same.runs) : super.equals(other);
  }

  @Override
  public int hashCode() {
    return super.hashCode();
  }

  private static void write(Encoder out, IdRuns ids) {
    var numbers = new ArrayList<Long>();
    for (Run run : ids.runs) {
      numbers.add(run.first);
      if (run.last > run.first) {
        numbers.add(~run.last);
      }
    }
    out.list(numbers, Encoder::number);
  }

  private static IdRuns read(Decoder in) {
    var runs = new ArrayList<Run>();
    for (long number : in.list(Decoder::number)) {
      append(runs, number < 0 ? runs.getLast().last + 1 : number, number < 0 ? ~number : number);
    }
    return new IdRuns(runs);
  }
}
