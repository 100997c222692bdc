package dev.unpick.client;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One read, or a bundle of several, for which the cluster gives a receipt when one is needed. */
final class Cited {
  private static final int BUNDLES_CHARS = 128;

  final Instant at;

  /** What to read again before it may go, if it is stale. */
  final Set<Object> sources;

  final int chars;
  final boolean isBundle;

  /** Empty once there is a receipt. */
  private List<Cited> members;

  private @Nullable CompletableFuture<String> receipt;

  Cited(String receipt, Set<Object> sources, Instant at, boolean isBundle) {
    this.receipt = CompletableFuture.completedFuture(receipt);
    this.sources = sources;
    this.at = at;
    chars = receipt.length();
    this.isBundle = isBundle;
    members = List.of();
  }

  Cited(List<Cited> members, Instant at) {
    this.members = members;
    this.at = at;
    sources = members.stream().flatMap(it -> it.sources.stream()).collect(Collectors.toSet());
    chars = BUNDLES_CHARS;
    isBundle = true;
  }

  /** The function has the cluster bundle some receipts. What it fails to do is asked again. */
  static CompletableFuture<List<String>> receipts(
      List<Cited> all, Function<List<String>, CompletableFuture<String>> bundler) {
    List<CompletableFuture<String>> each = all.stream().map(it -> it.receipt(bundler)).toList();
    return CompletableFuture.allOf(each.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> each.stream().map(CompletableFuture::join).toList());
  }

  private CompletableFuture<String> receipt(
      Function<List<String>, CompletableFuture<String>> bundler) {
    // The bundler takes its session's lock, so it starts only once this one is free.
    var start = new CompletableFuture<Boolean>();
    CompletableFuture<String> result;
    synchronized (this) {
      if (receipt == null || receipt.isCompletedExceptionally()) {
        List<Cited> all = members;
        receipt = start.thenCompose(_ -> receipts(all, bundler)).thenCompose(bundler);
      } else if (receipt.state() == CompletableFuture.State.SUCCESS) {
        members = List.of();
      }
      result = receipt;
    }
    start.complete(true);
    return result;
  }

  /** Those that stand for it now. */
  Stream<String> known() {
    return parts().map(Cited::text);
  }

  /** Only for one of {@link #parts}. */
  synchronized String text() {
    return Objects.requireNonNull(receipt).join();
  }

  /** Itself, or its members while it has no receipt. */
  synchronized Stream<Cited> parts() {
    return receipt != null && receipt.state() == CompletableFuture.State.SUCCESS
        ? Stream.of(this)
        : members.stream().flatMap(Cited::parts);
  }
}
