/** Where a backup is kept: a folder, or a bucket of an S3-compatible store. */
@NullMarked
package dev.unpick.backup.objects;

import org.jspecify.annotations.NullMarked;
