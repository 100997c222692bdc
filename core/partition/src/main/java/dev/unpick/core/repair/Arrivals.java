package dev.unpick.core.repair;

import dev.unpick.core.history.HistoryView;
import dev.unpick.core.link.Links;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.replay.JobStore;
import dev.unpick.core.replay.Message;
import dev.unpick.core.state.Register;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Tables;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes an epoch's messages, in order. A job first reads them and searches history for whom they
 * concern, so that the partition's thread has only to look at what is not committed yet.
 */
final class Arrivals {
  private static final int JOB_BYTES_PER_SLICE_STEP = 512;

  /** With one at a time, a partition would take only a job's worth in each round trip. */
  private static final int MOST_JOBS = 4;

  private final Parts parts;
  private final long epoch;
  private final Links<Message> links;
  private final Amendments amendments;
  private final Notices notices;
  private final Redoing redoing;
  private final Overtaker overtaker;

  /** The latest notice that the frontier has not passed, or the start. */
  private final Register<Position> latestNotice;

  /** Oldest first, which is the order in which their messages are acted on. */
  private final ArrayDeque<ReadJob> underway = new ArrayDeque<>();

  private boolean full;

  /** A message and what was found for it. */
  private record Read(Message message, Amendments.Found call, boolean lookedUp, boolean cited) {}

  Arrivals(
      Parts parts,
      int space,
      long epoch,
      Links<Message> links,
      Amendments amendments,
      Notices notices,
      Redoing redoing,
      Overtaker overtaker) {
    this.overtaker = overtaker;
    this.redoing = redoing;
    this.parts = parts;
    this.epoch = epoch;
    this.links = links;
    this.amendments = amendments;
    this.notices = notices;
    latestNotice =
        parts.staging().register(space, Tables.Epoch.LATEST_NOTICE, Codec.POSITION, Position.START);
  }

  /**
   * A receipt may yet cite what a notice has overtaken, and it is stale only once that is final.
   */
  boolean hasFreshNotice() {
    return !latestNotice.get().equals(Position.START);
  }

  /** Returns whether that has ended the wait for the last notice. */
  boolean frontierAt(Position frontier) {
    boolean passed = hasFreshNotice() && latestNotice.get().isBefore(frontier);
    if (passed) {
      latestNotice.set(Position.START);
    }
    return passed;
  }

  /** Whether a job has messages that are yet to be acted on. */
  boolean isBusy() {
    return !underway.isEmpty();
  }

  /** Whether more has come than one job takes, while notices are coming. Each has many readers. */
  boolean isBehind() {
    return isBusy() && full && hasFreshNotice();
  }

  Jobs.@Nullable Job next(long through, long now) {
    int most = JOB_BYTES_PER_SLICE_STEP * parts.settings().sliceSteps();
    if (isBusy() && (underway.size() == MOST_JOBS || links.arrivedBytes() < most)) {
      return null;
    }
    var packets = new ArrayList<Links.Arrival>();
    for (int bytes = 0; bytes < most; ) {
      links.loopBack(parts.id(), now);
      if (!links.hasArrivals()) {
        break;
      }
      packets.add(links.nextArrival());
      bytes += packets.getLast().packet().messages().length;
    }
    full = links.hasArrivals();
    if (packets.isEmpty()) {
      return null;
    }
    underway.add(new ReadJob(packets, through));
    return underway.getLast();
  }

  private final class ReadJob implements Jobs.Job {
    private final List<Links.Arrival> packets;
    private final long through;
    private final List<List<Read>> reads = new ArrayList<>();
    private boolean hasRun;

    ReadJob(List<Links.Arrival> packets, long through) {
      this.packets = packets;
      this.through = through;
    }

    @Override
    public boolean isUrgent() {
      return true;
    }

    @Override
    public void run(JobStore store) {
      HistoryView history = parts.history().committedIn(store);
      for (Links.Arrival arrival : packets) {
        var read = new ArrayList<Read>();
        links.read(arrival, message -> read.add(search(arrival.from(), message, history)));
        reads.add(read);
      }
    }

    private Read search(int from, Message message, HistoryView history) {
      return switch (message) {
        case Message.CallChange amendment ->
            new Read(message, Amendments.Found.in(history, through, from, amendment), false, false);
        case Message.Notice notice ->
            new Read(
                message,
                Amendments.Found.NOTHING,
                Notices.readers(from, notice, false, through).findsAny(history, Position.START),
                Notices.readers(from, notice, true, through).findsAny(history, Position.START));
        default -> new Read(message, Amendments.Found.NOTHING, false, false);
      };
    }

    @Override
    public void merge(long now) {
      hasRun = true;
      if (hasMoreToMerge()) {
        underway.remove().takeAll();
      }
    }

    /** One that has run sooner than an older one leaves its messages to that one's merge. */
    @Override
    public boolean hasMoreToMerge() {
      return isBusy() && underway.element().hasRun;
    }

    private void takeAll() {
      for (int index = 0; index < packets.size(); index++) {
        Links.Arrival arrival = packets.get(index);
        reads.get(index).forEach(read -> take(arrival.from(), read));
        links.taken(arrival);
      }
    }

    private void take(int from, Read read) {
      parts.clock().advance(read.message.position().clock());
      switch (read.message) {
        case Message.CallChange amendment -> amendments.receive(from, amendment, read.call);
        case Message.Notice notice -> {
          parts.coverage().noticed(from, notice.row(), epoch);
          notices.receive(from, notice, read.lookedUp, read.cited, through);
          latestNotice.set(Position.max(latestNotice.get(), notice.position()));
        }
        case Message.AboutLoss message -> redoing.receive(from, message);
        case Message.Ask ask -> {
          overtaker.asked();
          notices.receive(from, ask);
        }
        case Message.Answer answer -> notices.receive(from, answer);
      }
    }
  }
}
