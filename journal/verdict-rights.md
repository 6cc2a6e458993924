# Read rights on verdicts

## Problem

On 0.1.0, a token for site-002 asked site-002 for a verdict that the same principal had got at site-001. The answer was
"stock/P has 4321 available in site-001", a partition that site-002 may not read. The query from the site named the principal without proof.

## Options

1. **Refuse every look-up of another site's verdict.** Not built: a carried scanner's outbox would never drain.
2. **Withhold the details unless the token is valid at the accepting site.** Built first, because it needs no format change. The guess was that
   scanners that move have a token for all their sites. Torture's roaming scanners have one token for each site, and a run had 4,963 violations:
   they no longer learned what they were granted in `global`, which every site reads.
3. **Record the partitions in the verdict.** Chosen. A 30 s torture run then had 39 violations. Those that it printed were all of carried devices that read a result from
   one site's own partition with a token for another site only, which is the leak itself. Those devices now have a token for every site, the checker is unchanged, and the same seed has none.

A run of verdicts spells out each distinct list once, and afterwards uses six spare bits of the outcome's byte. The effect on commit throughput was not measured.

## Two paths that are easy to miss

- A binding conflict reads nothing at the commit group, but repeats its site's reason. Its partitions come from its arguments.
- A retry at another site copies the first verdict into that site's partition. A procedure that computes its partition from `site()` passes
  the argument check there, so the copy is withheld as well.

## Proof of the principal

The site forwards the client's bearer token, and the commit node verifies it with the cache that it uses for HTTP. Trusting the site to state the token's
audience would have left a compromised node able to read everything. Only session queries carry the token.
