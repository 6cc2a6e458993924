/** What protocol logic gets injected: clock, threads, random source and network. */
package io.oxbow.runtime;
