/** Public types of the HTTP API, shared by the server and the Java client. */
package io.oxbow.api;
