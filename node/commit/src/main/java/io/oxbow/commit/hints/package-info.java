/** Carries hints between the members, and holds them until their blocks are ordered. */
package io.oxbow.commit.hints;
