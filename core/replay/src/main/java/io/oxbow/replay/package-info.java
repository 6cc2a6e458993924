/** The tentative view: rollback and replay of the tail over the committed prefix. */
package io.oxbow.replay;
