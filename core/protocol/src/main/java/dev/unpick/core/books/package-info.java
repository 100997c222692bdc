/**
 * The copies of the coordinator's books that partitions keep, and from which a resumed coordinator
 * gets them back. See journal/pages.md.
 */
@NullMarked
package dev.unpick.core.books;

import org.jspecify.annotations.NullMarked;
