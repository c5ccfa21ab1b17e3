// Runs the statements of a JSON file through node-postgres, and prints the outcomes of each one's runs as JSON.
const { readFileSync } = require("node:fs");
const { Client } = require("pg");

const SCALARS = { int: Number, long: Number, double: Number, float: Number, numeric: Number, text: String, interval: String, date: String,
  bool: (text) => text === "true", timestamp: (text) => new Date(`${text}Z`), timestamptz: (text) => new Date(text) };

function valueOf({ type, text }) {
  if (text === "null") return null;
  if (!type.endsWith("[]")) return SCALARS[type](text);
  return text.split(",").filter(Boolean).map((element) => valueOf({ type: type.slice(0, -2), text: element }));
}

async function main([port, file]) {
  const types = { getTypeParser: () => String };
  const client = new Client({ host: "127.0.0.1", port, user: "any", database: "postgres", types });
  await client.connect();
  const outcomes = [];
  for (const { sql, runs } of JSON.parse(readFileSync(file))) {
    let number = 0;
    const statement = { name: `s${outcomes.length}`, text: sql.replaceAll("?", () => `$${++number}`), rowMode: "array" };
    for (const values of runs) {
      const asked = client.query({ ...statement, values: values.map(valueOf) });
      outcomes.push(await asked.then(({ rows }) => rows.flat().map(String), (error) => ["ERROR", error.message]));
    }
  }
  await client.end();
  console.log(JSON.stringify(outcomes));
}

main(process.argv.slice(2));
