package dev.unpick.core.replay;

import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.store.RevisionRef;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a key's draft makes of one action.
 *
 * @param address of its {@link RevisionEntry}, if it has one
 */
record DraftEntry(long address, int flags, List<Step> steps) {
  static final long NO_ADDRESS = -1;
  static final int REVISES = 1;
  static final int WAITS = 2;
  static final int CHANGES_EFFECTS = 4;
  static final int UNDECIDED = 8;
  static final int WAS_UNDECIDED = 16;
  static final int HAS_EFFECTS = 32;

  /** A plan stood in for one of its serial numbers. */
  static final int PREVIEWS = 64;

  /** A part of the key has switched, so history may not have what its published run has read. */
  static final int REBASED = 256;

  static final Codec<DraftEntry> CODEC =
      new Codec<>(
          (out, e) -> out.signed(e.address).number(e.flags).list(e.steps, Step.CODEC.writer()),
          in -> new DraftEntry(in.signed(), in.count(), in.list(Step.CODEC.reader())));

  boolean isEmpty() {
    return address == NO_ADDRESS && steps.isEmpty();
  }

  boolean is(int anyFlag) {
    return (flags & anyFlag) != 0;
  }

  @Nullable RevisionRef ref(long epoch) {
    return address == NO_ADDRESS ? null : new RevisionRef(epoch, address, is(REVISES));
  }

  /** As it lies in a spill, whose chains have its steps. */
  byte[] spilled() {
    return new Encoder()
        .signed(address)
        .number(flags)
        .list(steps, (out, step) -> out.row(step.row()).number(step.cell()))
        .toBytes();
  }
}
