package dev.unpick.client;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One read, or a bundle of several, for which the cluster gives a receipt when one is needed. */
final class Cited {
  private static final int BUNDLES_CHARS = 128;

  /** Of its latest read. */
  final Instant at;

  final int chars;
  final boolean isBundle;

  /** Empty once there is a receipt. */
  private List<Cited> members;

  private @Nullable CompletableFuture<String> receipt;

  Cited(String receipt) {
    this.receipt = CompletableFuture.completedFuture(receipt);
    at = Instant.now();
    chars = receipt.length();
    isBundle = false;
    members = List.of();
  }

  Cited(List<Cited> members) {
    this.members = members;
    at = members.stream().map(it -> it.at).max(Comparator.naturalOrder()).orElseThrow();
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

  private synchronized CompletableFuture<String> receipt(
      Function<List<String>, CompletableFuture<String>> bundler) {
    if (receipt == null || receipt.isCompletedExceptionally()) {
      receipt = receipts(members, bundler).thenCompose(bundler);
    } else if (receipt.isDone()) {
      members = List.of();
    }
    return receipt;
  }

  /** Those that stand for it now. */
  synchronized Stream<String> known() {
    return receipt != null && receipt.state() == CompletableFuture.State.SUCCESS
        ? Stream.of(receipt.join())
        : members.stream().flatMap(Cited::known);
  }
}
