package dev.unpick.replication.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotResponse;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RefillsTest {
  private static final long SNAPSHOT = 40;
  private static final InvokeCallback JRAFT = (_, _) -> {};

  private final List<String> done = new ArrayList<>();
  private final Refills refills = new Refills(() -> done.add("verify"), () -> done.add("snapshot"));

  @Test
  void aFollowerThatWentOnFromASnapshotIsRefilledFromItAgain() {
    acceptSnapshot();
    answerAppend(SNAPSHOT, true);
    acceptSnapshot();

    assertThat(done).isEmpty();
  }

  @Test
  void aFollowerThatMatchesOnlyHeartbeatsGetsANewSnapshot() {
    acceptSnapshot();
    answerAppend(SNAPSHOT, false);
    answerAppend(0, true);
    acceptSnapshot();

    assertThat(done).containsExactly("snapshot");
  }

  @Test
  void appendsAfterARefillAreNotWatched() {
    acceptSnapshot();
    answerAppend(SNAPSHOT, true);

    assertThat(refills.watch("b", appendAfter(SNAPSHOT + 1), JRAFT)).isSameAs(JRAFT);
  }

  private void acceptSnapshot() {
    var meta = SnapshotMeta.newBuilder().setLastIncludedTerm(1).setLastIncludedIndex(SNAPSHOT);
    refills
        .watch("b", InstallSnapshotRequest.newBuilder().setMeta(meta).buildPartial(), JRAFT)
        .complete(InstallSnapshotResponse.newBuilder().setSuccess(true).buildPartial(), null);
  }

  private void answerAppend(long previousIndex, boolean matches) {
    refills
        .watch("b", appendAfter(previousIndex), JRAFT)
        .complete(AppendEntriesResponse.newBuilder().setSuccess(matches).buildPartial(), null);
  }

  private static AppendEntriesRequest appendAfter(long index) {
    return AppendEntriesRequest.newBuilder().setPrevLogIndex(index).buildPartial();
  }
}
