/** The Java client: it routes, batches, retries and cites receipts. */
@NullMarked
package dev.unpick.client;

import org.jspecify.annotations.NullMarked;
