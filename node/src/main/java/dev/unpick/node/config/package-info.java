/** The cluster file: what it may say, and the nodes and groups that follow from it. */
@NullMarked
package dev.unpick.node.config;

import org.jspecify.annotations.NullMarked;
