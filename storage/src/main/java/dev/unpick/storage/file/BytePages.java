package dev.unpick.storage.file;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Room for many small byte strings in a few arrays. Buffered data lives for seconds, and the
 * garbage collector would otherwise trace and copy each string in its pauses.
 */
public final class BytePages {
  private static final int OFFSET_BITS = 14;
  private static final int PAGE_BYTES = 1 << OFFSET_BITS;
  private static final int MAX_PAGES = 1 << (Integer.SIZE - 1 - OFFSET_BITS);

  private final Pool pool;
  private byte[][] pages = new byte[4][];
  private int pageCount;
  private int used = PAGE_BYTES;
  private long bytes;

  /** Pages to use again, since new ones would soon fill the old generation. For one thread. */
  public static final class Pool {
    private final List<byte[]> free = new ArrayList<>();
    private long maxPages;

    public Pool(long maxBytes) {
      resize(maxBytes);
    }

    public void resize(long maxBytes) {
      maxPages = maxBytes / PAGE_BYTES;
      while (free.size() > maxPages) {
        free.removeLast();
      }
    }
  }

  public BytePages(Pool pool) {
    this.pool = pool;
  }

  /** Gives its pages to the pool. No address is valid afterwards. */
  public void release() {
    for (int page = 0; page < pageCount && pool.free.size() < pool.maxPages; page++) {
      if (pages[page].length == PAGE_BYTES) {
        pool.free.add(pages[page]);
      }
    }
    pages = new byte[0][];
    pageCount = 0;
  }

  /** Returns the address of {@code length} contiguous bytes, which may hold anything. */
  public int allocate(int length) {
    if (length >= PAGE_BYTES - used) {
      addPage(Math.max(PAGE_BYTES, length));
    }
    int address = (pageCount - 1) << OFFSET_BITS | used;
    used += length;
    return address;
  }

  public byte[] page(int address) {
    return pages[address >>> OFFSET_BITS];
  }

  public static int offset(int address) {
    return address & (PAGE_BYTES - 1);
  }

  public long bytes() {
    return bytes;
  }

  private void addPage(int length) {
    if (pageCount == MAX_PAGES) {
      throw new IllegalStateException("A buffer has outgrown " + MAX_PAGES + " pages");
    }
    if (pageCount == pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageCount);
    }
    pages[pageCount++] =
        length > PAGE_BYTES || pool.free.isEmpty() ? new byte[length] : pool.free.removeLast();
    used = 0;
    bytes += length;
  }
}
