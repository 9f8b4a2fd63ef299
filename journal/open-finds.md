# Finds that have no test yet

Not diagnosed:

- At 4c0c8a6, with six large tests at once on 8 cores, the ring of 4,096 ranks got its verdict after 14.6 s instead of 10. It passed in a later run.
