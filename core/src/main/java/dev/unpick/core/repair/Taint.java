package dev.unpick.core.repair;

import dev.unpick.model.history.Reads;
import java.util.ArrayList;
import java.util.List;

/** How the reads of a live action stand against one epoch. */
final class Taint {
  final Workspace workspace;

  /** It saw a value that the draft has otherwise, so it must join the queue. */
  boolean wrong;

  /** It read a cell that queued actions still have to reread. */
  boolean awaited;

  /** A notice has overtaken one of its receipts. */
  boolean staleReceipt;

  /** The reads whose sources said that they are under repair, narrowed to those cells. */
  final List<Reads.Remote> doubted = new ArrayList<>(0);

  Taint(Workspace workspace) {
    this.workspace = workspace;
  }
}
