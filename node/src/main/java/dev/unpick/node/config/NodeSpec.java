package dev.unpick.node.config;

import static dev.unpick.node.config.ClusterFile.check;

import dev.unpick.model.topology.Member;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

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
  private static final int LEAST_MEGABYTES = 64;
  private static final Pattern MEMORY = Pattern.compile("(\\d{1,6})([mMgG])");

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

  /** Reads a node's {@code memory}. */
  public static int megabytes(String name, String text) {
    Matcher size = MEMORY.matcher(text);
    check(size.matches(), "the memory of %s must be such as 512m or 2g, not \"%s\"", name, text);
    int megabytes =
        Integer.parseInt(size.group(1)) * (size.group(2).equalsIgnoreCase("g") ? 1024 : 1);
    check(
        megabytes >= LEAST_MEGABYTES,
        "the memory of %s must be %dm or more",
        name,
        LEAST_MEGABYTES);
    return megabytes;
  }
}
