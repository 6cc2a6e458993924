# The storm on five machines

## Question

One machine cannot hold five 8-core members, nor give each a disk of its own. How long does the warehouse storm take on the full-size store, and which stage limits it, before and after each change of the members?
