package dev.unpick.core.upgrade;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.core.DiskRoom;
import dev.unpick.core.Machine;
import dev.unpick.core.Ready;
import dev.unpick.core.Settings;
import dev.unpick.core.attach.ExpiringTables;
import dev.unpick.core.attach.WrongValues;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.ValueFormat;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.attach.CellChange;
import dev.unpick.model.attach.CellTable;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class ReplacedRowsTest {
  private static final String OF_FORMAT_4 =
      """
      {"micros": 9, "deleted": false, "cells": [{"column": "n", "slot": 1, "how": "set", "before": "bad", "after": "good"}]}
      """;

  private final MemoryStore store = new MemoryStore();

  private Staging rowsOfFormat4() {
    var staging = new Staging(store, 1, 16);
    for (int key = 0; key < 2500; key++) {
      staging.put(
          Spaces.ATTACHED,
          Staging.tagged('r', Keys.of(CellTable.Page.of(new RowName(7, "a/" + key), 0).ref())),
          Codec.json(JsonNode.class).encode(Json.read(OF_FORMAT_4, JsonNode.class)));
    }
    return staging;
  }

  @Test
  void aLargeConversionWaitsForRoomOnTheDisk_andGoesOnOnceThereIsSome() {
    var format = new Batch.Put(Spaces.META, new byte[] {'F'}, Codec.NUMBER.encode(4L));
    store.apply(new Batch(1, 0, List.of(format), List.of(), List.of(), 0));
    store.apply(requireNonNull(rowsOfFormat4().seal()));
    var room = new AtomicReference<>(DiskRoom.ENOUGH);
    Machine machine =
        Machines.open(Catalog.COORDINATOR, new Catalog(), Settings.defaults("test"), store, 2, 0);
    machine.checkRoomWith(room::get);
    machine.submit(7, new Command.Vouch(Caller.of("ann")), 0);
    commitAStep(machine);

    room.set(DiskRoom.SCARCE);
    assertThat(machine.drain(0)).isEqualTo(new Ready(null, List.of(), false));
    room.set(DiskRoom.NONE);
    Ready refused = machine.drain(0);
    assertThat(refused.batch()).isNull();
    assertThat(refused.outputs()).singleElement().asString().contains("room on its disks");

    room.set(DiskRoom.ENOUGH);
    commitAStep(machine);
    commitAStep(machine);

    // The rest are small, and a group that has them behind it can be read and can expire history.
    room.set(DiskRoom.NONE);
    while (ValueFormat.isOutdated(store)) {
      commitAStep(machine);
    }
  }

  private void commitAStep(Machine machine) {
    store.apply(requireNonNull(machine.drain(0).batch()));
    machine.committed(store.lastBatch());
  }

  @Test
  void everyWrongValueIsStillKnown() {
    Staging staging = rowsOfFormat4();
    do {
      store.apply(requireNonNull(staging.seal()));
      staging = new Staging(store, 1, 16);
    } while (ReplacedRows.convertSome(staging));

    var wrong = new WrongValues(new ExpiringTables(staging));
    var save = new CellChange("n", 1, null, CellChange.How.SET, "good", "bad", null);
    for (int key = 0; key < 2500; key++) {
      assertThat(wrong.isRestoredBy(new RowName(7, "a/" + key), save, 8)).isTrue();
    }
    assertThat(wrong.isRestoredBy(new RowName(7, "a/0"), save, 9)).isFalse();
  }
}
