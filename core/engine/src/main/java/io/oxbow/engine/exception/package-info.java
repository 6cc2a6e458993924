/** The records of exception lists, and the rules for the retry of an exception. */
package io.oxbow.engine.exception;
