// A shop front that sells one lamp from Tidewell. clients/typescript/README.md says how to run it.

import { randomUUID } from "node:crypto";
import { createServer } from "node:http";
import { Client, SkaldError } from "@skald/client";
import { type Checkout, checkout, stock } from "./tidewell.js";

const { SKALD_NODES, SKALD_TOKEN, PORT = "3000" } = process.env;
if (!SKALD_NODES || !SKALD_TOKEN) throw new Error("Set SKALD_NODES, with commas between the URLs, and SKALD_TOKEN");
const skald = new Client({ nodes: SKALD_NODES.split(","), token: SKALD_TOKEN });

const CART: Checkout = {
  customer: "guest",
  lines: [{ sku: "lamp", quantity: 1n }],
  walletAmount: 0n,
  cardAmount: 2500n,
  card: "ok",
  address: { country: "GB" },
};

type Page = [status: number, html: string];

const button = (order: string, label: string) =>
  `<form method="post" action="/orders/${order}"><button>${label}</button></form>`;

/** The order's id is made with the page, so a double click or a reload repeats the order and buys no second lamp. */
async function showLamp(): Promise<Page> {
  const { available } = await skald.state(stock, "lamp");
  return [200, `<p>A lamp costs $25. We have ${available}.</p>${button(randomUUID(), "Buy")}`];
}

async function buy(order: string): Promise<Page> {
  try {
    const { status } = await skald.run(checkout, order, CART, 60_000);
    if (status === "completed") return [200, "<p>Your lamp is on its way.</p>"];
    if (status === "compensated") return [409, "<p>We could not fill your order, and you have paid nothing.</p>"];
  } catch (error) {
    if (!(error instanceof SkaldError)) throw error;
    if (error.alreadyRan) return [410, "<p>This order ended some time ago.</p>"];
    // Even if this try had no effect, another copy of the shop front may have taken an earlier click.
    console.error(error.message);
  }
  return [202, `<p>We can't confirm your order yet.</p>${button(order, "Check again")}`];
}

async function route(method = "", url = ""): Promise<Page> {
  const order = /^\/orders\/([\w-]{1,64})$/.exec(url)?.[1];
  if (method === "POST" && order) return buy(order);
  return method === "GET" && url === "/" ? showLamp() : [404, "<p>There is no such page.</p>"];
}

createServer((request, response) => {
  void route(request.method, request.url)
    .catch((error): Page => {
      console.error(error);
      return [503, "<p>Please reload this page in a moment.</p>"];
    })
    .then(([status, html]) => {
      response.writeHead(status, { "content-type": "text/html; charset=utf-8", "cache-control": "no-store" });
      response.end(`<!doctype html><title>Tidewell</title>${html}`);
    });
}).listen(Number(PORT), "127.0.0.1", () => console.log(`Open http://127.0.0.1:${PORT}`));
