package dev.unpick.core.live;

import dev.unpick.core.link.Frame;
import dev.unpick.core.partition.Coverage;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.repair.Repairs;
import dev.unpick.model.Cells;
import dev.unpick.model.Limits;
import dev.unpick.model.Position;
import dev.unpick.model.Quota;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.history.Reads;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches rows from their partitions for actions that are about to run, and checks receipts there.
 * Nothing here is stored: a new leader's actions simply fetch again. A row of this partition is not
 * fetched but read on the spot, since an answer could be overtaken by the actions that run
 * meanwhile.
 */
public final class Lookups {
  private static final long RESEND_MICROS = 150_000;
  private static final long IN_USE_MICROS = 200_000;
  private static final int RESENDS_PER_FLUSH = 1000;
  private static final int ID_BITS = 40;

  /** Every partition may be probing the same one, which could then never catch up. */
  private static final long PROBE_MICROS_PER_PARTITION = 250;

  /** A fetch that has been overdue this often is sent again, whatever may have become of it. */
  private static final int MOST_WAITS = 8;

  /** Large cells are slow to come, and asking again too soon would make them slower. */
  private static final int LARGE_BYTES = 16 << 10;

  /** With this many fetches open, an action asks only for the row at which it has stopped. */
  private static final int MAX_PREFETCHES = 65_536;

  /** What an answer is taken to weigh beside its texts, and for each cell. */
  private static final int ANSWER_BYTES = 128;

  private static final int CELL_BYTES = 16;

  private final Parts parts;
  private final Repairs repairs;

  private final Map<Ask, Pending> unsent = new LinkedHashMap<>();
  private final LinkedHashMap<Long, Pending> sent = new LinkedHashMap<>();
  private final ArrayDeque<Uncommitted> afterCommit = new ArrayDeque<>();
  private final FetchedRoom room = new FetchedRoom();
  private final FetchLosses losses;
  private int awaitedRows;
  private long lastId;
  private long inUseUntil;
  private boolean inUse;

  /** A row as it is now if the read clock is 0, and otherwise as a receipt read it. */
  record Address(int partition, RowRef row, long mask, long readClock) {
    static Address current(int partition, RowRef row) {
      return new Address(partition, row, Cells.ALL, 0);
    }

    boolean isCheck() {
      return readClock != 0;
    }
  }

  /** The cells of {@code needed} come however large they are. */
  private record Ask(Address address, long needed) {}

  private record Uncommitted(Reader reader, long batch) {}

  /** One reader's copy of what was fetched. */
  private static final class Answer {
    final Frame.Fetched fetched;
    final long lastDone;
    final long watched;
    final long bytes;

    /** The cells that were asked for or read, and the last attempt that came to the row. */
    long needed;

    int attempt;

    Answer(Frame.Fetched fetched, Pending asked) {
      this.fetched = fetched;
      lastDone = asked.lastDone;
      watched = asked.watched;
      bytes =
          ANSWER_BYTES + (long) CELL_BYTES * fetched.values().width() + fetched.values().chars();
    }

    boolean isLarge(long cells) {
      return (fetched.withheld() & cells) != 0 || bytes > LARGE_BYTES;
    }
  }

  private static final class Pending {
    final Address address;
    final long needed;
    final List<Reader> readers = new ArrayList<>(1);
    long lastDone;
    long watched;
    long sentAt;
    long queuedAt;
    int waits;
    boolean large;

    Pending(Ask ask) {
      address = ask.address;
      needed = ask.needed;
    }
  }

  /** The fetches of one request, or of one lane of calls. */
  final class Reader extends FetchedRoom.Tenant {
    private final Map<Address, Answer> answers = new LinkedHashMap<>();

    /** With the cells that are needed of each. */
    private final Map<Address, Long> awaited = new LinkedHashMap<>();

    private final LongConsumer resume;
    private long bytes;
    private int attempt;

    /** The clock just before the position of the attempt. */
    private long ownClock;

    private boolean abandoned;

    /** For the action that it is running now. */
    boolean hasAwaitedCommit;

    /** The consumer gets the time once everything that was asked for has arrived. */
    Reader(LongConsumer resume) {
      this.resume = resume;
    }

    /** An action has taken its position and is about to run, for the first time or again. */
    void beginAttempt() {
      attempt++;
      ownClock = parts.clock().read() - 1;
    }

    int attempt() {
      return attempt;
    }

