package dev.unpick.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.client.wire.Backups;
import dev.unpick.client.wire.ClusterStatus;
import dev.unpick.client.wire.Erasures;
import dev.unpick.client.wire.NodeList;
import dev.unpick.client.wire.Orders;
import dev.unpick.client.wire.Webhooks;
import dev.unpick.model.api.AuditEntry;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.AmendmentOrder;
import dev.unpick.model.view.Erasure;
import dev.unpick.model.view.ErasureCheck;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.RestoreStatus;
import java.net.URLEncoder;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Revocations, repairs and the cluster's health. Auditors may use the methods that only read. */
public final class Operator {
  private final UnpickClient client;
  private final String token;

  Operator(UnpickClient client, String token) {
    this.client = client;
    this.token = token;
  }

  /** Blocks the targets at once and starts drafting their repair. */
  public CompletableFuture<RepairView> revoke(Orders.Revoke order) {
    return post("/v1/revocations", order);
  }

  public CompletableFuture<RepairView> reinstate(String principal, String reason, boolean apply) {
    return reinstate(List.of(principal), reason, apply);
  }

  /** Reinstates those of the names that are revoked, in one repair. */
  public CompletableFuture<RepairView> reinstate(List<String> names, String reason, boolean apply) {
    return post("/v1/reinstatements", new Orders.Reinstate(null, names, reason, apply));
  }

  /** Lets a principal work again, and leaves its revoked work undone. */
  public CompletableFuture<RepairView> unblock(String principal, String reason) {
    return unblock(List.of(principal), reason);
  }

  /** Unblocks those of the names that are blocked, in one repair. */
  public CompletableFuture<RepairView> unblock(List<String> names, String reason) {
    return post("/v1/unblocks", new Orders.Unblock(null, names, reason));
  }

  /**
   * Begins or adds to a plan that undoes chosen actions or changes their input. It blocks nobody.
   */
  public CompletableFuture<RepairView> amend(AmendmentOrder order) {
    return post("/v1/amendments", order);
  }

  /** Plans the replay of a handler's actions with mended code. It blocks nobody. */
  public CompletableFuture<RepairView> patch(Orders.Patch order) {
    return post("/v1/patches", order);
  }

  /** The limit is the most outside effects that may be sent or compensated; null for any number. */
  public CompletableFuture<RepairView> apply(
      long repair, String reason, @Nullable Long outsideLimit) {
    return apply(
        repair,
        new Orders.Apply(
            reason, Objects.requireNonNullElse(outsideLimit, Control.Apply.NO_LIMIT), null));
  }

  public CompletableFuture<RepairView> apply(long repair, Orders.Apply approval) {
    return post("/v1/repairs/" + repair + "/apply", approval);
  }

  public CompletableFuture<RepairView> discard(long repair, String reason) {
    return discard(repair, new Orders.Discard(reason, null));
  }

  public CompletableFuture<RepairView> discard(long repair, Orders.Discard order) {
    return post("/v1/repairs/" + repair + "/discard", order);
  }

  /** Withholds an approved repair's outside effects, and takes back what it has published. */
  public CompletableFuture<RepairView> stop(long repair, String reason) {
    return post("/v1/repairs/" + repair + "/stop", new Orders.Stop(reason));
  }

  public CompletableFuture<RepairView> show(long repair) {
    return client.call(token, "GET", "/v1/repairs/" + repair, null, RepairView.class);
  }

  /** The repairs with ids below {@code before}, newest first. Start at {@link Long#MAX_VALUE}. */
  public CompletableFuture<List<RepairView>> list(long before, int limit) {
    return client
        .call(
            token,
            "GET",
            "/v1/repairs?before=" + before + "&limit=" + limit,
            null,
            Orders.Listing.class)
        .thenApply(Orders.Listing::repairs);
  }

  /** Tokens made, and orders about replicas, with numbers below {@code before}, newest first. */
  public CompletableFuture<List<AuditEntry>> audit(long before, int limit) {
    return client
        .call(
            token,
            "GET",
            "/v1/audit?before=" + before + "&limit=" + limit,
            null,
            Orders.Audit.class)
        .thenApply(Orders.Audit::entries);
  }

  /** Records that a token was made. The record holds its claims, and not the token. */
  public CompletableFuture<AuditEntry> noteToken(String made, String reason) {
    return noteTokens(List.of(made), reason);
  }

  /** Makes an entry for each, and gives the last. */
  public CompletableFuture<AuditEntry> noteTokens(List<String> made, String reason) {
    return client.call(
        token,
        "POST",
        "/v1/audit/tokens",
        new Orders.NoteToken(null, made, reason),
        AuditEntry.class);
  }

  public CompletableFuture<AuditEntry> noteVerification(long repair, Orders.NoteVerification note) {
    return client.call(
        token, "POST", "/v1/repairs/" + repair + "/verifications", note, AuditEntry.class);
  }

