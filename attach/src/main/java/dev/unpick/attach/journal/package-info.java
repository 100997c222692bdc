/** The record of a database's transactions, which is kept in that database. */
@NullMarked
package dev.unpick.attach.journal;

import org.jspecify.annotations.NullMarked;
