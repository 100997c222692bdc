package dev.unpick.core.live;

import dev.unpick.core.link.Frame;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.repair.Repairs;
import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Receipt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches rows from their partitions for actions that are about to run, and checks receipts there.
 * Nothing here is stored: a new leader's actions simply fetch again.
 */
public final class Lookups {
  private static final long RESEND_MICROS = 150_000;
  private static final long IN_USE_MICROS = 200_000;
  private static final int RESENDS_PER_FLUSH = 1000;
  private static final int ID_BITS = 40;

  private final Parts parts;
  private final Repairs repairs;

  private final Map<Address, Pending> unsent = new LinkedHashMap<>();
  private final LinkedHashMap<Long, Pending> sent = new LinkedHashMap<>();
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

  private record Answer(Frame.Fetched fetched, long lastDone) {}

  private static final class Pending {
    final Address address;
    final List<Reader> readers = new ArrayList<>(1);
    long lastDone;
    long sentAt;

    Pending(Address address) {
      this.address = address;
    }
  }

  /** The fetches of one request, or of one lane of calls. */
  final class Reader {
    private final Map<Address, Answer> answers = new HashMap<>();
    private final LongConsumer resume;
    private int outstanding;
    private boolean abandoned;

    /** The consumer gets the time once everything that was asked for has arrived. */
    Reader(LongConsumer resume) {
      this.resume = resume;
    }

    /**
     * Null if it is missing, too old, or may have missed notices of a repair that is now closed.
     */
    Frame.@Nullable Fetched get(Address address) {
      Answer answer = answers.get(address);
      if (answer == null || answer.lastDone != repairs.standing().lastDone()) {
        return null;
      }
      return parts.coverage().isRecent(answer.fetched.clock()) ? answer.fetched : null;
    }

    void fetch(Address address) {
      unsent.computeIfAbsent(address, Pending::new).readers.add(this);
      outstanding++;
    }

    boolean isWaiting() {
      return outstanding > 0;
    }

    void forget() {
      answers.clear();
    }

    void abandon() {
      abandoned = true;
    }
  }

  public Lookups(Parts parts, Repairs repairs) {
    this.parts = parts;
    this.repairs = repairs;
    lastId = parts.term() << ID_BITS;
  }

  /** Whether every change to a receipt's cells is certain to reach this partition as a notice. */
  boolean isCovered(Receipt receipt) {
    Long since = parts.coverage().since(receipt.partition(), receipt.row());
    return !receipt.suspect()
        && receipt.repaired() >= repairs.standing().lastDone()
        && since != null
        && receipt.clock() > since;
  }

  /** Sends what is new, and again what is overdue. Call it before hints or a batch are taken. */
  public void flush(long now) {
    for (int resent = 0; resent < RESENDS_PER_FLUSH && !sent.isEmpty(); resent++) {
      var oldest = sent.firstEntry();
      if (Math.abs(now - oldest.getValue().sentAt) < RESEND_MICROS) {
        break;
      }
      sent.pollFirstEntry();
      oldest.getValue().readers.removeIf(reader -> reader.abandoned);
      if (oldest.getValue().readers.isEmpty()) {
        ended(oldest.getValue().address);
      } else {
        send(oldest.getKey(), oldest.getValue(), now);
      }
    }
    for (Pending pending : unsent.values()) {
      pending.lastDone = repairs.standing().lastDone();
      if (pending.address.isCheck()) {
        parts.coverage().checkBegan(pending.address.partition, pending.address.row);
      }
      send(++lastId, pending, now);
    }
    if (!unsent.isEmpty()) {
      inUseUntil = now + IN_USE_MICROS;
    }
    inUse = now < inUseUntil;
    unsent.clear();
  }

  /** Whether a row was asked for lately, so that the next request may well need one too. */
  public boolean isInUse() {
    return inUse;
  }

  private void send(long id, Pending pending, long now) {
    Address address = pending.address;
    pending.sentAt = now;
    sent.put(id, pending);
    parts
        .post()
        .ask(
            address.partition,
            new Frame.Fetch(
                id, address.row, address.mask, address.readClock, parts.clock().read()));
  }

  private void ended(Address address) {
    if (address.isCheck()) {
      parts.coverage().checkEnded(address.partition, address.row);
    }
  }

  public void receive(Frame.Fetched fetched, long now) {
    Pending pending = sent.remove(fetched.id());
    if (pending == null) {
      return;
    }
    parts.clock().advance(fetched.clock());
    repairs.hear(fetched.suspicions());
    parts.coverage().registered(pending.address.partition, pending.address.row, fetched.clock());
    ended(pending.address);
    var answer = new Answer(fetched, pending.lastDone);
    for (Reader reader : pending.readers) {
      reader.answers.put(pending.address, answer);
      if (--reader.outstanding == 0 && !reader.abandoned) {
        reader.resume.accept(now);
      }
    }
  }
}