    /**
     * Null if it is missing, too old, or may have missed notices of a repair that is now closed.
     */
    Frame.@Nullable Fetched get(Address address) {
      if (isOwn(address)) {
        return new Frame.Fetched(
            0,
            ownClock,
            parts.rows().get(address.row),
            0,
            repairs.suspicions(address.row, Cells.ALL, ownPoint()));
      }
      Answer answer = answers.get(address);
      if (answer == null || answer.lastDone != repairs.standing().lastDone()) {
        return null;
      }
      answer.attempt = attempt;
      return parts.coverage().isRecent(answer.fetched.clock()) ? answer.fetched : null;
    }

    /** Where the attempt reads its own partition's rows. */
    Position ownPoint() {
      return Position.after(ownClock);
    }

    /** From now on this cell of a row that has been fetched comes with it, even if it is large. */
    void need(Address address, int cell) {
      Objects.requireNonNull(answers.get(address)).needed |= Cells.bit(cell);
    }

    void fetch(Address address) {
      if (awaited.isEmpty()) {
        renew();
      }
      Answer earlier = answers.get(address);
      ask(address, earlier == null ? 0 : earlier.needed);
    }

    /** Fetches a row again if a run has read a cell of it that its source does not watch. */
    void watch(Reads.Remote read) {
      var address = Address.current(read.partition(), read.row());
      if (isOwn(address)) {
        parts.readers().add(read.row(), read.mask(), parts.id());
      } else if ((read.mask() & ~Objects.requireNonNull(answers.get(address)).watched) != 0) {
        parts.coverage().watch(read.partition(), read.row(), read.mask());
        fetch(address);
      }
    }

    /** Fetches a row that the action has yet to read. */
    void prefetch(Address address) {
      if (get(address) == null && awaitedRows < MAX_PREFETCHES) {
        fetch(address);
      }
    }

    /**
     * Fetches again, in the same round trip, what the action has read and what could be too old by
     * its end. Otherwise a long chain of look-ups would always start over at its first.
     */
    private void renew() {
      long halfAgo = parts.clock().read() - Limits.LOOKUP_AGE_MICROS / 2;
      for (var entries = answers.entrySet().iterator(); entries.hasNext(); ) {
        var entry = entries.next();
        Answer answer = entry.getValue();
        boolean ageing =
            answer.fetched.clock() <= halfAgo || repairs.standing().lastDone() != answer.lastDone;
        if (answer.attempt >= attempt - 1) {
          if (ageing) {
            ask(entry.getKey(), answer.needed);
          }
        } else if (ageing || bytes > Quota.PAGE_BYTES) {
          entries.remove();
          weigh(-answer.bytes);
        }
      }
    }

    private void ask(Address address, long needed) {
      if (awaited.putIfAbsent(address, needed) == null) {
        awaitedRows++;
        if (room.mayFetch(this)) {
          queue(address, needed);
        }
      }
    }

    private void queue(Address address, long needed) {
      Pending pending = unsent.computeIfAbsent(new Ask(address, needed), Pending::new);
      pending.readers.add(this);
      Answer earlier = answers.get(address);
      pending.large |= needed != 0 && (earlier == null || earlier.isLarge(needed));
    }

    @Override
    void readmitted() {
      awaited.forEach(this::queue);
    }

    private void receive(Pending pending, Frame.Fetched fetched, long now) {
      if (abandoned || !awaited.remove(pending.address, pending.needed)) {
        return;
      }
      awaitedRows--;
      var answer = new Answer(fetched, pending);
      answer.needed = pending.needed;
      answer.attempt = attempt;
      Answer earlier = answers.put(pending.address, answer);
      weigh(answer.bytes - (earlier == null ? 0 : earlier.bytes));
      room.answered(this, now);
      if (awaited.isEmpty()) {
        resume.accept(now);
      }
    }

    private void weigh(long more) {
      bytes += more;
      room.holds(this, bytes);
    }

    /** It is resumed once the open batch has committed. It must await nothing else. */
    void awaitCommit() {
      hasAwaitedCommit = true;
      afterCommit.add(new Uncommitted(this, parts.staging().openBatch()));
    }

    boolean isWaiting() {
      return !awaited.isEmpty();
    }

    @Override
    void forget() {
      answers.clear();
      weigh(-bytes);
    }

    /** Its request or its lane has ended. */
    void abandon() {
      abandoned = true;
      awaitedRows -= awaited.size();
      awaited.clear();
      room.leave(this);
    }
  }

  public Lookups(Parts parts, Repairs repairs) {
    this.parts = parts;
    this.repairs = repairs;
    lastId = firstId(parts);
    long turn = PROBE_MICROS_PER_PARTITION * parts.catalog().partitionCount();
    losses = new FetchLosses(Math.max(RESEND_MICROS / 3, turn));
  }

