/** {@code admin revert}: plans the compensation of committed writes, and commits it. */
package io.oxbow.commit.revert;
