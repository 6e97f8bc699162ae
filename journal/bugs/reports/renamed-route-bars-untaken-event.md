# After a route's renaming, a payment that nobody took gets 409

Found by an independent tester. It is a regression since release 0.4.0.

**Harm.** A payment is never credited. The provider gets 409 at every try, though no receiver has taken the event.

**Promise.** `webhooks.md`: you may rename the route or a handler, or send such events elsewhere, and should rename a route in a deploy of its own. The check does that. The page does say that another delivery under a former route's id gets 409, so at least its advice falls short.

**Trigger.** An event fails, and the provider keeps trying it. One deploy renames the route. Any later one changes that event's delivery, as by mending the key that made it fail.

**Cause.** `Courier.open` answers 409 if the round's route and messages differ, without asking whether any offer was taken. A try under the new name with the same delivery leaves the old name in the round.
