/** What clients sent and received, as events, and the file format that stores them. */
package io.oxbow.checker.history;
