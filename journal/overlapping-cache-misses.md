# Overlapping cache misses

A saga waits milliseconds between its turns, by when it has left the processor's cache. So the inbox decodes up to 32 messages at once, and short loops read what they will need. The misses of one loop overlap.
