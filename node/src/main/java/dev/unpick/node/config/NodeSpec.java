package dev.unpick.node.config;

import dev.unpick.model.topology.Member;
import java.nio.file.Path;

/**
 * One process.
 *
 * @param host where clients and other nodes reach it
 * @param listen the address that it binds
 * @param port for clients
 * @param peerPort for everything between nodes, Raft included
 * @param memoryMegabytes the most heap that its launcher gives it
 * @param zone empty if it has none
 * @param dedicated whether it is a process for one replica
 * @param joined whether it came by {@code unpick node join}, so that no other machine's file lists
 *     it
 */
public record NodeSpec(
    String name,
    String host,
    String listen,
    int port,
    int peerPort,
    Path data,
    int memoryMegabytes,
    String zone,
    boolean dedicated,
    boolean joined) {

  public NodeSpec(
      String name,
      String host,
      String listen,
      int port,
      int peerPort,
      Path data,
      int memoryMegabytes) {
    this(name, host, listen, port, peerPort, data, memoryMegabytes, "", false, false);
  }

  /** One that this machine's file does not list. Its folder and its memory are not known. */
  static NodeSpec of(Member member) {
    return new NodeSpec(
        member.name(),
        member.host(),
        member.host(),
        member.port(),
        member.peerPort(),
        Path.of(""),
        0,
        member.zone(),
        member.dedicated(),
        member.origin() == Member.Origin.JOINED);
  }

  public Member asMember() {
    return new Member(
        name,
        host,
        port,
        peerPort,
        zone,
        dedicated,
        joined ? Member.Origin.JOINED : Member.Origin.FILE,
        Member.State.ACTIVE);
  }
}
