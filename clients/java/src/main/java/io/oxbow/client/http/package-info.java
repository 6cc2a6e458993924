/**
 * The HTTP form of the core's requests and responses, for any HTTP library. Not for applications.
 */
package io.oxbow.client.http;
