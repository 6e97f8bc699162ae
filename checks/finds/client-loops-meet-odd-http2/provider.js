// Usage: provider.js FOLDER PORT. It prints each order that it applies, and each connection.
const fs = require("node:fs");
const http2 = require("node:http2");
const [folder, port] = process.argv.slice(2);
const { NGHTTP2_REFUSED_STREAM, NGHTTP2_INTERNAL_ERROR, NGHTTP2_CANCEL } = http2.constants;
const pick = (...all) => all[Math.floor(Math.random() * all.length)];
const server = http2.createSecureServer({
  key: fs.readFileSync(`${folder}/key.pem`),
  cert: fs.readFileSync(`${folder}/cert.pem`),
  maxSessionMemory: 500,
});

server.on("session", (session) => {
  console.log("connection");
  session.on("error", () => {});
  const upset = setInterval(() => {
    if (session.closed || session.destroyed) return clearInterval(upset);
    const luck = Math.random();
    if (luck < 0.1) session.close();
    else if (luck < 0.13) session.destroy();
    else session.settings({ initialWindowSize: pick(0, 2000, 65535, 1 << 20), maxConcurrentStreams: pick(20, 100, 1000) });
  }, 500);
});

server.on("stream", (stream, headers) => {
  stream.on("error", () => {});
  const [, , ref, wanted] = headers[":path"].split("/");
  const luck = Math.random();
  if (luck < 0.05) return stream.close(NGHTTP2_REFUSED_STREAM);
  const answer = () => {
    if (stream.closed || stream.destroyed) return;
    console.log("applied", ref, headers["idempotency-key"]);
    const body = `${ref};`.repeat(wanted);
    const fate = Math.random();
    if (fate < 0.03) return stream.close(pick(NGHTTP2_INTERNAL_ERROR, NGHTTP2_CANCEL));
    if (fate < 0.2) stream.additionalHeaders({ ":status": 103 });
    stream.respond({ ":status": 200, ...(Math.random() < 0.5 && { "content-length": body.length }) }, { waitForTrailers: fate > 0.9 });
    stream.on("wantTrailers", () => stream.sendTrailers({ checked: "yes" }));
    if (fate < 0.06) stream.write(body.slice(0, body.length / 2), () => stream.destroy(new Error("cut short")));
    else if (fate < 0.062) stream.end("x".repeat(5 << 20));
    else stream.end(body);
  };
  if (luck < 0.15) answer(); // Before the request has all come.
  else stream.resume().on("end", () => setTimeout(answer, 300 + 900 * Math.random()));
});
server.listen(port, "127.0.0.1");
