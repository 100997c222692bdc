package dev.unpick.core.upgrade;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.core.attach.ExpiringTables;
import dev.unpick.core.attach.WrongValues;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Json;
import dev.unpick.model.attach.CellChange;
import dev.unpick.model.attach.CellTable;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Spaces;
import org.junit.jupiter.api.Test;

class ReplacedRowsTest {
  private static final String OF_FORMAT_4 =
      """
      {"micros": 9, "deleted": false, "cells": [{"column": "n", "slot": 1, "how": "set", "before": "bad", "after": "good"}]}
      """;

  @Test
  void everyWrongValueIsStillKnown() {
    var store = new MemoryStore();
    var staging = new Staging(store, 1, 16);
    for (int key = 0; key < 2500; key++) {
      staging.put(
          Spaces.ATTACHED,
          Staging.tagged('r', Keys.of(CellTable.Page.of(new RowName(7, "a/" + key), 0).ref())),
          Codec.json(JsonNode.class).encode(Json.read(OF_FORMAT_4, JsonNode.class)));
    }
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
