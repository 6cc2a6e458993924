# The storm after the fixes of release 0.8.0

## Question

Release 0.8.0 has a second member confirm every record that a hint or a supplied value relies on. On one overloaded machine that tripled the group's reads. What does it cost when each member has its own disk and 8 cores, and what brings the heal toward 68 s?
One machine cannot say, since its members share their cores and one disk. The smallest cluster that can is that of [storm-runs.md](storm-runs.md#method): five members, a driver and three witnesses, taken as they come.
