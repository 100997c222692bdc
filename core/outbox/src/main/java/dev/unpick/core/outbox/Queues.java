package dev.unpick.core.outbox;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.Timelines;
import dev.unpick.model.Position;
import dev.unpick.model.api.EffectId;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The open effects by what they wait for, and their counts. They are on disk, so a backlog costs no
 * memory and a new leader need not read it.
 */
final class Queues {
  /** Where an entry has been filed, so that it can be taken out again. */
  static final class Place {
    private Stage stage = Stage.SETTLED;
    private int lane;
    private long timerMicros;
    private @Nullable String recipient;
    private boolean countsAsUnanswered;
    private boolean countsAsAwaited;
    private long slowFor;

    Stage stage() {
      return stage;
    }

    int lane() {
      return lane;
    }

    boolean isSlow() {
      return slowFor != 0;
    }

    void write(Encoder out) {
      out.constant(stage).number(lane).number(timerMicros).optional(recipient, Encoder::text);
      out.flag(countsAsUnanswered).flag(countsAsAwaited);
    }

    void read(Decoder in) {
      stage = in.constant(STAGES);
      lane = in.count();
      timerMicros = in.number();
      recipient = in.optional(Decoder::text);
      countsAsUnanswered = in.flag();
      countsAsAwaited = in.flag();
    }

    /** It is stored apart from the rest. */
    void writeSlowness(Encoder out) {
      out.number(slowFor);
    }

    void readSlowness(Decoder in) {
      slowFor = in.number();
    }
  }

  private record Queue(Stage stage, int lane) {
    static Queue of(Stage stage, int lane) {
      return new Queue(stage, stage.isInLane() ? lane : 0);
    }
  }

  private static final List<Stage> STAGES = List.of(Stage.values());

  private final EffectSets<Queue> queues;
  private final Register<Map<Long, Long>> slowResults;
  private final EffectSets<String> recipients;
  private final Timelines<Boolean, EffectId> timers;
  private final Register<Long> unanswered;
  private final Register<Long> awaited;
  private final Register<Long> parked;
  private final Register<Long> everParked;

  Queues(Staging staging, int partition) {
    queues =
        new EffectSets<>(
            staging,
            OutboxStore.QUEUES,
            Tables.OutboxQueues.BY_LANE,
            partition,
            (out, q) -> out.constant(q.stage()).number(q.lane()));
    slowResults =
        staging.register(
            OutboxStore.QUEUES,
            Tables.OutboxQueues.SLOW_RESULTS,
            new Codec<>(
                (out, all) -> out.map(all, Encoder::number, Encoder::number),
                in -> in.map(Decoder::number, Decoder::number)),
            Map.of());
    recipients =
        new EffectSets<>(
            staging,
            OutboxStore.QUEUES,
            Tables.OutboxQueues.BY_RECIPIENT,
            partition,
            Encoder::text);
    timers =
        new Timelines<>(
            staging, OutboxStore.QUEUES, Tables.OutboxQueues.TIMERS, (_, _) -> {}, EntryCodec.ID);
    unanswered =
        staging.register(OutboxStore.QUEUES, Tables.OutboxQueues.UNANSWERED, Codec.NUMBER, 0L);
    awaited = staging.register(OutboxStore.QUEUES, Tables.OutboxQueues.AWAITED, Codec.NUMBER, 0L);
    parked = staging.register(OutboxStore.QUEUES, Tables.OutboxQueues.PARKED, Codec.NUMBER, 0L);
    everParked =
        staging.register(OutboxStore.QUEUES, Tables.OutboxQueues.EVER_PARKED, Codec.NUMBER, 0L);
  }

  /** Moves an entry to another queue. The time matters only for {@link Stage#DELAYED}. */
  void file(Entry entry, Stage stage, int lane, long dueMicros) {
    long timer = stage == Stage.DELAYED ? dueMicros : 0;
    if (timer != entry.place.timerMicros) {
      if (entry.place.timerMicros != 0) {
        timers.remove(true, timerOf(entry));
      }
      entry.place.timerMicros = timer;
      if (timer != 0) {
        timers.put(true, timerOf(entry), 1, entry.id);
      }
    }
    if (stage != entry.place.stage || (stage.isInLane() && lane != entry.place.lane)) {
      if (entry.place.stage != Stage.SETTLED) {
        queues.remove(Queue.of(entry.place.stage, entry.place.lane), entry.id);
      }
      if (stage != Stage.SETTLED) {
        queues.add(Queue.of(stage, lane), entry.id);
      }
      recount(parked, entry.place.stage == Stage.PARKED, stage == Stage.PARKED);
      recount(everParked, false, stage == Stage.PARKED);
      entry.place.stage = stage;
      entry.place.lane = lane;
    }
  }

