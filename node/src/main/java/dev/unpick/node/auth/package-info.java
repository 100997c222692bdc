/** Who is asking and what they may do: keys, tokens, roles, signed receipts and certificates. */
@NullMarked
package dev.unpick.node.auth;

import org.jspecify.annotations.NullMarked;
