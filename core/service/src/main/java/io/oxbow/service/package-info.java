/** The requests that both node roles answer, and the session token. */
package io.oxbow.service;
