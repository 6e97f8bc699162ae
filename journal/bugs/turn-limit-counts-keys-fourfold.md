# A turn met its limit of 4 MiB at 1.8 MB

An independent tester (a model) sent 10,000 events of 111 bytes between objects whose keys were UUIDs. The turn failed, and its error gave no size.

**Cause.** Every effect was charged four times its key and its object's address. Only a schedule that replaces another writes that much.

**Fix.** An effect counts its values, its key and its object's key, once each. The manual says so, and the error gives the count and the bytes.

The worst turn is now 10,000 replaced schedules with long names. By counting, it writes about 20 MB, which fits in a frame of 32 MiB. Leaving the object's key out
of the count would have been simpler to state, but would allow 40 MB.

**Cost.** Such a turn makes a larger log entry than was possible before. No turn that fitted fails now.

**Test.** `TurnLimitTest`, which also runs that worst turn through a restart.
