package dev.unpick.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.model.Json;
import dev.unpick.node.config.ProcessLocale;
import dev.unpick.node.services.Fuel;
import dev.unpick.oracle.Oracle;
import dev.unpick.storage.RocksLibrary;
import dev.unpick.storage.error.StoreException;
import java.io.BufferedReader;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A replay in a process of its own, since it runs the cluster's jars, and whoever is audited may
 * have written those.
 *
 * @param folder has the cuts, and takes the scratch stores
 * @param whole whether it may not start late
 */
record ReplayProcess(
    long repair,
    Path folder,
    CutFiles after,
    @Nullable CutFiles before,
    boolean whole,
    List<DatabaseCheck> databases) {
  private static final int HEAP_PER_REPLAY_BYTE = 2;

  /** Tells its messages from whatever else it prints. */
  private static final String MARK = "unpick-replay ";

  /** Just one of these is set. */
  record Message(
      @Nullable String progress, @Nullable String refusal, @Nullable Verification result) {}

  Verification run(ConfinedJvm jvm, Consumer<String> progress) throws IOException {
    Path job = Files.writeString(folder.resolve("replay.json"), Json.write(this));
    Process child = jvm.start(folder, ReplayProcess.class, job.toString());
    try (BufferedReader output = child.inputReader(UTF_8)) {
      String last = "";
      for (String line; (line = output.readLine()) != null; ) {
        if (!line.startsWith(MARK)) {
          last = line.isBlank() || line.startsWith("\t") ? last : line;
          continue;
        }
        Message message = Json.read(line.substring(MARK.length()), Message.class);
        if (message.result != null) {
          return message.result;
        } else if (message.refusal != null) {
          throw new VerifyException(message.refusal);
        }
        progress.accept(String.valueOf(message.progress));
      }
      throw new VerifyException("The replay has ended without a result: " + last);
    } finally {
      child.destroyForcibly().onExit().join();
    }
  }

  public static void main(String[] arguments) throws IOException {
    ProcessLocale.pin();
    Thread.ofPlatform().daemon().start(ReplayProcess::endWithParent);
    var job = Json.read(Files.readString(Path.of(arguments[0])), ReplayProcess.class);
    RocksLibrary.load(job.folder);
    try (LocalCut cut = LocalCut.withCode(job.after);
        LocalCut earlier = job.before == null ? null : LocalCut.withoutCode(job.before)) {
      tell(new Message(null, null, job.judge(cut, earlier == null ? null : earlier.copy())));
    } catch (VerifyException | IllegalArgumentException | StoreException e) {
      tell(new Message(null, e.getMessage() + adviceOn(e), null));
    }
  }

  private static String adviceOn(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
            .anyMatch(
                it -> it instanceof AccessDeniedException || it instanceof FileNotFoundException)
        ? ". The jars are kept from your files. If you trust them, add --unconfined"
        : "";
  }

  private static void endWithParent() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException _) {
      // That too means that the parent has gone.
    }
    Runtime.getRuntime().halt(1);
  }

  @SuppressWarnings("SystemOut")
  private static void tell(Message message) {
    System.out.writeBytes(
        ("\n" + MARK + Json.escapeSurrogates(Json.write(message)) + "\n").getBytes(UTF_8));
    System.out.flush();
  }

  private Verification judge(LocalCut cut, @Nullable ClusterCopy earlier) {
    var disk = new DiskScratch(folder, Runtime.getRuntime().maxMemory() / HEAP_PER_REPLAY_BYTE);
    ThreadFactory metered = task -> Fuel.thread("verify", task);
    var verifier = new RepairVerifier(cut.copy(), repair, earlier).withDatabases(databases);
    if (whole) {
      verifier.fromTheStart();
    }
    Oracle oracle =
        verifier
            .oracle()
            .within(disk.scratch())
            .metered(metered, Fuel::refill)
            .onFirstErrors(
                _ ->
                    tell(
                        new Message(
                            "Something looks wrong. Replaying again, in serial order",
                            null,
                            null)));
    try (disk) {
      return CompletableFuture.supplyAsync(
              () -> verifier.verify(oracle), task -> metered.newThread(task).start())
          .join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof IllegalStateException || e.getCause() instanceof StoreException) {
        throw new VerifyException("History cannot be replayed: " + e.getCause().getMessage(), e);
      }
      throw e;
    }
  }
}