  /** Nothing takes it back. The answer comes once the order is stored. */
  public CompletableFuture<Erasure> erase(Erasures.Erase order) {
    return client.call(token, "POST", "/v1/erasures", order, Erasure.class);
  }

  /** What the order would drop. It changes nothing. */
  public CompletableFuture<ErasureCheck> checkErasure(Erasures.Erase order) {
    return client.call(token, "POST", "/v1/erasures/check", order, ErasureCheck.class);
  }

  public CompletableFuture<Erasures.Listing> erasures(long beforeId, int limit) {
    String path = "/v1/erasures?before=" + beforeId + "&limit=" + limit;
    return client.call(token, "GET", path, null, Erasures.Listing.class);
  }

  public CompletableFuture<Webhooks.Added> addWebhook(Webhooks.Add order) {
    return client.call(token, "POST", "/v1/webhooks", order, Webhooks.Added.class);
  }

  public CompletableFuture<Webhooks.Listing> removeWebhook(String name, String reason) {
    return client.call(
        token,
        "POST",
        "/v1/webhooks/" + URLEncoder.encode(name, UTF_8) + "/remove",
        new Webhooks.Remove(reason),
        Webhooks.Listing.class);
  }

  public CompletableFuture<Webhooks.Listing> webhooks() {
    return client.call(token, "GET", "/v1/webhooks", null, Webhooks.Listing.class);
  }

  public CompletableFuture<Backups.Status> backup() {
    return client.call(token, "GET", "/v1/backup", null, Backups.Status.class);
  }

  public CompletableFuture<RestoreStatus> lastRestore() {
    return client.call(token, "GET", "/v1/restore", null, RestoreStatus.class);
  }

  /** The outside effects that may have left in what the last restore has lost. */
  public CompletableFuture<Page<RestoreStatus.OpenEffect>> effectsOpenAtRestore(Paging paging) {
    String cursor =
        paging.cursor() == null ? "" : "&cursor=" + URLEncoder.encode(paging.cursor(), UTF_8);
    return client
        .call(
            token,
            "GET",
            "/v1/restore/effects?limit=" + paging.limit() + cursor,
            null,
            Backups.OpenEffects.class)
        .thenApply(page -> new Page<>(page.items(), page.next()));
  }

  public CompletableFuture<RestoreStatus> releaseRestore(Backups.Release order) {
    return client.call(token, "POST", "/v1/restore/release", order, RestoreStatus.class);
  }

  public CompletableFuture<ClusterStatus> status() {
    return client.call(token, "GET", "/v1/status", null, ClusterStatus.class);
  }

  public CompletableFuture<NodeList> nodes() {
    return client.call(token, "GET", "/v1/nodes", null, NodeList.class);
  }

  /** Has the cluster move every replica off a node. {@link #nodes} shows how far that has got. */
  public CompletableFuture<NodeList> drainNode(String node, String reason) {
    return orderNode(node, "drain", reason);
  }

  public CompletableFuture<NodeList> undrainNode(String node, String reason) {
    return orderNode(node, "undrain", reason);
  }

  /** Drains a node, and then takes it out of the cluster. */
  public CompletableFuture<NodeList> removeNode(String node, String reason) {
    return orderNode(node, "remove", reason);
  }

  public CompletableFuture<Orders.Joined> joinNode(String node, Orders.Join order) {
    return client.call(token, "POST", nodePath(node, "join"), order, Orders.Joined.class);
  }

  public CompletableFuture<Orders.Uploaded> upload(Orders.Upload piece) {
    return client.call(token, "POST", "/v1/deployments/upload", piece, Orders.Uploaded.class);
  }

  public CompletableFuture<NodeList> deploy(Orders.Deploy order) {
    return client.call(token, "POST", "/v1/deployments", order, NodeList.class);
  }

  /** Has all nodes check another build, and switch. {@link #nodes} shows how far that has got. */
  public CompletableFuture<NodeList> upgrade(String build, String reason) {
    return client.call(
        token, "POST", "/v1/upgrades", new Orders.Upgrade(build, reason), NodeList.class);
  }

  public CompletableFuture<NodeList> cancelUpgrade(String reason) {
    return client.call(
        token, "POST", "/v1/upgrades/cancel", new Orders.Move(reason), NodeList.class);
  }

  private CompletableFuture<NodeList> orderNode(String node, String verb, String reason) {
    return client.call(
        token, "POST", nodePath(node, verb), new Orders.Move(reason), NodeList.class);
  }

  private static String nodePath(String node, String verb) {
    return "/v1/nodes/" + URLEncoder.encode(node, UTF_8) + "/" + verb;
  }

  private CompletableFuture<RepairView> post(String path, Object order) {
    return client.call(token, "POST", path, order, RepairView.class);
  }
}
