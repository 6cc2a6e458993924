/** A member's committed state: the store, the cache above it, and consistent views of both. */
package io.oxbow.commit.state;
