package io.oxbow.service;

/**
 * The last write of one site in a {@link ChangeWindow}.
 *
 * @param procedure empty for an inline write
 */
public record SiteChange(String site, String procedure, long csn) {}
