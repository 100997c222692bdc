package dev.unpick.core.outbox;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Tables;
import dev.unpick.sdk.EffectKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds each effect's receiver and lane. Lanes are numbered as they are first used. */
final class Lanes {
  private static final int INSIDE_WINDOW = 2048;
  private static final int OUTSIDE_WINDOW = 256;

  /** Where an unknown outcome goes to a person, a crash costs a decision for each of these. */
  private static final int BLIND_WINDOW = 32;

  /** The partition is the receiver's, or 0 for a connector. */
  private record Name(String kind, int partition) {}

  private final Catalog catalog;
  private final Deployment service;
  private final Kinds kinds;
  private final FlightRoom room;
  private final Register<List<Name>> names;
  private final List<Lane> byNumber = new ArrayList<>();
  private final Map<Name, Lane> byName = new HashMap<>();
  private final Map<String, RateLimiter> paces = new HashMap<>();

  Gate gate = () -> null;

  Lanes(Staging staging, Catalog catalog, Deployment service, Kinds kinds) {
    this.kinds = kinds;
    this.catalog = catalog;
    this.service = service;
    room = new FlightRoom(staging);
    Codec<List<Name>> codec =
        new Codec<>(
            (out, all) -> out.list(all, (o, name) -> o.text(name.kind).number(name.partition)),
            in -> in.list(i -> new Name(i.text(), i.count())));
    names = staging.register(OutboxStore.QUEUES, Tables.OutboxQueues.LANE_NAMES, codec, List.of());
    for (Name name : names.get()) {
      add(name);
    }
  }

  private Lane add(Name name) {
    RateLimiter pace = paces.computeIfAbsent(name.kind, _ -> new RateLimiter());
    var lane = new Lane(byNumber.size(), pace, room);
    byNumber.add(lane);
    byName.put(name, lane);
    return lane;
  }

  int count() {
    return byNumber.size();
  }

  Lane get(int number) {
    return byNumber.get(number);
  }

  boolean isHeld(Lane lane) {
    Gate.Obstacle obstacle = gate.obstacle();
    return obstacle != null
        && (obstacle != Gate.Obstacle.RESTORE || names.get().get(lane.number).partition == 0);
  }

  /** Gives a lane the window and the pace that its kind has by now. */
  Lane tuned(Lane lane) {
    if (!kinds.active().equals(lane.tunedFor)) {
      lane.tunedFor = kinds.active();
      Name name = names.get().get(lane.number);
      EffectKind<?> kind = kinds.latest(name.kind);
      lane.window = BLIND_WINDOW;
      if (kind != null && (kind.isSearchable() || Retries.keyLifetimeMicros(kind) > 0)) {
        lane.window = name.partition == 0 ? OUTSIDE_WINDOW : INSIDE_WINDOW;
      }
      lane.window = Attached.is(service.service()) ? Attached.STEPS_IN_FLIGHT : lane.window;
      double rate = kind == null ? Double.POSITIVE_INFINITY : kind.ratePerSecond();
      lane.pace.limitTo(rate / service.partitions());
    }
    return lane;
  }

  Lane of(EffectKind<?> kind, Run.Effect effect) {
    int partition =
        target(kind, effect.payload(), 0, 0) instanceof Attempt.Inside inside
            ? inside.partition()
            : 0;
    var name = new Name(kind.name(), partition);
    Lane lane = byName.get(name);
    if (lane == null) {
      lane = add(name);
      names.set(Entry.plus(names.get(), name));
    }
    return lane;
  }

  Attempt.Target target(EffectKind<?> kind, String payload, long inDoubtSinceMicros, long payer) {
    return switch (kind.route()) {
      case EffectKind.Outside<?> outside -> new Attempt.Outside(outside.connector());
      case EffectKind.Inside<?> inside -> {
        Deployment receiver = catalog.serviceOrThrow(inside.endpoint().service());
        String key =
            receiver.partitions() == 1
                ? ""
                : Results.parse(payload).path(inside.endpoint().keyField()).asText();
        yield new Attempt.Inside(
            receiver.partitionOf(key), inside.endpoint().name(), inDoubtSinceMicros, payer);
      }
    };
  }
}
