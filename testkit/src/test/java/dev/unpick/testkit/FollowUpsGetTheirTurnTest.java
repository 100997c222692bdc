package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.AmendmentOrder;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What comes after a repair needs no quiet moment, and no service that it does not reach. */
final class FollowUpsGetTheirTurnTest {
  record Parcel(String key) {}

  private static final Table NOTED = Table.of("office", "noted");
  private static final Endpoint<Parcel> NOTE =
      new Endpoint<>("office", "note", Parcel.class, "key");
  private static final Endpoint<Parcel> TELL =
      new Endpoint<>("office", "tell", Parcel.class, "key");
  private static final EffectKind<Parcel> MAIL =
      EffectKind.through("post", "mail", Parcel.class).correctedBy(_ -> new Parcel("sorry"));

  /** It books parcels, and keeps a row for each that the carrier has confirmed. */
  private static final class Depot {
    final Table shipped;
    final Endpoint<Parcel> ship;
    final Service service;

    Depot(String name, boolean tellsTheOffice) {
      shipped = Table.of(name, "shipped");
      ship = new Endpoint<>(name, "ship", Parcel.class, "key");
      var booked = new Endpoint<>(name, "booked", Parcel.class, "key");
      var label = EffectKind.through("carrier", name, Parcel.class).voidable().onResult(booked);
      service =
          Service.named(name)
              .tables(shipped)
              .effect(label)
              .handler(Handler.of(ship, 1, (it, in) -> it.effect("label", label, in.key, in)))
              .handler(Handler.of(booked, 1, (it, in) -> booked(it, in, tellsTheOffice)))
              .build();
    }

    private void booked(Context context, Parcel in, boolean tellsTheOffice) {
      context.row(shipped, in.key).insert();
      if (tellsTheOffice) {
        context.call("note", NOTE, in);
      }
    }
  }

  private final Depot north = new Depot("north", true);
  private final Depot south = new Depot("south", false);
  private final Service office =
      Service.named("office")
          .tables(NOTED)
          .effect(MAIL)
          .handler(Handler.of(NOTE, 1, (it, in) -> it.row(NOTED, in.key).insert()))
          .handler(Handler.of(TELL, 1, (it, in) -> it.effect("mail", MAIL, in.key, in)))
          .build();
  private final TestCluster unpick =
      TestCluster.of(
          new Catalog().add(north.service, 1).add(south.service, 1).add(office, 1),
          Settings.defaults("test"));
  private final MemoryCluster cluster = unpick.cluster();

  private void run(int millis) {
    cluster.timeline().runFor(Duration.ofMillis(millis));
  }

  /** Revokes idle agents for 20 s at most, with so many repairs open at a time. */
  private void revokeIdleAgentsUntil(BooleanSupplier done, int atOnce) {
    var open = new ArrayDeque<RepairView>();
    for (int round = 0; round < 1000 && !done.getAsBoolean(); round++) {
      open.removeIf(it -> unpick.show(it).state() == RepairView.State.DONE);
      while (open.size() < atOnce) {
        open.add(unpick.startRevoking("idle " + round + " " + open.size()));
      }
      run(20);
    }
  }

  private void undo(ActionId action) {
    var order = new AmendmentOrder(List.of(Amendment.undo(action)), "A mistake", null, null);
    long plan = cluster.inspector(Viewer.operator("olga")).amend(unpick.author(), order).id();
    unpick.order(new Control.Apply(unpick.author(), plan, null));
    run(8000);
  }

  @Test
  void aVoidsResultIsUndoneWhileSmallRepairsKeepComing() {
    unpick.as("bot").call(south.ship, new Parcel("p"));
    assertThat(unpick.exists(south.shipped, "p")).isTrue();
    unpick.startRevoking("bot");

    revokeIdleAgentsUntil(() -> !unpick.exists(south.shipped, "p"), 1);

    assertThat(unpick.exists(south.shipped, "p")).isFalse();
  }

  /** The voids leave 24 at a time, so the answers come in twenty lots over six seconds. */
  @Test
  void resultsThatKeepComingShareTheirFollowUps() {
    int parcels = 480;
    for (int parcel = 0; parcel < parcels; parcel++) {
      unpick.as("bot").call(south.ship, new Parcel("p" + parcel));
    }
    cluster.setConditions(
        new Conditions() {
          @Override
          public long receiverDelay(int group) {
            return 150_000;
          }
        });

    unpick.startRevoking("bot");
    run(8000);

    assertThat(IntStream.range(0, parcels)).noneMatch(it -> unpick.exists(south.shipped, "p" + it));
    assertThat(unpick.repairs()).hasSizeLessThan(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCorrectionLeavesThoughSomeRepairIsAlwaysWaiting(boolean coordinatorRestarts) {
    unpick.as("bot").call(TELL, new Parcel("ann"));
    cluster.setConditions(
        new Conditions() {
          @Override
          public long commitDelay(int group) {
            return 20_000;
          }
        });
    unpick.startRevoking("bot");

    var restartedAt = new AtomicLong(cluster.timeline().now());
    revokeIdleAgentsUntil(
        () -> {
          if (coordinatorRestarts && cluster.timeline().now() - restartedAt.get() > 4_000_000) {
            restartedAt.set(cluster.timeline().now());
            cluster.coordinator().restart();
          }
          return unpick.receivers().sent(MAIL).size() > 1;
        },
        4);

    assertThat(unpick.receivers().sent(MAIL))
        .containsExactly(new Parcel("ann"), new Parcel("sorry"));
  }

  @Test
  void orThoughLaterRepairsAlwaysHaveAFollowUpToCome() {
    unpick.as("bot").call(TELL, new Parcel("ann"));
    int agents = 80;
    for (int agent = 0; agent < agents; agent++) {
      unpick.as("bot" + agent).call(south.ship, new Parcel("p" + agent));
    }
    unpick.as("bot").call(south.ship, new Parcel("own"));

    unpick.startRevoking("bot");
    for (int agent = 0; agent < agents && unpick.receivers().sent(MAIL).size() < 2; agent++) {
      unpick.startRevoking("bot" + agent);
      run(200);
    }

    assertThat(unpick.receivers().sent(MAIL)).endsWith(new Parcel("sorry"));
    assertThat(unpick.exists(south.shipped, "own")).as("its own follow-up came first").isFalse();
  }

  @Test
  void orThoughAServiceStaysAwayAndNoCoordinatorLasts() {
    ActionId mail = unpick.as("clerk").call(TELL, new Parcel("ann")).action();
    cluster.partitionOf("north", "p").stop(0);

    undo(mail);
    for (int turn = 0; turn < 8; turn++) {
      cluster.coordinator().restart();
      run(5000);
    }

    assertThat(unpick.receivers().sent(MAIL)).endsWith(new Parcel("sorry"));
  }

  @Test
  void aFollowUpThatWaitsForAnAbsentServiceHoldsUpNoOtherPartitions() {
    ActionId far = unpick.as("clerk").call(north.ship, new Parcel("p")).action();
    ActionId near = unpick.as("clerk").call(south.ship, new Parcel("p")).action();
    Group absent = cluster.partitionOf("office", "p");
    absent.stop(0);
    undo(far);

    undo(near);

    assertThat(unpick.exists(south.shipped, "p")).isFalse();
    absent.start();
    unpick.repairs().forEach(unpick::finish);
    assertThat(unpick.exists(north.shipped, "p")).isFalse();
    assertThat(unpick.exists(NOTED, "p")).isFalse();
  }
}
