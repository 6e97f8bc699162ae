# Assumptions about calls that stay

Each of these can lose money or stall a call, and each has a design that would close it. The designs were reasoned through for 0.7.0, and none was built. One more, [the JDK's hidden resend](bugs/jdk-resend-passes-for-unsent.md), was closed.

| assumption or stall | the design | why it was not built |
| --- | --- | --- |
| An action's result comes from its service. | Accept only a result whose stage derives from the effect's. | An action that copies the answer into a future of its own looks the same as one whose timer fills that future. The first is sound and would stall, after its effect. |
| A service with credentials has named its account. | Require a name of every service with a TLS context or blocking code. | A required name is as easily left unchanged as an absent one, and Skald can see neither a certificate in an `SSLContext` nor a library's login. |
| A webhook's event has an id. | Answer 500 to a delivery with none. | The delivery is made at run time, so no deploy can find it. A program that works would first learn of the rule by turning payments away. |
| Nobody forges a worker's answer over plain HTTP. | Sign answers. | Workers of 0.6.0, and those in other languages, sign nothing. While an unsigned answer is accepted, a forger need only leave the signature out. Requiring one stalls every such worker. |
| Under Helm, a missing key lifetime only warns. | Refuse to start. | A node that restarts on the build that it already ran would stop too. The calls are listed and are never repeated. |
| A plain decline stalls after a request crossed a close. | None. | The request may have been applied, and a plain refusal says nothing of it. |
| A hand-over from a foreign stage stalls. | A method that takes the effect's stage and a function. | It is new API, and mends only programs that are changed to use it. Those can already chain to the effect's stage. |

Only the sixth is a proof that no design exists. The third, fourth and fifth could be closed by a release that breaks programs on purpose, after one that warns.
