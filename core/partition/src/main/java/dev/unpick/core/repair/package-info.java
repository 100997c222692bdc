/**
 * The part of a repair that runs on the partition's thread. It queues visits by key, hands them to
 * jobs, and merges what those return. Drafts stay private until they are final.
 */
@NullMarked
package dev.unpick.core.repair;

import org.jspecify.annotations.NullMarked;
