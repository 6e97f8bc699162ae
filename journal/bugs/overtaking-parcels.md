# A channel might never catch up while frames were reordered

The simulation found it. After a stall in the overload tests, a channel sent hundreds of small parcels at once and never caught up. Those tests were
then changed to keep links in order.

**Cause.** The inbox dropped every parcel that had overtaken another. Each burst that was sent again was reordered again, and only its first one or
two were kept. Real frames overtake each other when a relay takes over from a link.

**Fix.** The inbox keeps up to 4 MiB of early parcels for each lane, and takes them once the gap is filled. It still asks for a gap that stays.

**Cost.** That memory, only while there is a gap.

**Test.** `ChannelTest.aBacklogGetsThroughALinkThatReversesEveryBurst`. `AdmissionTest` and `Overloads` let frames overtake again.
