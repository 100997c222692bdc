/** The Model Context Protocol endpoint: reads, edits, handlers and decisions as tools. */
@NullMarked
package dev.unpick.node.mcp;

import org.jspecify.annotations.NullMarked;
