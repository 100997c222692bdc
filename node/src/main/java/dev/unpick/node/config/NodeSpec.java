package dev.unpick.node.config;

import java.nio.file.Path;

/**
 * One process.
 *
 * @param host where clients and other nodes reach it
 * @param listen the address that it binds
 * @param port for clients
 * @param peerPort for everything between nodes, Raft included
 * @param memoryMegabytes the most heap that its launcher gives it
 */
public record NodeSpec(
    String name,
    String host,
    String listen,
    int port,
    int peerPort,
    Path data,
    int memoryMegabytes) {}
