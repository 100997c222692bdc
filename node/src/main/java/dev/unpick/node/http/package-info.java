/** The HTTP API: who is asking, what they sent, and how replies and refusals are written. */
@NullMarked
package dev.unpick.node.http;

import org.jspecify.annotations.NullMarked;
