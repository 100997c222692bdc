package dev.unpick.replication.raft;

import java.io.IOException;
import java.util.function.Supplier;

/** Marks a replica's requests with its lineage, and notes a later one in their answers. */
record LineageEnvelope(DiskGate gate, Supplier<DiskProver> prover) implements GroupLock.Envelope {
  @Override
  public Message seal(String peer, Message request) {
    if (request instanceof Message.Append && !prover.get().mayAppendTo(peer)) {
      return new Message.Refusal("That replica may have another history");
    }
    return gate.lineage() == 0 ? request : new Message.InLineage(gate.lineage(), request);
  }

  @Override
  public void open(Message answer) throws IOException {
    if (answer instanceof Message.Superseded(long lineage)) {
      prover.get().noteLineage(lineage);
    }
  }
}
