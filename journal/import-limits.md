# Import limits that release 0.2.0 did not have

A review (by a model) found the manual's promises about imports narrower than those of release 0.2.0. These are the differences between the two manuals, and one that neither stated.

| Limit | Outcome |
| --- | --- |
| A dock's day of over about 500 entries | [Removed](bug-full-dock-day-import.md) |
| A stock key of over 504 bytes | [Removed](bug-long-stock-key-rejected.md) |
| An edited export stops at its own rows | [Removed](bug-edited-stock-export-stops.md) |
| 64 KiB of observations in a site's write | Nothing is refused. The other records are replaced, as all were in release 0.2.0, and are now listed |
| 262,144 index entries in a write | It stays, since larger writes [ended all members](bug-index-entries-exhaust-members.md). No chunk of `oxbow import` reaches it |
| 1,024 expiring reservations in a write | It stays. Release 0.2.0 took more, but they [never expired](bug-reservation-never-expires.md). No chunk of `oxbow import` reaches it |
| An import that an earlier release began and converted differently is refused | It stays: [resuming it](bug-import-restarts-after-upgrade.md) would read one file by two sets of rules, and starting again repeats its calls |
| Deleting most bookings of a very full day in one write | [Removed, except with long ids](bug-docks-exceed-write-limits.md) |
