# An answer in Brotli stalled a call that had asked for no coding

**Found by** a review of the known bugs.

**Cause.** Skald decodes only `gzip` and `deflate`, and sent no `Accept-Encoding`. We took that for asking for no coding, but in HTTP it allows any.

**Fix.** A request says `Accept-Encoding: identity`, unless its action gives that header. It is added as the request leaves, so no saved request changes.

**Rejected.** Decoders would add two libraries to every application. Asking for `gzip` would have servers compress small answers, which costs both sides time.

**Cost.** 27 bytes for each request on HTTP/1.1. A server that ignores the header still stalls its calls, with a reason that names the mend.

**Test.** `HttpCallerTest`, which compares a request's bytes. No real server that compresses unasked was tried.
