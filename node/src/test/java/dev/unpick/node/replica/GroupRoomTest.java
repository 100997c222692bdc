package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.DiskRoom;
import dev.unpick.core.topology.NodeReport;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupRoomTest {
  private static final List<String> MEMBERS = List.of("a", "b", "c");
  private static final long MIB = 1 << 20;
  private static final long AMPLE = 50_000;

  private final GroupRoom leader = node("a", AMPLE);

  private static GroupRoom node(String name, long freeMiB) {
    return new GroupRoom(name, () -> new NodeReport.Disk(1L << 40, freeMiB * MIB, false, false), 0);
  }

  private void hear(String peer, long freeMiB) {
    var out = new Encoder();
    node(peer, freeMiB).tell(out);
    leader.heard(peer, new Decoder(out.toBytes()));
  }

  @Test
  void aLeaderWithRoomRefusesWritesThatOnlyFullDisksCouldCommit() {
    hear("b", 200);
    hear("c", 300);
    assertThat(leader.of(MEMBERS).shortage()).isNull();

    hear("c", 250);
    assertThat(leader.of(MEMBERS).shortage()).isEqualTo("The disk of c has under 256 MiB free");
  }

  @Test
  void alsoIfTheFollowerWithRoomIsDown() {
    hear("c", AMPLE);
    for (int round = 0; round < 6; round++) {
      hear("b", 200);
      assertThat(leader.of(MEMBERS).shortage()).isNull();
      leader.keepUp();
    }
    assertThat(leader.of(MEMBERS).shortage()).contains("disk of b");
  }

  /** Three leaders would each propose 100 MiB a second, and a disk stores that three times. */
  @ParameterizedTest
  @ValueSource(longs = {250, 400, 2000, 5000})
  void aLargeRepairStopsInsideTheReserve_thoughNewsOfTheDiskIsLate(long startMiB) {
    int hundredthsLate = 200;
    long[] free = new long[30_000];
    free[0] = startMiB;
    for (int now = 1; now < free.length; now++) {
      long heard = free[Math.max(0, now - hundredthsLate)];
      hear("b", heard);
      GroupRoom.Tightest disk = leader.of(MEMBERS);
      boolean works = leader.forBackground(disk, now * 10_000_000L) == DiskRoom.ENOUGH;
      if (works) {
        leader.spent(disk, MIB, now * 10_000_000L);
      }
      free[now] = Math.max(0, free[now - 1] - (works ? 3 * 3 : 0));
    }
    assertThat(free[free.length - 1]).isBetween(100L, 200L);
    assertThat(leader.forBackground(leader.of(MEMBERS), Long.MAX_VALUE / 2))
        .isEqualTo(DiskRoom.NONE);
  }

  @Test
  void aDiskWithRoomHoldsNothingBack() {
    hear("b", AMPLE);
    GroupRoom.Tightest disk = leader.of(MEMBERS);
    leader.spent(disk, 1000 * MIB, 0);
    assertThat(leader.forBackground(disk, 0)).isEqualTo(DiskRoom.ENOUGH);
  }
}
