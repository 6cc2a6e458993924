/** The commit role: admits, orders and executes writes, and serves the commit feed. */
package io.oxbow.commit;
