package dev.unpick.model.store;

import dev.unpick.model.Quota;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/** Walks a range of a space, and holds one page of it at a time. */
final class Entries implements Iterator<Store.Entry> {
  private static final int LEAST_LATER_PAGE = 64;

  private final StoreReader store;
  private final int space;
  private final byte @Nullable [] to;
  private byte @Nullable [] from;
  private int pageSize;
  private Iterator<Store.Entry> page = Collections.emptyIterator();

  Entries(StoreReader store, int space, byte[] from, byte @Nullable [] to, int expected) {
    this.store = store;
    this.space = space;
    this.from = from;
    this.to = to;
    pageSize = Math.max(1, expected);
  }

  @Override
  public boolean hasNext() {
    if (!page.hasNext() && from != null) {
      var quota = Quota.page(pageSize);
      List<Store.Entry> entries = store.scan(space, from, to, quota);
      byte[] last = quota.isSpent() ? entries.getLast().key() : null;
      from = last == null ? null : Arrays.copyOf(last, last.length + 1);
      page = entries.iterator();
      pageSize = Math.max(pageSize, LEAST_LATER_PAGE);
    }
    return page.hasNext();
  }

  @Override
  public Store.Entry next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    return page.next();
  }
}
