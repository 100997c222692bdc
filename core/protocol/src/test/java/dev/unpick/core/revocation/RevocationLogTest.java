package dev.unpick.core.revocation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.state.Staging;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Tables;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** The groups of one process share what their logs say, but only where the logs are the same. */
final class RevocationLogTest {
  private static final class Group {
    final MemoryStore store = new MemoryStore();
    final Staging staging = new Staging(store, 1, 16);
    final RevocationLog log = new RevocationLog(staging);

    void copy(Group source, long through) {
      log.take(
          source.log.after(log.version()).stream().filter(it -> it.version() <= through).toList());
    }

    RevocationLog reopened() {
      store.apply(Objects.requireNonNull(staging.seal()));
      return new RevocationLog(new Staging(store, 2, 16));
    }
  }

  private final Group coordinator = new Group();
  private final Group partition = new Group();

  @Test
  void groupsThatTakeTheSameChangesHoldOneCopy() {
    block(20);
    partition.copy(coordinator, 20);

    assertThat(partition.log.current()).isSameAs(coordinator.log.current());
    assertThat(partition.reopened().current()).isSameAs(coordinator.log.current());
  }

  @Test
  void aGroupThatIsBehindKnowsOnlyItsOwnChanges() {
    block(20);
    partition.copy(coordinator, 19);
    RevocationLog behind = partition.reopened();

    assertThat(behind.blocked()).hasSize(19).doesNotContain("agent-20");
    assertThat(behind.current().of("agent-3")).isSameAs(coordinator.log.current().of("agent-3"));
  }

  @Test
  void logsWithOneDigestAndOtherRangesShareNothing() {
    coordinator.log.append(List.of(revokedSince(5)));
    partition.log.append(List.of(revokedSince(6)));

    assertThat(partition.log.digest()).isEqualTo(coordinator.log.digest());
    assertThat(coordinator.reopened().current().of("bot")).isEqualTo(revokedSince(5));
    assertThat(partition.reopened().current().of("bot")).isEqualTo(revokedSince(6));
  }

  @Test
  void aWholeChangeMakesLogsOfDifferentPastsShareAgain() {
    block(3);
    partition.log.append(List.of(revokedSince(5)));
    long lost = partition.log.digest();
    coordinator.log.replaceAll(1, List.of(), Set.of(), Set.of());
    partition.copy(coordinator, 4);
    RevocationLog reopened = partition.reopened();

    assertThat(reopened.current()).isSameAs(coordinator.log.current());
    assertThat(reopened.hasHad(lost)).isTrue();
    assertThat(reopened.hasHad(coordinator.log.digest())).isTrue();
    assertThat(coordinator.log.hasHad(lost)).isFalse();
  }

  @Test
  void aLogThatAnEarlierReleaseStoredOpensWholeAndIsShared() {
    block(20);
    Batch all = Objects.requireNonNull(coordinator.staging.seal());
    var puts = all.puts().stream().filter(it -> it.key()[0] != Tables.Meta.REVOCATION_MARKS);
    var store = new MemoryStore();
    store.apply(new Batch(all.id(), all.follows(), puts.toList(), List.of(), List.of(), 0));

    assertThat(new RevocationLog(new Staging(store, 2, 16)).current())
        .isSameAs(coordinator.log.current());
  }

  @Test
  void anOrdersClocksAreKeptInTheirSmallForm() {
    var cuts = Map.of(300, 7L, 2, 9L);
    var ranged = new Ruling.Revoke("bot", 5, 6, null, cuts, null, null, null, null);
    var inForce = List.of(new PrincipalState.InForce(1, ranged));
    coordinator.log.append(List.of(new PrincipalState("bot", 1, 1, inForce)));
    Ruling.Revoke kept = coordinator.log.current().of("bot").revocations().getFirst();

    assertThat(kept).isEqualTo(ranged).hasSameHashCodeAs(ranged);
    assertThat(kept.cuts()).isInstanceOf(PartitionClocks.class).doesNotContainKey(3);
  }

  private void block(int names) {
    for (int name = 1; name <= names; name++) {
      coordinator.log.append(List.of(new PrincipalState("agent-" + name, name, 1, List.of())));
    }
  }

  private static PrincipalState revokedSince(long micros) {
    var inForce = new PrincipalState.InForce(1, new Ruling.Revoke("bot", micros, Long.MAX_VALUE));
    return new PrincipalState("bot", 1, 1, List.of(inForce));
  }
}
