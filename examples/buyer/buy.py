"""Stocks Tidewell with ropes, and buys them one by one. clients/python/README.md says how to run it.

Every key and id comes from the run's name, so after a failure the same command goes on and buys nothing twice.
"""

import argparse
import os
import sys

from skald_client import Client, SkaldError

from tidewell import Checkout, checkout, stock, wallet

CART: Checkout = {
    "customer": "ada",
    "lines": [{"sku": "rope", "quantity": 1}],
    "walletAmount": 500,
    "cardAmount": 1500,
    "card": "ok",
    "address": {"country": "GB"},
}


def buy(skald: Client, name: str, count: int) -> None:
    skald.call(stock.restock("rope", {"quantity": count}, idempotency_key=name))
    skald.call(wallet.deposit("ada", {"amount": count * CART["walletAmount"]}, idempotency_key=name))
    for number in range(count):
        order = f"{name}-{number}"
        saga = skald.run(checkout(order, CART), wait=60)
        print(order, saga.status, saga.reason or "")
    print("Ada has spent", skald.state(wallet, "ada")["spent"], "cents from her wallet.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("name", help="a name for this run")
    parser.add_argument("count", type=int, help="how many ropes to buy")
    arguments = parser.parse_args()
    with Client(os.environ["SKALD_NODES"].split(","), os.environ["SKALD_TOKEN"]) as skald:
        try:
            buy(skald, arguments.name, arguments.count)
        except SkaldError as error:
            sys.exit(str(error))


if __name__ == "__main__":
    main()
