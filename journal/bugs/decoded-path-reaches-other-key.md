# Behind a proxy that decodes paths, a key reached another object

**Found by** two independent testers. Behind nginx with a stripped prefix, the key `x/../bob` read the state of `bob`.

**Cause.** The proxy decodes `%2F`, and then resolves the dots. The node can't tell from the path alone.

**Fix.** The three clients, the commands and the console repeat an escaped path in `Skald-Path`, and the node refuses a request whose path differs. Refusing such keys in the clients would have cut off objects that exist.

**Cost.** A look for one header. Such keys fail behind such a proxy.

**Tests.** `test_a_path_that_is_decoded_reaches_no_other_key`, in `clients/tests/test_proxies.py`, and `RoutesTest`.
