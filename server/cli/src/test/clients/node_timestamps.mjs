// Usage: node node_timestamps.mjs URL. Reads a timestamp outside UTC and sends it back, for ClientDriversTest.
import pg from "pg";

process.env.TZ = "Asia/Tokyo";
const timestamp = "TIMESTAMP '2020-01-01 10:20:30.123'";
const client = new pg.Client(process.argv[2]);

await client.connect();
const { instant } = (await client.query(`SELECT ${timestamp} AS instant`)).rows[0];
const { same } = (await client.query(`SELECT ${timestamp} = $1 AS same`, [instant])).rows[0];
console.log(instant.toISOString(), same);
await client.end();
