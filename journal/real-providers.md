# What real payment providers assume

## The problem

Until 0.3.0 every test's provider followed Skald's own assumptions. A review compared them with the documentation of Stripe, Adyen and PayPal, and each broke one:

| assumption | who breaks it | harm |
| --- | --- | --- |
| The key goes in `Idempotency-Key`. | PayPal reads `PayPal-Request-Id`, and duplicates a request without it. | Every retry can charge again. |
| A key lasts 24 hours. | PayPal keeps one for 6 hours in Orders, and 3 in Vault. | A retry after an outage charges again. |
| Any host of a service knows a key. | Adyen does not check keys across regions. | A failover charges again. |
| A failure that is stored, with no charge to be seen, is final. | Stripe may complete a charge after a stored 500. | The manual's own advice, a new key, charges again. |

Nothing here was tried against a real provider. The facts are from their documentation, and the recipes run against mocks written from it.

## Declaring it

`KeyPolicy` has one field for each row above.

- **Making the header and the lifetime required** would have broken every program, though most services read the usual header. The default lifetime fell to 3 hours instead.
  Too short a lifetime only stops a call where an operator sees it, and declaring the true one sets it going again.
- **Adyen's lifetime** is 31 days in older copies of its page, and 7 in newer ones. The preset takes 7.
- **Late effects are off by default.** With them on, an operator could not restart any call in doubt at an undeclared service without a deploy, not even after an outage of three hours.
  The price is that Stripe must be declared. The command's help and the console's choice both name it.

## Making a call again

`--repeat` used to make a new key. That lost the key across a restore, and was Stripe's trap. It now keeps the key, and `--new-key` is separate.

**The first idea was to refuse only `--new-key` for Stripe. That is not enough.** Stripe drops a key after a day, so `--repeat` of an old call is a new key in all but name. So is a repeat
that forgets its saved host. The rule is therefore about the call: once an attempt has failed in doubt at a service with late effects, the call is never made afresh. `skald retry` still sends it as it is.
This also bars a new key for a refund that Stripe has refused for good, which would be safe. A call's row does not say that its last refusal was final, and such a refund can be made by hand.

**The second idea was that a repeat clears the call's doubt,** as a new key does. But the doubt's date is the key's age, and a service may count a key's life from when it first saw it. A repeat in the
twentieth hour would then be retried for 21 more, past the key's end. So a key that the service may still have keeps its date. One that is already too old starts again, on the operator's word, or no
such call could ever be sent. The price: a plain `Refusal` of a repeated call is still not believed, and the operator must resolve it once more.

## The console asks, and decides nothing

"Make the call again" reported success on a saga that was being undone: the call was no longer in doubt, so the saga dropped it. Hiding that choice by the saga's status would have put a second copy of the rules in JavaScript.
`Choice.whyNot` now serves both `resolve` and the route from which the console takes its choices. They are not in the list of stalled work, since each needs the call's row, of up to 1 MiB, and that list is read every second.