  private boolean isOwn(Address address) {
    return address.partition == parts.id() && !address.isCheck();
  }

  /** No answer to an earlier leader has a number from here on. */
  static long firstId(Parts parts) {
    return parts.term() << ID_BITS;
  }

  /** Whether every change to a receipt's cells is certain to reach this partition as a notice. */
  boolean isCovered(Receipt receipt) {
    if (!parts.coverage().isOfKnownHistory(receipt)) {
      return false; // A lost leader's clock may have been ahead of this one's.
    }
    Long since = parts.coverage().since(receipt.partition(), receipt.row());
    // A repair's notices go when it is done.
    boolean overtaken =
        receipt.repaired() < repairs.standing().lastDone()
            && parts
                .coverage()
                .isNoticedAfter(receipt.partition(), receipt.row(), receipt.repaired());
    return !receipt.suspect() && !overtaken && since != null && receipt.clock() > since;
  }

  public void resumeCommitted(long now) {
    long committed = parts.staging().committedBatch();
    while (!afterCommit.isEmpty() && afterCommit.getFirst().batch <= committed) {
      Reader reader = afterCommit.remove().reader;
      if (!reader.abandoned) {
        reader.resume.accept(now);
      }
    }
  }

  /** Sends what is new, and again what is overdue. Call it before hints or a batch are taken. */
  public void flush(long now) {
    for (int resent = 0; resent < RESENDS_PER_FLUSH && !sent.isEmpty(); resent++) {
      var oldest = sent.firstEntry();
      if (Math.abs(now - oldest.getValue().queuedAt) < RESEND_MICROS) {
        break;
      }
      sent.pollFirstEntry();
      oldest.getValue().readers.removeIf(reader -> reader.abandoned);
      if (oldest.getValue().readers.isEmpty()) {
        ended(oldest.getValue().address);
      } else if (waitsOn(oldest.getValue(), now)) {
        oldest.getValue().queuedAt = now;
        sent.put(oldest.getKey(), oldest.getValue());
      } else {
        send(oldest.getKey(), oldest.getValue(), now);
      }
    }
    room.readmit(now);
    for (Pending pending : unsent.values()) {
      pending.lastDone = repairs.standing().lastDone();
      if (pending.address.isCheck()) {
        parts.coverage().checkBegan(pending.address.partition, pending.address.row);
      } else {
        pending.watched = parts.coverage().watched(pending.address.partition, pending.address.row);
      }
      send(++lastId, pending, now);
    }
    if (!unsent.isEmpty()) {
      inUseUntil = now + IN_USE_MICROS;
    }
    inUse = now < inUseUntil;
    unsent.clear();
  }

  private boolean waitsOn(Pending overdue, long now) {
    return ++overdue.waits % MOST_WAITS != 0
        && (overdue.large || !losses.shouldResend(overdue.address.partition, overdue.sentAt, now));
  }

  /** Whether a row was asked for lately, so that the next request may well need one too. */
  public boolean isInUse() {
    return inUse;
  }

  private void send(long id, Pending pending, long now) {
    Address address = pending.address;
    pending.sentAt = now;
    pending.queuedAt = now;
    sent.put(id, pending);
    parts
        .post()
        .hint(
            address.partition,
            new Frame.Fetch(
                id,
                address.row,
                address.isCheck() ? address.mask : pending.needed,
                pending.watched,
                address.readClock,
                parts.clock().read()));
  }

  private void ended(Address address) {
    if (address.isCheck()) {
      parts.coverage().checkEnded(address.partition, address.row);
    }
  }

  public void receive(Frame.Fetched fetched, long now) {
    Pending pending = sent.get(fetched.id());
    if (pending == null
        || repairs.isAheadOf(
            fetched.suspicions(),
            pending.address.isCheck() ? pending.address.mask : pending.watched)) {
      return;
    }
    sent.remove(fetched.id());
    losses.answered(pending.address.partition, pending.sentAt);
    parts.clock().advance(fetched.clock());
    repairs.hear(fetched.suspicions());
    if (pending.address.isCheck()) {
      int source = pending.address.partition;
      parts.coverage().registered(source, pending.address.row, fetched.clock());
      if (Coverage.includesAnswers(source, parts.id())) {
        parts.coverage().registered(source, RowRef.answerOf(Position.START), fetched.clock());
      }
    }
    ended(pending.address);
    for (Reader reader : pending.readers) {
      reader.receive(pending, fetched, now);
      room.evict();
    }
  }
}
