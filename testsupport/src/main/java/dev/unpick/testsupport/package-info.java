/** What Unpick's own tests share. It is not distributed. */
@NullMarked
package dev.unpick.testsupport;

import org.jspecify.annotations.NullMarked;
