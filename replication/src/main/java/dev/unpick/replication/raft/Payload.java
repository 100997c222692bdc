package dev.unpick.replication.raft;

import org.jspecify.annotations.Nullable;

/**
 * The operation of an entry that carries data. MicroRaft keeps its log in the heap, so this keeps
 * the bytes only for a while. After that they are read from disk.
 */
final class Payload {
  /** Null unless this replica proposed the entry. */
  final Proposals.@Nullable Slot proposal;

  /** An encoded {@link LogRecord.Data}. */
  volatile byte @Nullable [] record;

  final int bytes;

  Payload(byte @Nullable [] record, int bytes, Proposals.@Nullable Slot proposal) {
    this.record = record;
    this.bytes = bytes;
    this.proposal = proposal;
  }
}
