package dev.unpick.replication.jraft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;

class CommitNewsTest {
  private static final long COMMITTED = 7;

  private final CommitNews news = new CommitNews();

  @Test
  void smallEntriesAreAppliedTogether() {
    for (int round = 0; round < 2; round++) {
      for (int entry = 1; entry < CommitNews.MAX_HELD_ENTRIES; entry++) {
        assertThat(heard(entry(100))).isZero();
      }
      assertThat(heard(entry(100))).isEqualTo(COMMITTED);
    }
  }

  @Test
  void heartbeatsAndLargeEntriesPassUnchanged() {
    assertThat(heard(heartbeat())).isEqualTo(COMMITTED);
    assertThat(heard(entry(CommitNews.MAX_HELD_BYTES))).isEqualTo(COMMITTED);
  }

  private long heard(AppendEntriesRequest.Builder request) {
    return news.ration(request.build()).getCommittedIndex();
  }

  private static AppendEntriesRequest.Builder entry(int bytes) {
    return heartbeat()
        .addEntries(EntryMeta.newBuilder().setTerm(1).setType(EntryType.ENTRY_TYPE_DATA))
        .setData(ByteString.copyFrom(new byte[bytes]));
  }

  private static AppendEntriesRequest.Builder heartbeat() {
    return AppendEntriesRequest.newBuilder()
        .setGroupId("group")
        .setServerId("a")
        .setPeerId("b")
        .setTerm(1)
        .setPrevLogTerm(1)
        .setPrevLogIndex(COMMITTED)
        .setCommittedIndex(COMMITTED);
  }
}