  private static Position timerOf(Entry entry) {
    return new Position(entry.place.timerMicros, 0, entry.id.toString());
  }

  /** Notes whose correction the entry is waiting to be part of, if anyone's. */
  void gather(Entry entry, @Nullable String recipient) {
    if (!Objects.equals(recipient, entry.place.recipient)) {
      if (entry.place.recipient != null) {
        recipients.remove(entry.place.recipient, entry.id);
      }
      if (recipient != null) {
        recipients.add(recipient, entry.id);
      }
      entry.place.recipient = recipient;
    }
  }

  void count(Entry entry, boolean isUnanswered, boolean isAwaited) {
    recount(unanswered, entry.place.countsAsUnanswered, isUnanswered);
    recount(awaited, entry.place.countsAsAwaited, isAwaited);
    entry.place.countsAsUnanswered = isUnanswered;
    entry.place.countsAsAwaited = isAwaited;
  }

  /** Notes the repair, or 0, whose corrections wait for an entry that its receiver is slow with. */
  void countSlow(Entry entry, long repair) {
    if (repair != entry.place.slowFor) {
      var counts = new TreeMap<>(slowResults.get());
      counts.merge(repair, 1L, Long::sum);
      counts.computeIfPresent(entry.place.slowFor, (_, count) -> count == 1 ? null : count - 1);
      counts.remove(0L);
      slowResults.set(counts);
      entry.place.slowFor = repair;
    }
  }

  List<Long> slowRepairs() {
    return slowResults.get().keySet().stream().sorted().toList();
  }

  private static void recount(Register<Long> count, boolean before, boolean after) {
    if (before != after) {
      count.set(count.get() + (after ? 1 : -1));
    }
  }

  @Nullable EffectId first(Stage stage, int lane) {
    return queues.next(Queue.of(stage, lane), null);
  }

  /** The next in a queue, which starts again after its end. */
  @Nullable EffectId after(Stage stage, int lane, @Nullable EffectId last) {
    EffectId next = last == null ? null : queues.next(Queue.of(stage, lane), last);
    return next == null ? first(stage, lane) : next;
  }

  List<EffectId> page(Stage stage, int lane, @Nullable EffectId after, int limit) {
    return queues.page(Queue.of(stage, lane), after, limit);
  }

  /** A page of all the effects that are not settled. */
  List<EffectId> open(int lanes, @Nullable EffectId after, int limit) {
    return queues(lanes)
        .flatMap(queue -> queues.page(queue, after, limit).stream())
        .sorted(OutboxStore.ORDER)
        .limit(limit)
        .toList();
  }

  private static Stream<Queue> queues(int lanes) {
    return Stream.of(Stage.values())
        .flatMap(
            stage ->
                IntStream.range(0, stage.isInLane() ? lanes : 1)
                    .mapToObj(lane -> new Queue(stage, lane)));
  }

  int size(Stage stage, int lane, int limit) {
    return queues.count(Queue.of(stage, lane), limit);
  }

  List<EffectId> gathered(String recipient, int limit) {
    return recipients.page(recipient, null, limit);
  }

  @Nullable EffectId due(long now) {
    var timer = timers.ceiling(true, Position.START, 1);
    return timer != null && timer.position().clock() <= now ? timer.value() : null;
  }

  long unanswered() {
    return unanswered.get();
  }

  long awaited() {
    return awaited.get();
  }

  long parked() {
    return parked.get();
  }

  long everParked() {
    return everParked.get();
  }

  /** The oldest effect in each queue of some stages. */
  List<EffectId> heads(int lanes, Predicate<Stage> wanted) {
    var heads = new ArrayList<EffectId>();
    for (Stage stage : STAGES) {
      for (int lane = 0; wanted.test(stage) && lane < (stage.isInLane() ? lanes : 1); lane++) {
        EffectId head = first(stage, lane);
        if (head != null) {
          heads.add(head);
        }
      }
    }
    return heads;
  }
}
