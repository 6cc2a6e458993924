# Where the storm's time goes

## Question

At full size, how far is the heal from what the hardware allows, and do the members compute, send or wait? One machine cannot say, since its five members share their cores and one disk.
