package dev.unpick.node.config;

import java.nio.file.Path;

/**
 * A node's TLS material, as PEM. Its certificate serves both as a server's and as a client's.
 *
 * @param authority the certificate that signed every node's
 * @param key unencrypted PKCS #8
 */
public record TlsFiles(Path authority, Path certificate, Path key) {}
