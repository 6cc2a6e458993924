/** What a witness's process adds to the role: its HTTP service, and the fleet's revocations. */
package io.oxbow.server.witness;
