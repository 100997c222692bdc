package dev.unpick.model.store;

import dev.unpick.model.Quota;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A store on the heap, for tests and simulation. */
public final class MemoryStore implements Store {
  private final Map<Integer, TreeMap<byte[], byte[]>> spaces = new HashMap<>();
  private final TreeMap<Long, byte[]> records = new TreeMap<>();
  private final Map<Long, TreeMap<Long, Long>> postings = new HashMap<>();
  private long lastBatch;
  private long recordCount;
  private Slicing slicing = Slicing.FIRST;

  @Override
  public long lastBatch() {
    return lastBatch;
  }

  @Override
  public boolean apply(Batch batch) {
    if (batch.follows() != lastBatch) {
      return false;
    }
    lastBatch = batch.id();
    for (Batch.Put put : batch.puts()) {
      space(put.space()).compute(put.key(), (_, _) -> put.value());
    }
    for (Batch.Clear clear : batch.clears()) {
      byte[] below = clear.below();
      (below == null ? space(clear.space()) : space(clear.space()).headMap(below)).clear();
    }
    for (Batch.Append append : batch.records()) {
      records.put(append.clock(), append.bytes());
      recordCount++;
      for (int i = 0; i < append.postings().length; i += 2) {
        postings
            .computeIfAbsent(append.postings()[i], _ -> new TreeMap<>())
            .put(append.clock(), append.postings()[i + 1]);
      }
    }
    slicing = slicing.then(batch.slicing());
    records.headMap(batch.expireBefore()).clear();
    return true;
  }

  private NavigableMap<byte[], byte[]> space(int space) {
    return spaces.computeIfAbsent(space, _ -> new TreeMap<>(Arrays::compareUnsigned));
  }

  @Override
  public byte @Nullable [] get(int space, byte[] key) {
    return space(space).get(key);
  }

  @Override
  public List<Entry> scan(int space, byte[] from, byte @Nullable [] to, Quota quota) {
    var found = new ArrayList<Entry>();
    for (var entry : space(space).tailMap(from).entrySet()) {
      if (quota.isSpent() || (to != null && Arrays.compareUnsigned(entry.getKey(), to) >= 0)) {
        break;
      }
      found.add(new Entry(entry.getKey(), entry.getValue()));
      quota.spend(found.getLast().bytes());
    }
    return found;
  }

  @Override
  public byte @Nullable [] record(long clock) {
    return records.get(clock);
  }

  @Override
  public List<byte[]> records(long afterClock, Quota quota) {
    var found = new ArrayList<byte[]>();
    for (var rest = records.tailMap(afterClock, false).values().iterator();
        rest.hasNext() && !quota.isSpent(); ) {
      found.add(rest.next());
      quota.spend(found.getLast().length);
    }
    return found;
  }

  @Override
  public long recordCount() {
    return recordCount;
  }

  @Override
  public long next(long term, long mask, long afterClock) {
    var list = postings.get(term);
    return list == null ? NONE : first(list.tailMap(afterClock, false), mask);
  }

  @Override
  public long previous(long term, long mask, long beforeClock) {
    var list = postings.get(term);
    return list == null ? NONE : first(list.headMap(beforeClock, false).descendingMap(), mask);
  }

  private long first(Map<Long, Long> list, long mask) {
    for (var posting : list.entrySet()) {
      boolean dropped =
          (posting.getValue() & SHORT_LIVED) != 0 && posting.getKey() < slicing.closeBefore();
      if ((posting.getValue() & mask) != 0 && !dropped && records.containsKey(posting.getKey())) {
        return posting.getKey();
      }
    }
    return NONE;
  }
}
