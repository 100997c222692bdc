package dev.unpick.backup;

import dev.unpick.backup.objects.BackupException;
import dev.unpick.backup.objects.ObjectStore;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A folder that counts what is put into it, and fails when it is told to. */
final class WatchedStore implements ObjectStore {
  final Path root;
  final Map<String, Long> bytesByKey = new ConcurrentHashMap<>();

  /** Asked before and after each change, so that one may fail although it was made. */
  BooleanSupplier fails = () -> false;

  /** Whether to say of the next object that there is none. */
  volatile BooleanSupplier denies = () -> false;

  /** An object that is never denied, and whose requests do not count. */
  volatile String spared = "";

  /** The keys whose uploads seem to fail, and arrive with {@link #deliverLate}. */
  Predicate<String> delays = _ -> false;

  private final List<Runnable> late = new ArrayList<>();

  private final ObjectStore folder;

  WatchedStore(Path root) {
    this.root = Folders.create(root);
    folder = ObjectStore.open(root.toString(), Map.of());
  }

  List<Path> files() throws IOException {
    try (Stream<Path> all = Files.walk(root)) {
      return all.filter(Files::isRegularFile).sorted().toList();
    }
  }

  /** Returns whether there were any. */
  boolean deliverLate() {
    late.forEach(Runnable::run);
    return !late.isEmpty();
  }

  private boolean isDenied(String key) {
    return !key.equals(spared) && denies.getAsBoolean();
  }

  private void change(String key, long bytes, Runnable change) {
    for (Runnable step : List.of(change, () -> bytesByKey.merge(key, bytes, Long::sum))) {
      if (fails.getAsBoolean()) {
        throw new BackupException("It is away", new IOException());
      }
      step.run();
    }
  }

  @Override
  public void put(String key, byte[] bytes) {
    if (delays.test(key)) {
      late.add(() -> folder.put(key, bytes));
      throw new BackupException("It is slow", new IOException());
    }
    change(key, bytes.length, () -> folder.put(key, bytes));
  }

  @Override
  public void put(String key, Path file) {
    put(key, Folders.get(file, () -> Files.readAllBytes(file)));
  }

  @Override
  public void delete(String key) {
    change(key, 0, () -> folder.delete(key));
  }

  @Override
  public boolean exists(String key) {
    return !isDenied(key) && folder.exists(key);
  }

  @Override
  public void copyTo(String key, OutputStream target) {
    if (isDenied(key)) {
      throw BackupException.missing(key);
    }
    folder.copyTo(key, target);
  }

  @Override
  public byte[] get(String key, long offset, int length) {
    return folder.get(key, offset, length);
  }

  @Override
  public List<String> list(String name) {
    return folder.list(name);
  }
}
