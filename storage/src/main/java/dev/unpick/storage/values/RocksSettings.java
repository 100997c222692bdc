package dev.unpick.storage.values;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Options;
import org.rocksdb.WriteOptions;

/** How RocksDB is set up, and the native objects that this takes. */
final class RocksSettings implements AutoCloseable {
  static final int MEMTABLES = 2;
  static final int MAX_LEVEL0_FILES = 36;

  private static final int COMPACTED_LEVEL0_FILES = 10;
  private static final int FILTER_BITS_PER_KEY = 10;

  /** RocksDB takes this many off its limit of open files, for those that are no tables. */
  private static final int OTHER_FILES = 10;

  /** Each shard of its cache of open tables keeps at least one. */
  private static final int TABLES_PER_SHARD = 16;

  /** All of a process's stores share them. A quarter flush, or one, and the rest compact. */
  private static final int BACKGROUND_THREADS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 2, 8);

  /** Each checkpoint copies RocksDB's own manifest. */
  private static final long MAX_MANIFEST_BYTES = 1 << 20;

  final Options options;

  /** The host has the log, and {@link RocksWriter} does the waiting. */
  final WriteOptions writing = new WriteOptions().setDisableWAL(true).setNoSlowdown(true);

  final CompactRangeOptions rewriting =
      new CompactRangeOptions()
          .setBottommostLevelCompaction(
              CompactRangeOptions.BottommostLevelCompaction.kForceOptimized)
          .setExclusiveManualCompaction(false);

  final ColumnFamilyOptions filler = new ColumnFamilyOptions();

  private final BlockCache cache;
  private final BloomFilter filter = new BloomFilter(FILTER_BITS_PER_KEY);

  RocksSettings(long memoryBytes, @Nullable BlockCache shared, int openTables) {
    cache = shared != null ? shared : new BlockCache(memoryBytes / 2);
    // Indexes and filters are partitioned and cached, or their memory would grow with the rows.
    var tables =
        new BlockBasedTableConfig()
            .setBlockCache(cache.acquire())
            .setFilterPolicy(filter)
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setPartitionFilters(true)
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setPinTopLevelIndexAndFilter(true)
            .setPinL0FilterAndIndexBlocksInCache(true);
    options =
        new Options()
            .setCreateIfMissing(true)
            .setTableFormatConfig(tables)
            .setWriteBufferSize(memtableBytes(memoryBytes))
            .setMaxWriteBufferNumber(MEMTABLES)
            .setMaxBackgroundJobs(BACKGROUND_THREADS)
            // Each compaction rewrites the whole level below, and a repair fills memtables all the
            // time.
            .setLevel0FileNumCompactionTrigger(COMPACTED_LEVEL0_FILES)
            // A write that may not wait would be refused from the first of these limits on.
            .setLevel0SlowdownWritesTrigger(MAX_LEVEL0_FILES)
            .setLevel0StopWritesTrigger(MAX_LEVEL0_FILES)
            .setMemtableWholeKeyFiltering(true)
            .setMemtablePrefixBloomSizeRatio(0.03)
            .setAllowConcurrentMemtableWrite(false)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setMaxBytesForLevelBase(64 << 20)
            .setTargetFileSizeBase(16 << 20)
            .setBytesPerSync(1 << 20)
            .setCompactionReadaheadSize(256 << 10)
            .setMaxOpenFiles(openTables + OTHER_FILES)
            .setTableCacheNumshardbits(
                Integer.SIZE - Integer.numberOfLeadingZeros(openTables / TABLES_PER_SHARD / 2))
            .setMaxFileOpeningThreads(2)
            .setSkipStatsUpdateOnDbOpen(true)
            .setMaxManifestFileSize(MAX_MANIFEST_BYTES)
            .setAllowFAllocate(false)
            .setAvoidFlushDuringShutdown(true)
            .setAvoidUnnecessaryBlockingIO(true)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setStatsDumpPeriodSec(0)
            .setStatsPersistPeriodSec(0);
  }

  static long memtableBytes(long memoryBytes) {
    return memoryBytes / 4;
  }

  @Override
  public void close() {
    List.of(options, writing, rewriting, filler, filter).forEach(object -> object.close());
    cache.release();
  }
}
