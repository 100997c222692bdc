/** One node's part in switching a whole cluster to another build of Unpick. */
@NullMarked
package dev.unpick.node.upgrade;

import org.jspecify.annotations.NullMarked;
