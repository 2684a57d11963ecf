// Usage: node node_client.mjs URL QUERY. Prints the result of each step, which ClientDriversTest compares.
import { once } from "node:events";
import pg from "pg";
import Cursor from "pg-cursor";

const [url, query] = process.argv.slice(2);
const client = new pg.Client(url);

function printTotals(label, rows) {
  console.log(label, ...rows.map((row) => row.total));
}

async function readRows(sql, parameters, rowCount) {
  const cursor = client.query(new Cursor(sql, parameters));
  const rows = await cursor.read(rowCount);
  await cursor.close();
  return rows;
}

await client.connect();
printTotals("previewed", (await client.query(`${query} $1 LIMIT $2`, [10, 3])).rows);
await client.query(`CREATE QUERY node WITH ('start' = 'earliest', 'format' = 'json') AS ${query} $1`, [10]);

const rows = await readRows("SUBSCRIBE node WHERE trade_id > $1 FROM EARLIEST", [6], 1);
printTotals("subscribed", rows);
printTotals("resumed", await readRows("SUBSCRIBE node FROM $1", [rows[0].bullpen_position], 2));

const subscription = client.query(new pg.Query("SUBSCRIBE node FROM EARLIEST"));
await once(subscription, "row");
new pg.Client(url).cancel(client, subscription);
const [error] = await once(subscription, "error");
console.log("canceled", error.code);

printTotals("selected", (await client.query("SELECT * FROM node WHERE trade_id >= $1 LIMIT $2", [4, 2])).rows);
await client.end();
