/** The JSON that the server and its clients share. */
@NullMarked
package dev.unpick.client.wire;

import org.jspecify.annotations.NullMarked;
