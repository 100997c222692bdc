package dev.unpick.oracle;

import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;

/** A row, and the partition that holds it. */
record PartitionRow(int partition, RowRef row) {
  /** No row's bytes are the start of another's. */
  byte[] toBytes() {
    return new Encoder().number(partition).bytes(Keys.of(row)).toBytes();
  }
}
