/** The client requests that a commit node answers. */
package io.oxbow.commit.requests;
