"""A final step's HttpAction, whose body holds the time, is refused once. The bank answers 422 to a known key with
another body. It fails if one key arrives with two bodies. With CONTROL=1 the first answer is a 503."""
from harness import BASE, CONTROL, Cluster, javac, need, serve, verdict

seen = {}


def bank(path, key, body):
    times = seen.setdefault(key, [])
    times.append(body["at"])
    if len(times) == 1:
        return 503 if CONTROL else 402, {}
    return 200 if times[0] == times[-1] else 422, {}


serve(bank)
c = Cluster("Shop", javac("Shop.java"), nodes=1, options=["--provider", f"http://127.0.0.1:{BASE}"])
status = c.saga("checkout/c1", {}, wait=8)["status"]
need(sum(map(len, seen.values())) > 1, "the step was not repeated")
bodies = max(len(set(times)) for times in seen.values())
verdict(bodies == 1, f"the saga is {status}, and one key came with {bodies} bodies")
